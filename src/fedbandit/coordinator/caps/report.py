"""What the operator sees of the caps. The coordinator knows what it has granted, and never what stores have used."""

import msgspec
import numpy as np

from fedbandit.coordinator.caps.records import OfferGrant
from fedbandit.coordinator.caps.suspension import (
    MAX_NAMED_OFFER_COUNT,
    get_loss_epoch,
    is_granting_suspended,
    list_waiting_offer_ids,
)
from fedbandit.coordinator.state.coordinator_state import CoordinatorState

CAPS_PATH = "/admin/v2/caps"
SUSPENSION_WARNING = (
    "since the restore, stores get no new quotas of capped offers. Once every replica runs and all lost changes of "
    "offers are repeated, run `fedbandit offers resume-caps`."
)


class OfferCaps(msgspec.Struct, frozen=True):
    """A granted count is null without that cap."""

    offer_id: str
    print_cap: int | None
    granted_print_count: int | None
    redemption_cap: int | None
    granted_redemption_count: int | None


class CapsReport(msgspec.Struct, frozen=True):
    epoch: int
    offers: list[OfferCaps]
    claimed_store_count: int
    """The stores that have asked for quotas in this epoch."""
    is_suspended: bool
    """From a restore until the change `resume_grants`."""
    has_lost_grants: bool
    """Whether a store has received quotas that no surviving copy of the settings records."""
    unreleased_round_count: int
    """Stores receive a round of quotas only once it is in the settings.backup of a majority."""
    loss_epoch: int
    """The epoch whose restore may have lost grants, for the change `confirm_caps`. 0 if no offer needs that."""
    waiting_offer_ids: list[str]
    """The offers that do not get the rest of their caps because of that restore."""


def build_caps_report(state: CoordinatorState) -> CapsReport:
    offers, quotas = [], state.quotas
    for offer in state.catalogue.offers:
        if offer.has_cap:
            prints, redemptions, _ = state.offer_grants.get(offer.offer_id, OfferGrant())
            print_cap, redemption_cap = offer.print_cap, offer.redemption_cap
            offers.append(
                OfferCaps(
                    offer.offer_id, print_cap, print_cap and prints, redemption_cap, redemption_cap and redemptions
                )
            )
    return CapsReport(
        state.version.epoch,
        offers,
        int(np.count_nonzero(quotas.list_reports(len(quotas.reports)))),
        is_granting_suspended(state),
        quotas.has_lost_rounds,
        quotas.round_count - quotas.released_count,
        get_loss_epoch(state),
        list_waiting_offer_ids(state),
    )


def describe_suspended_grants(report: CapsReport) -> str | None:
    if report.offers and report.is_suspended:
        advice = " A store has quotas that the restore has lost, so that needs --forfeit." * report.has_lost_grants
        return SUSPENSION_WARNING + advice
    if offer_ids := report.waiting_offer_ids:
        return (
            f"a restore may have lost grants, so stores get no new quotas of {len(offer_ids):,} offers, such as "
            f"{offer_ids[:MAX_NAMED_OFFER_COUNT]}. Run `fedbandit offers confirm-caps ID...`, with --repeated for a "
            "cap from before the restore, or with --new."
        )
    return None
