"""Checks of increments, views and budgets. Each yields a message for each violation."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from experiments.promise_check.history import (
    BUDGET_NANOEPSILON,
    CHECKSUM_MODULUS,
    RENEWAL_S,
    History,
    Record,
    compute_checksum,
)

MAX_UNANSWERED_COUNT = 10


def list_increments(history: History) -> dict[str, Record]:
    """Return every increment whose bytes left a store, by digest, in the order of their first requests."""
    increments = {}
    for request in history["request"]:
        for fields in request.increments:
            if fields["digest"] in increments:
                continue
            each = Record(**fields, store_id=request.store_id, lineage=request.lineage, name=request.name)
            each.send_s, each.acknowledgements, each.receipts = request.time_s, {}, []
            if each.is_masked:  # The servers' noise is 0 at this cost.
                draws = [draw for draw in history.by_store["noise"][each.store_id] if draw.plan_id == each.plan_id]
                counts, sums = [draw.values for draw in draws if draw.time_s < each.send_s][-2:]
                each.rows = [[*row[:3], *values] for row, *values in zip(each.rows, counts, sums, strict=True)]
            each.checksum, increments[each.digest] = compute_checksum(each.rows), each
    for reply in history["reply"]:
        for _, digest, version in reply.acknowledgements:
            increments[digest].acknowledgements.setdefault(version[0], version)
            increments[digest].receipts.append(reply)
    return increments


def _add_checksums(increments) -> tuple[int, int]:
    checksums = [each.checksum for each in increments]
    return sum(each[0] for each in checksums), sum(each[1] for each in checksums) % CHECKSUM_MODULUS


def find_included(checksum: list[int], required: list[Record], optional: list[Record]) -> list[Record] | None:
    """Return the increments of a view: `required`, and of `optional` any unanswered ones and a prefix of the others.

    Acknowledged ones are optional only in a restored epoch, which has those of its backup and of the resends so far.
    """
    unanswered = [each for each in optional if not each.acknowledgements][-MAX_UNANSWERED_COUNT:]
    acknowledged = [each for each in optional if each.acknowledgements]
    subsets = {}
    for size in range(len(unanswered) + 1):
        subsets |= {_add_checksums(subset): subset for subset in itertools.combinations(unanswered, size)}
    row_count, fingerprint = _add_checksums(required)
    for length in range(len(acknowledged) + 1):
        if length:
            row_count += acknowledged[length - 1].checksum[0]
            fingerprint += acknowledged[length - 1].checksum[1]
        if (
            subset := subsets.get((checksum[0] - row_count, (checksum[1] - fingerprint) % CHECKSUM_MODULUS))
        ) is not None:
            return [*required, *acknowledged[:length], *subset]
    return None


def _is_required(increment: Record, version: list[int], status: Record | None) -> bool:
    """`status` is of a store that serves this view."""
    if increment.acknowledgements.get(version[0], [version[0] + 1]) <= version:
        return True
    return status is not None and any(
        each.lineage == status.lineage
        and not each.is_lost
        and each.time_s < status.time_s
        and increment.sequence <= status.acknowledged_sequence
        for each in increment.receipts
    )


def _explain_checksum(
    history: History, store_id: str, checksum: list[int], version: list[int], time_s: float, status: Record | None
) -> Iterator[str]:
    sent = [each for each in history.increments.values() if each.store_id == store_id and each.send_s < time_s]
    required = [each for each in sent if _is_required(each, version, status)]
    required_digests = {each.digest for each in required}
    optional = [each for each in sent if each.digest not in required_digests]
    if version[0] == 1:
        optional = [each for each in optional if 1 not in each.acknowledgements]
    if find_included(checksum, required, optional) is not None:
        history.counts["exact_checksums"] += 1
    elif (
        version[0] > 1
        and store_id.startswith("copied")
        and _add_checksums(required)[0] <= checksum[0] <= _add_checksums(required + optional)[0]
    ):  # A restore can lose any increments of a state that was replaced.
        history.counts["bounded_checksums"] += 1
    else:
        row_counts = checksum[0], _add_checksums(required)[0], _add_checksums(sent)[0]
        yield f"{store_id} at {version}, {time_s:.1f}: rows in the view, required and sent are {row_counts}"


def check_view_contents(history: History) -> Iterator[str]:
    """P1, P2: a view holds each acknowledged increment once, and nothing that was not sent."""
    statuses = {}
    for status in history["status"]:
        statuses.setdefault((status.store_id, tuple(status.view_version or ())), status)
    checksums = {}
    for reply in history["reply"]:
        key = (reply.store_id, tuple(reply.version or ()))
        if reply.checksum is None:
            continue
        if key not in checksums:
            checksums[key] = reply.checksum
            arguments = reply.checksum, reply.version, reply.time_s, statuses.get(key)
            yield from _explain_checksum(history, reply.store_id, *arguments)
        elif checksums[key] != reply.checksum:
            yield f"{key} has the checksums {checksums[key]} and {reply.checksum}"


def _list_total_rows(totals: dict, store_id: str) -> list[list]:
    names = ("offer_id", "increment_count", "decision_count", "noised_count", "noised_sum")
    return [[row[name] for name in names] for row in totals["totals"] if row["segment"].partition(".")[0] == store_id]


def check_final_totals(history: History) -> Iterator[str]:
    """P1: every replica's totals hold each acknowledged increment once."""
    for export in history["export"]:
        if export.totals is None:
            yield f"{export.replica} exported no totals"
            continue
        version = [export.totals["epoch"], export.totals["position"]]
        for store_id, statuses in history.by_store["status"].items():
            rows = _list_total_rows(export.totals, store_id)
            status = None if "revoked" in store_id and version[0] > 1 else statuses[-1]
            yield from _explain_checksum(history, store_id, compute_checksum(rows), version, export.time_s, status)


