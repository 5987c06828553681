"""Offers with print caps, which the operator raises before each round, so that faults meet unused quotas."""

import contextlib
import time

from fedbandit.admin.client import UnavailableError
from fedbandit.coordinator.operator_changes.changes import ConfirmCaps, ResumeGrants, UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.refusals import RefusedError
from tests.faults import agent_store, events
from tests.faults.chain import CAPPED_OFFER_ID, CAPPED_TERMINAL_OFFER_ID
from tests.faults.checkers.caps import MIN_DELIVERED_SHARE
from tests.faults.fault import System
from tests.faults.operator_faults import open_session
from tests.faults.schedule import RECOVERY_TIMEOUT_S
from tests.faults.waiting import wait_until

PRINTS_PER_STORE_AND_ROUND, TERMINAL_PRINTS_PER_ROUND = 200, 60
"""They last a few seconds, because no other offer is worth as much."""
MAX_PRINT_INTERVAL_S = 5.0
"""Longer than the renewal of a lease, and than a download interval."""


def raise_print_caps(system: System) -> None:
    """Also resume the grants after a restore, as docs/caps.md says."""
    round_number = next(system.cap_round_numbers)
    store_ids = tuple(store.store_id for store in system.fleet.stores)
    limits = [(CAPPED_OFFER_ID, store_ids, PRINTS_PER_STORE_AND_ROUND * len(store_ids))]
    if system.agent_store is not None:
        limits.append((CAPPED_TERMINAL_OFFER_ID, (agent_store.STORE_ID,), TERMINAL_PRINTS_PER_ROUND))
    offers = tuple(
        Offer(offer_id, value=100, outcome_window_s=0.0, store_ids=ids, print_cap=step * round_number)
        for offer_id, ids, step in limits
    )
    for offer in offers:
        system.writer.write(events.CapRaised(time.time(), offer.offer_id, offer.print_cap))
    with contextlib.suppress(UnavailableError):
        session = open_session(system)
        session.apply_change(UpsertOffers(offers))
        if (report := session.client.get_caps()).is_suspended:
            try:
                session.apply_change(ResumeGrants(report.epoch))
            except RefusedError:
                session.apply_change(ResumeGrants(report.epoch, forfeits_caps=True))
        if (report := session.client.get_caps()).loss_epoch:
            offer_ids = tuple(offer.offer_id for offer in offers)
            session.apply_change(ConfirmCaps(report.loss_epoch, (), offer_ids, includes_later_caps=True))


def exhaust_print_cap(system: System) -> None:
    """Raise the caps without a fault, and wait until the stores stop printing. An excess shows only then."""
    counts, start_s = system.fleet.controls["capped_print_count"], time.time()
    initial_count, added_count = counts.sum(), PRINTS_PER_STORE_AND_ROUND * len(system.fleet.stores)
    raise_print_caps(system)
    wait_until(lambda: counts.sum() - initial_count >= MIN_DELIVERED_SHARE * added_count, RECOVERY_TIMEOUT_S)

    def has_stopped_printing() -> bool:
        previous_count = counts.sum()
        return not wait_until(lambda: counts.sum() > previous_count, MAX_PRINT_INTERVAL_S)

    wait_until(has_stopped_printing, RECOVERY_TIMEOUT_S)
    system.writer.write(events.CapAwaited(time.time(), start_s, added_count))
