"""P3: noise and budget. Anything in an upload request counts as released, whether or not it arrived."""

import itertools
import math
from collections.abc import Iterator
from decimal import Decimal

import numpy as np

from fedbandit.protocol.messages import Grant, UploadReply, ViewReply
from fedbandit.protocol.refusals import RefusalCode
from tests.faults.history import History, Release, group_by
from tests.faults.planner import BASE_COST

MIN_NOISE_SAMPLE_COUNT = 200
FINGERPRINT_LENGTH = 16
"""With a noise deviation of at least 10, two independent prefixes of this length are equal with probability < 1e-24."""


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


def check_exhaustion_is_reported(history: History) -> Iterator[str]:
    """A store whose budget cannot pay for another increment says so, and one with nearly all of it left does not."""
    for processes in history.lineages.values():
        store = history.stores[processes[0].header.store_id]
        decisions = [decision for process in processes for decision in process.decisions]
        costs = [release.increment.cost for release in history.releases_by_store.get(store.store_id, [])]
        if decisions and costs and store.store_id not in history.copied_store_ids:
            limit = compute_cost_limit(min(store.store_epsilon, store.coordinator_epsilon))
            is_spent, is_unspent = sum(costs) + BASE_COST > limit, sum(costs) < limit / 100
            if is_unspent if decisions[-1].is_budget_exhausted else is_spent:
                state = "exhausted" if decisions[-1].is_budget_exhausted else "not exhausted"
                yield f"{store.store_id} released {sum(costs)} of {limit} nanoepsilon, and reports it as {state}"
    for exchange in history.exchanges:
        if exchange.refusal_code is RefusalCode.BUDGET_EXHAUSTED:
            ledger = exchange.reply.ledger
            if ledger.period_cost + exchange.request.cost <= ledger.period_limit:
                yield f"{exchange} was refused although its cost was within the limit"


def check_noise_is_fresh(history: History) -> Iterator[str]:
    """Noise has the scale that was paid for, and processes with equal global seeds draw different noise."""
    releases = [release for release in history.releases.values() if not release.increment.envelope]
    first_seen = {}
    for header, process_releases in group_by(releases, lambda release: release.uploads[0].header).items():
        noise = tuple(itertools.islice(itertools.chain(*map(_get_count_noise, process_releases)), FINGERPRINT_LENGTH))
        if len(noise) == FINGERPRINT_LENGTH and first_seen.setdefault(noise, header) != header:
            yield f"{header.store_id} and {first_seen[noise].store_id} drew the same noise"
    if len({release.increment.salt for release in releases}) < len(releases):
        yield "two increments have the same salt"
    # The magnitude of discrete Laplace noise has the mean 1 / sinh(epsilon), and about that standard deviation.
    ratios = [abs(noise) * math.sinh(1e-9 * r.increment.count_cost) for r in releases for noise in _get_count_noise(r)]
    if len(ratios) >= MIN_NOISE_SAMPLE_COUNT and abs(np.mean(ratios) - 1) > 5 / math.sqrt(len(ratios)):
        yield f"the mean magnitude of {len(ratios)} noise values is {np.mean(ratios):.3f} times the one paid for"


def _get_count_noise(release: Release) -> list[int]:
    """Every customer of the load is eligible and has no key, so the count before noise is the decision count."""
    increment = release.increment
    pairs = zip(increment.unpack_values(), increment.decision_counts, strict=True)
    return [noised_count - decision_count for (noised_count, _), decision_count in pairs]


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
