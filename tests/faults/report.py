"""Checks a history and summarizes it: the counts, the violations and what each kind of fault cost."""

import bisect
import itertools
import json
import statistics
from collections import Counter
from pathlib import Path

import numpy as np

from fedbandit.protocol.messages import VIEW_PATH, UploadReply, ViewReply
from tests.faults import events
from tests.faults.checkers import find_violations
from tests.faults.checkers.caps import count_prints
from tests.faults.history import History, Notice, group_by

MAX_EXAMPLES_PER_CHECKER = 3
COUNT_KEYS = (
    "request_count",
    "acknowledged_count",
    "capped_print_count",
    "print_cap",
    "fault_count",
    "violation_count",
)


def build_report(history: History) -> dict:
    violations = find_violations(history)
    rounds = history.get_events(events.FaultsHealed)
    examples = group_by(violations, lambda violation: violation.checker)
    return {
        "request_count": len(history.exchanges),
        "acknowledged_count": sum(bool(sealed.acknowledged_uploads) for sealed in history.increments.values()),
        "held_reply_count": sum(exchange.held_s > 0 for exchange in history.exchanges),
        "offer_state_count": sum(
            each.reply.view.offer_state is not None for each in history.get_exchanges(ViewReply | Notice | UploadReply)
        ),
        "terminal_decision_count": len(history.get_events(events.TerminalDecided)),
        "capped_print_count": count_prints(history),
        "print_cap": sum({each.offer_id: each.print_cap for each in history.get_events(events.CapRaised)}.values()),
        "fault_count": sum(len(event.fault_names) for event in rounds),
        "violation_count": len(violations),
        "violation_counts": {checker: len(group) for checker, group in examples.items()},
        "violations": [str(each) for group in examples.values() for each in group[:MAX_EXAMPLES_PER_CHECKER]],
        "fault_counts": dict(Counter(name for event in rounds for name in event.fault_names)),
        "refusal_counts": dict(Counter(e.refusal_code.value for e in history.exchanges if e.refusal_code)),
        "rounds": _measure_rounds(history, rounds),
        "storms": _measure_storms(history),
    }


def _measure_storms(history: History) -> list[dict]:
    """Times run from the instant at which the links return."""
    storms = []
    for start_s, announcements in group_by(history.get_events(events.StormStarted), lambda e: e.time_s).items():
        attempt_times_s, acknowledgement_times_s = {}, {}
        for exchange in history.exchanges:
            if exchange.sent.time_s >= start_s and exchange.sent.path != VIEW_PATH:
                attempt_times_s.setdefault(exchange.store_id, exchange.sent.time_s - start_s)
                if isinstance(exchange.reply, UploadReply):
                    acknowledgement_times_s.setdefault(exchange.store_id, exchange.received_s - start_s)
        percentiles_s = np.percentile(list(acknowledgement_times_s.values()) or [np.inf], [50, 99, 100]).round(2)
        storms.append(
            {
                "pending_store_count": sum(event.pending_store_count for event in announcements),
                "first_second_attempt_count": sum(time_s < 1 for time_s in attempt_times_s.values()),
                "acknowledged_store_count": len(acknowledgement_times_s),
                **dict(zip(("p50_s", "p99_s", "max_s"), percentiles_s.tolist(), strict=True)),
            }
        )
    return storms


def _measure_rounds(history: History, rounds: list[events.FaultsHealed]) -> list[dict]:
    """`gap_s` is the longest time without an acknowledgement in a privacy mode. `recovery_s` starts at the healing."""
    uploads = history.get_exchanges(UploadReply)
    modes = group_by(uploads, lambda upload: history.stores[upload.store_id].segment in history.masked_segments)
    mode_times_s = [sorted(upload.received_s for upload in group) for group in modes.values()] or [[]]
    measurements = []
    for event in rounds:
        if event.recovered_s is not None:
            measurements.append(
                {
                    "faults": event.fault_names,
                    "descriptions": event.descriptions,
                    "start_s": round(event.start_s, 2),
                    "duration_s": round(event.time_s - event.start_s, 2),
                    "gap_s": round(max(_find_longest_gap_s(times_s, event) for times_s in mode_times_s), 2),
                    "recovery_s": round(event.recovered_s - event.time_s, 2),
                }
            )
    return measurements


def _find_longest_gap_s(times_s: list[float], event: events.FaultsHealed) -> float:
    inner_times_s = times_s[bisect.bisect(times_s, event.start_s) : bisect.bisect(times_s, event.recovered_s)]
    return max(b - a for a, b in itertools.pairwise([event.start_s, *inner_times_s, event.recovered_s]))


def format_costs(rounds: list[dict]) -> str:
    """Return a Markdown table of the median and the maximum cost of each fault that was alone in its round."""
    lines = ["| Fault | Rounds | Longest gap, s | Recovery, s |", "|---|---|---|---|"]
    groups = group_by(rounds, lambda each: each["faults"][0] if len(each["faults"]) == 1 else "two to four at once")
    for name, group in sorted(groups.items()):
        columns = [[each[key] for each in group] for key in ("gap_s", "recovery_s")]
        cells = [f"{statistics.median(column):.1f} ({max(column):.1f})" for column in columns]
        lines.append(f"| {name} | {len(group)} | {' | '.join(cells)} |")
    return "\n".join(lines)


def publish_report(report: dict, json_path: Path | None) -> int:
    """Print the report, write it to `json_path` if given, and return the exit code."""
    if json_path:
        json_path.write_text(json.dumps(report, indent=1) + "\n")
    if report["rounds"]:
        print(format_costs(report["rounds"]))
    for storm in report["storms"]:
        print(f"Storm: {storm}")
    for requirement, names in report.get("skipped_faults", {}).items():
        print(f"Not injected, for lack of {requirement}: {', '.join(names)}")
    for violation in report["violations"]:
        print(violation)
    print(", ".join(f"{key} {report[key]:,}" for key in COUNT_KEYS))
    return int(report["violation_count"] > 0)
