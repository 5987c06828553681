"""P3: releases and their cost. Anything in an upload request counts as released, whether or not it arrived."""

import itertools
import math
from collections.abc import Iterator
from decimal import Decimal

from fedbandit.protocol.messages import Grant, UploadReply, ViewReply
from tests.faults.history import History, group_by
from tests.faults.planner import MAX_DECISIONS_PER_OFFER, MAX_PLAN_OFFER_COUNT


def compute_cost_limit(epsilon: float) -> int:
    """Return the largest cost in nanoepsilon within `epsilon`, independently of the product's accountant."""
    return int(Decimal(repr(epsilon)).scaleb(9))


def check_increment_is_noised_once(history: History) -> Iterator[str]:
    """All uploads of one sequence number are byte-identical, from whichever copy of the store they come."""
    for store_id, releases in history.releases_by_store.items():
        for sequence, variants in group_by(releases, lambda release: release.increment.sequence).items():
            if len(variants) > 1:
                yield f"{store_id} released {len(variants)} different payloads as increment {sequence}"


def check_contribution_is_released_once(history: History) -> Iterator[str]:
    """No shared decision is released under two sequence numbers, also after a crash, a restore or a clone."""
    for releases in history.releases_by_store.values():
        # `EagerPlanner` gives each set of shared decisions its own count cost.
        for first, *others in group_by(releases, lambda release: release.increment.count_cost).values():
            for other in others:
                if other.increment.sequence != first.increment.sequence:
                    yield f"{first} and {other} hold the same shared decisions"
    # Decisions that a seal failed to remove would enter the next increment, under the next plan's count cost.
    for release in history.releases.values():
        counts = release.increment.decision_counts
        if len(counts) > MAX_PLAN_OFFER_COUNT or max(counts) > MAX_DECISIONS_PER_OFFER:
            yield f"{release} has the decision counts {counts}, which exceed one plan"


def check_release_follows_grant(history: History) -> Iterator[str]:
    """Sealed bytes leave a store only after the coordinator has granted their digest."""
    grant_times_s = {}
    for grant in history.get_exchanges(Grant):
        grant_times_s[grant.reply.digest] = min(grant.received_s, grant_times_s.get(grant.reply.digest, math.inf))
    for digest, release in history.releases.items():
        if release.uploads[0].sent.time_s < grant_times_s.get(digest, math.inf):
            yield f"{release} was sent without a grant"


def check_budget_is_never_exceeded(history: History) -> Iterator[str]:
    """A store's releases cost at most the lower of its own limit and the coordinator's."""
    for store_id, releases in history.releases_by_store.items():
        store = history.stores[store_id]
        limit = compute_cost_limit(min(store.store_epsilon, store.coordinator_epsilon))
        if (cost := sum(release.increment.cost for release in releases)) > limit:
            yield f"{store_id} released {cost} nanoepsilon, above its limit of {limit}"


def check_budget_is_charged_before_release(history: History) -> Iterator[str]:
    """The coordinator's ledger covers an increment when it is granted, and the store's ledger when it is sent."""
    grants = sorted(history.get_exchanges(Grant), key=lambda grant: grant.version)
    for (store_id, _), store_grants in group_by(grants, lambda grant: (grant.store_id, grant.version.epoch)).items():
        granted_cost = 0
        for sequence, (grant, *_) in group_by(store_grants, lambda grant: grant.reply.sequence).items():
            granted_cost += grant.request.cost
            if (charged_cost := grant.reply.ledger.lifetime_cost) < granted_cost:
                yield f"the coordinator had charged {store_id} {charged_cost} of {granted_cost} at grant {sequence}"
    for store_id, releases in history.releases_by_store.items():
        released_cost = 0
        for release in sorted(releases, key=lambda release: release.increment.sequence):
            released_cost += release.increment.cost
            charged_cost = release.uploads[0].sent.charged_cost
            if charged_cost is not None and charged_cost < released_cost:
                yield f"{store_id} had charged {charged_cost} of {released_cost} when it sent {release}"


def check_budget_is_never_regained(history: History) -> Iterator[str]:
    """The coordinator's last ledger covers every acknowledged increment, also after a restore from a backup."""
    views = sorted(history.get_exchanges(ViewReply | UploadReply), key=lambda exchange: exchange.version)
    ledgers = {exchange.store_id: exchange.reply.ledger for exchange in views}
    for store_id, releases in history.releases_by_store.items():
        cost = sum(release.increment.cost for release in releases if release.acknowledged_uploads)
        if ledgers[store_id].lifetime_cost < cost:
            yield f"the last ledger of {store_id} shows {ledgers[store_id].lifetime_cost} of {cost} nanoepsilon"


def check_upload_interval(history: History) -> Iterator[str]:
    """Within an epoch, a store's grants are at least the upload interval apart by the coordinator's time."""
    grants = group_by(history.get_exchanges(Grant), lambda grant: (grant.store_id, grant.version.epoch))
    for (store_id, _), store_grants in grants.items():
        first_grants = [grant for grant in store_grants if not grant.request.granted_epoch]
        ledgers = {grant.reply.ledger.granted_sequence: grant.reply.ledger for grant in first_grants}
        for earlier, later in itertools.pairwise(sorted(ledgers)):
            interval_s = ledgers[later].next_grant_s - ledgers[earlier].next_grant_s
            if interval_s < history.run.upload_interval_s - 1e-3:
                yield f"grants {earlier} and {later} of {store_id} are {interval_s:.3f} s apart"
