"""Checks of decisions and operators' changes, and the list of all checks. Each yields a message for each violation."""

import math
import signal
from collections import Counter, defaultdict
from collections.abc import Iterator

from experiments.promise_check import upload_checks
from experiments.promise_check.history import AGE_LIMITED_OFFER_ID, MAX_VIEW_AGE_S, History, Record

MAX_DECISION_S = 1.0
"""Cuts of a link last up to 15 s. The processes compete for a few cores, so a lower limit would measure those."""
RECALL_DEADLINE_S = 30.0
CRASH_LOSS_S = 2.0
"""The documented 0.25 s and 0.5 s, plus the wait for a core."""
AGE_TOLERANCE_S = 0.05
MAX_TIME_LAG_S = 300.0
"""The first view after a restore can have the time of the last copy of the settings."""
END_TOLERANCE_S = 5.0
"""A store's campaign time can lag by so much."""


def _list_writes(history: History, prefix: str) -> dict[str, list[tuple[Record, object]]]:
    writes = defaultdict(list)
    for change in history["change"]:
        for register, value in change.settings.items():
            if register.startswith(f"{prefix}/"):
                writes[register.partition("/")[2]].append((change, value))
    return writes


def _is_paused(history: History, name: str, start_s: float, end_s: float) -> bool:
    return any(each.target == name and each.start_s < end_s and start_s < each.time_s for each in history["pause"])


def _list_confirmation_times_s(checkout: Record) -> tuple[float, float]:
    """Return the earliest and the latest time at which the decision can claim that its view was current."""
    return checkout.start_s - checkout.age_s, checkout.time_s - checkout.age_s


def check_versions_rise(history: History) -> Iterator[str]:
    """P2, for each state directory and each terminal, across restarts."""
    highest = defaultdict(list)
    for each in history["checkout"]:
        if each.has_decision and (each.version or []) < highest[each.lineage]:
            yield f"{each.lineage} at {each.time_s:.2f}: {each.version} follows {highest[each.lineage]}"
        highest[each.lineage] = max(highest[each.lineage], each.version or [])


def check_decision_times(history: History) -> Iterator[str]:
    """P4: no decision waits for the network, and each checkout without a limit gets an offer."""
    durations_s = [0.0]
    for each in history["checkout"]:
        duration_s = each.time_s - each.start_s
        if duration_s < 0.1 or not _is_paused(history, each.name, each.start_s, each.time_s):
            durations_s.append(duration_s)
            if duration_s > MAX_DECISION_S:
                yield f"{each.name} at {each.start_s:.2f}: a decision took {duration_s:.2f} s"
        if not (each.offer_ids or each.is_probe or ("terminal" in each.name and each.version is None)):
            yield f"{each.name} at {each.start_s:.2f}: no offer"
    history.counts["max_decision_ms"] = round(1000 * max(durations_s))
    yield from (f"{each.name} sent a request in a decision" for each in history["request"] if each.is_decision_thread)


def check_view_ages(history: History) -> Iterator[str]:
    """P4: a store's decision claims that its view was current at some time during the exchange that delivered it."""
    exchanges = defaultdict(list)
    for reply in history["reply"]:
        exchanges[reply.store_id, tuple(reply.version or ())].append(reply)
    for each in history["checkout"]:
        if AGE_LIMITED_OFFER_ID in each.offer_ids and (
            each.age_s is None or each.age_s > MAX_VIEW_AGE_S + AGE_TOLERANCE_S
        ):
            yield f"{each.name} at {each.time_s:.2f} served {AGE_LIMITED_OFFER_ID} at the age {each.age_s}"
        if each.version is None or "terminal" in each.name:
            continue
        earliest_s, latest_s = _list_confirmation_times_s(each)
        if not any(
            reply.send_s - MAX_DECISION_S <= latest_s and earliest_s <= reply.time_s + AGE_TOLERANCE_S
            for reply in exchanges[each.store_id, tuple(each.version)]
        ):
            yield f"{each.name} at {each.time_s:.2f}: no exchange explains the age {each.age_s:.2f} of {each.version}"


def check_logged_time(history: History) -> Iterator[str]:
    """One wrong clock does not move the time in the views."""
    for each in history["reply"]:
        if each.logged_s is not None and not each.send_s - MAX_TIME_LAG_S < each.logged_s < each.time_s + 1:
            yield f"{each.name} at {each.time_s:.2f} got the time {each.logged_s:.2f}"