def check_totals_of_copies(history: History) -> Iterator[str]:
    """P1: after a restore, the totals of a store with a replaced state hold each increment once or not at all."""
    totals = history["export"][-1].totals
    for store_id in history.by_store["status"] if totals and totals["epoch"] > 1 else ():
        increments = [each for each in history.increments.values() if each.store_id == store_id]
        if not (store_id.startswith("copied") and increments):
            continue
        columns = [each.rows for each in increments] + [_list_total_rows(totals, store_id)]
        offer_ids = sorted({row[0] for rows in columns for row in rows})
        matrix = np.zeros((len(offer_ids), 4, len(columns)))
        for index, rows in enumerate(columns):
            for offer_id, *values in rows:
                matrix[offer_ids.index(offer_id), :, index] += values
        summands, sums = np.split(matrix.reshape(-1, len(columns)), [-1], axis=1)
        factors = np.linalg.lstsq(summands, sums, rcond=None)[0].round().clip(0, 1)
        if (summands @ factors != sums).any():
            yield f"the totals of {store_id} are no sum of its increments"


def check_acknowledgements(history: History) -> Iterator[str]:
    """P1: in one epoch, the same bytes get the same acknowledgement, in a view that includes it."""
    for reply in history["reply"]:
        for _, digest, version in reply.acknowledgements:
            if version != history.increments[digest].acknowledgements[version[0]] or version > reply.version:
                yield f"{reply.name}: {digest} is acknowledged at {version} in the view {reply.version}"


def check_reply_order(history: History) -> Iterator[str]:
    """P2: no reply is older than one that any store had received before the request."""
    replies = [each for each in history["reply"] if each.version is not None]
    highest, index = [0, 0], 0
    for reply in sorted(replies, key=lambda each: each.send_s):
        while replies[index].time_s < reply.send_s:
            highest, index = max(highest, replies[index].version), index + 1
        if reply.version < highest:
            yield f"{reply.name}: {reply.operation} at {reply.send_s:.3f} got {reply.version} after {highest}"


def check_noised_once(history: History) -> Iterator[str]:
    """P3: a plan's decisions leave a store in one sequence of bytes, and only after its grant."""
    digests, grants_s = defaultdict(set), {}
    for reply in history["reply"]:
        grants_s.setdefault(reply.granted_digest, reply.time_s)
    for each in history.increments.values():
        digests[each.store_id, "plan", each.plan_id].add(each.digest)
        digests[each.lineage, "sequence", each.sequence].add(each.digest)
        if grants_s.get(each.digest, float("inf")) > each.send_s:
            yield f"{each.name}: sequence {each.sequence} was sent without a grant"
    yield from (f"{key} was sent as {sorted(each)}" for key, each in digests.items() if len(each) > 1)


def check_customer_budgets(history: History) -> Iterator[str]:
    """P3: the increments that hold a customer, or keyless checkouts, cost at most the budget of each period."""
    keys = {(each.store_id, each.plan_id, each.offer_id): each.key for each in history["shared"]}
    costs, charges = Counter(), defaultdict(list)
    seals_s = {(each.store_id, each.plan_id): each.time_s for each in history["noise"]}
    for each in history.increments.values():
        for key in {keys[each.store_id, each.plan_id, row[0]] for row in each.rows if row[2]}:
            if "renewed" in each.store_id:
                charges[each.store_id, key].append((seals_s[each.store_id, each.plan_id], each.cost))
            else:
                costs[each.store_id, key] += each.cost
    for key, pairs in charges.items():
        for (start_s, _), (end_s, _) in itertools.combinations(sorted(pairs), 2):
            period_count = 2 + (end_s - start_s) // RENEWAL_S
            cost = sum(cost for time_s, cost in pairs if start_s <= time_s <= end_s)
            if cost > period_count * BUDGET_NANOEPSILON:
                yield f"{key} has paid {cost} from {start_s:.1f} to {end_s:.1f}"
    history.counts["spent_accounts"] = sum(cost == BUDGET_NANOEPSILON for cost in costs.values())
    yield from (f"{key} has paid {cost}" for key, cost in costs.items() if cost > BUDGET_NANOEPSILON)


def check_increment_limit(history: History) -> Iterator[str]:
    """P3: a store that has reached its limit sends nothing more, and says so."""
    limit = history["change"][0].settings["increments/intact-limited"]
    count = sum(each.store_id == "intact-limited" for each in history.increments.values())
    if count > limit or (count == limit and not history.by_store["status"]["intact-limited"][-1].is_budget_exhausted):
        yield f"intact-limited sent {count} increments at a limit of {limit}, or does not report that limit"


def check_progress(history: History) -> Iterator[str]:
    """Uploads resume after the faults, and an intact store's granted increment is merged."""
    yield from (f"{name} has a pending increment or an old epoch" for name in history["drain"][0].pending)
    for each in history.increments.values():
        if each.store_id.startswith("intact") and "revoked" not in each.store_id and not each.acknowledgements:
            yield f"{each.name}: sequence {each.sequence} was never acknowledged"
