"""Offers with print caps, which the operator raises before each round, so that faults meet unused quotas."""

import contextlib
import time

from fedbandit.admin.client import UnavailableError
from fedbandit.coordinator.operator_changes.changes import ConfirmCaps, ResumeGrants, UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.refusals import RefusedError
from tests.faults import agent_store, events
from tests.faults.chain import CAPPED_OFFER_ID, CAPPED_TERMINAL_OFFER_ID
from tests.faults.fault import System
from tests.faults.operator_faults import open_session

PRINTS_PER_STORE_AND_ROUND, TERMINAL_PRINTS_PER_ROUND = 200, 60
"""They last a few seconds, because no other offer is worth as much."""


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