def _list_recalls(history: History) -> dict[str, list[tuple[float, float]]]:
    """Return by offer ID the periods from each confirmed recall to the start of the next attempt to undo it."""
    recalls = defaultdict(list)
    for prefix in ("paused", "retired"):
        for offer_id, writes in _list_writes(history, prefix).items():
            for index, (change, is_recall) in enumerate(writes):
                if is_recall and change.is_confirmed:
                    end_s = next((each.start_s for each, value in writes[index:] if not value), math.inf)
                    recalls[offer_id].append((change.time_s, end_s))
    return recalls


def check_recalls(history: History) -> Iterator[str]:
    """A recalled offer is not served from a later view, nor 30 s after the last fault that can delay the recall."""
    recalls, max_delay_s = _list_recalls(history), 0.0
    shared_faults = [each for each in history["fault"] if each.target.startswith(("replica", "gateway"))]
    for checkout in history["checkout"]:
        for offer_id in checkout.offer_ids:
            for start_s, end_s in recalls.get(offer_id, ()):
                if not (start_s < checkout.start_s and checkout.time_s < end_s):
                    continue
                message = f"{checkout.name} at {checkout.start_s:.2f} served {offer_id}, recalled at {start_s:.2f},"
                if checkout.version and _list_confirmation_times_s(checkout)[0] > start_s + AGE_TOLERANCE_S:
                    yield f"{message} from a later view"
                if "revoked" in checkout.store_id:  # Without a token, it gets no recall.
                    continue
                names = checkout.name, checkout.store_id
                faults = shared_faults + [each for each in history["fault"] if each.target in names]
                fault_end_s = max([start_s, *(each.time_s for each in faults if each.start_s < checkout.start_s)])
                max_delay_s = max(max_delay_s, delay_s := checkout.start_s - fault_end_s)
                if delay_s > RECALL_DEADLINE_S:
                    yield f"{message} {delay_s:.1f} s after the last fault"
    history.counts["recalls"], history.counts["max_recall_delay_s"] = (
        sum(map(len, recalls.values())),
        round(max_delay_s),
    )


def _find_highest_cap(writes: list[tuple[Record, int]], time_s: float) -> int:
    cap = 0
    for change, value in writes:
        if change.start_s < time_s and not change.is_refused:
            cap = value if change.is_confirmed and change.time_s < time_s else max(cap, value)
    return cap


def check_print_caps(history: History) -> Iterator[str]:
    """At any time, the terminals have printed at most the confirmed cap, or that of a later attempt."""
    caps, store_ids, ends_s = (_list_writes(history, prefix) for prefix in ("cap", "store", "end"))
    print_counts = Counter()
    for each in history["checkout"]:
        for offer_id in filter(caps.__contains__, each.offer_ids):
            print_counts[offer_id] += 1
            if print_counts[offer_id] > (cap := _find_highest_cap(caps[offer_id], each.time_s)):
                yield f"{each.name} at {each.time_s:.2f}: print {print_counts[offer_id]} of {offer_id}, cap {cap}"
            if store_ids[offer_id][0][1] not in ("", each.store_id):
                yield f"{each.name} printed {offer_id}, which is for another store"
            if each.start_s > (ends_s[offer_id][0][1] or math.inf) + END_TOLERANCE_S:
                yield f"{each.name} at {each.start_s:.2f} printed {offer_id}, which ended at {ends_s[offer_id][0][1]}"
    history.counts["capped_offers"], history.counts["capped_prints"] = len(print_counts), print_counts.total()
    final_caps = {offer_id: _find_highest_cap(caps[offer_id], math.inf) for offer_id in print_counts}
    history.counts["caps_reached"] = sum(print_counts[each] == cap for each, cap in final_caps.items())
    yield from (
        f"{each} was lowered to {cap}, after more prints"
        for each, cap in final_caps.items()
        if print_counts[each] > cap
    )


def check_changes_survive(history: History) -> Iterator[str]:
    """Each register ends with its last confirmed value, or with that of a later attempt."""
    for export in history["export"]:
        offers = {each["offer_id"]: each for each in export.offers["offers"]}
        stores = {each["store_id"]: each for each in export.stores}
        for prefix, rows, read_value in (
            ("paused", offers, lambda row: row.get("is_paused", False)),
            ("value", offers, lambda row: row.get("value", 1.0)),
            ("cap", offers, lambda row: row.get("print_cap")),
            ("retired", offers, lambda _: False),
            ("increments", stores, lambda row: row["max_increment_count"]),
            ("segment", stores, lambda row: row["segment"]),
            ("revoked", stores, lambda row: not row["token_hash"]),
        ):
            for name, writes in _list_writes(history, prefix).items():
                indexes = [index for index, (change, _) in enumerate(writes) if change.is_confirmed]
                if not indexes or (prefix == "cap" and name in _list_writes(history, "retired")):
                    continue
                value = read_value(rows[name]) if name in rows else prefix == "retired"
                if value not in [each for _, each in writes[indexes[-1] :]]:
                    yield f"{export.replica}: {prefix}/{name} is {value}, not {writes[indexes[-1]][1]}"


def check_revocations(history: History) -> Iterator[str]:
    """A revoked token gets no view and no grant, and a removed gateway serves none after 1 s."""
    for url, writes in _list_writes(history, "gateway").items():
        start_s = min((change.time_s for change, _ in writes if change.is_confirmed), default=math.inf)
        for reply in history["reply"]:
            if reply.url == url and reply.send_s > start_s + 1 and reply.status == 200:
                yield f"{url}: {reply.operation} succeeded {reply.send_s - start_s:.1f} s after the removal"
    for store_id, writes in _list_writes(history, "revoked").items():
        start_s = min((change.time_s for change, _ in writes if change.is_confirmed), default=math.inf)
        for reply in history.by_store["reply"][store_id]:
            if reply.send_s > start_s and reply.status == 200:
                yield f"{store_id}: {reply.operation} succeeded {reply.send_s - start_s:.1f} s after the revocation"


def check_outcomes_saved(history: History) -> Iterator[str]:
    """An outcome is in the store's final state, unless a crash closely followed it or the state was replaced since."""
    missing_codes = {code for audit in history["audit"] for code in audit.missing_codes}
    kills, replacements_s = defaultdict(list), {each.target: each.time_s for each in history["replacement"]}
    for kill in history["kill"]:
        kills[kill.target].append(kill)

    def is_before_kill(name: str, time_s: float) -> bool:
        return any(each.start_s - CRASH_LOSS_S < time_s < each.time_s + 0.1 for each in kills[name])

    for each in history["outcome"]:
        if (
            "clone" in each.name
            or each.decision_s < replacements_s.get(each.store_id, 0.0)
            or is_before_kill(each.name, each.time_s)
            or is_before_kill(each.store_id, each.decision_s)
        ):
            continue
        history.counts["audited_outcomes"] += 1
        if each.code in missing_codes or each.result not in (None, "recorded"):
            yield f"{each.name} at {each.time_s:.2f}: the outcome of {each.code} is {each.result} and not saved"


def check_codes_unique(history: History) -> Iterator[str]:
    """No two printed coupons have the same code, whatever happened to the state."""
    counts = Counter(code for each in history["checkout"] for code in each.codes)
    yield from (f"{code} was printed {count} times" for code, count in counts.items() if count > 1)


def check_no_errors(history: History) -> Iterator[str]:
    """No process fails by itself. SIGTERM ends one that is still importing its modules."""
    for each in history["stop"]:
        if each.exit_code not in (0, -signal.SIGTERM):
            yield f"{each.target} exited with {each.exit_code}"
    for each in history["status"]:
        if "internal error" in (each.last_error or ""):
            yield f"{each.name}: {each.last_error}"
    yield from (f"{each.command}: {each.error}" for each in history["change"] if "Traceback" in each.error)


CHECKS = {
    name.removeprefix("check_"): function
    for name, function in (vars(upload_checks) | globals()).items()
    if name.startswith("check_")
}


def index_history(records: list[Record]) -> History:
    history = History(records)
    history.increments = upload_checks.list_increments(history)
    return history


def find_violations(records: list[Record]) -> tuple[dict[str, list[str]], dict[str, int]]:
    """Return the messages of each failed check, and what the run has covered."""
    history = index_history(records)
    violations = {name: messages for name, check in CHECKS.items() if (messages := list(check(history)))}
    counts = {f"{kind}s": len(history[kind]) for kind in ("fault", "epoch", "change", "request", "checkout")}
    counts["acknowledged_increments"] = sum(bool(each.acknowledgements) for each in history.increments.values())
    return violations, counts | history.counts
