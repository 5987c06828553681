"""Terminals never go back to an older view, lose no saved outcome and obey a recall in time."""

import bisect
import itertools
import math
from collections.abc import Iterator

from fedbandit.client.results import OutcomeResult
from tests.faults import events
from tests.faults.history import History, group_by

RECALL_LIMIT_S = 30.0
RECALL_LIMIT_AFTER_OUTAGE_S = 120.0
"""The agent may be in a backoff, which only the promise of recovery bounds."""
MAX_UNSAVED_S = 30.0
"""Far above a terminal's save interval, so that a loaded machine does not exceed it."""


def get_recall_limit_s(follows_outage: bool) -> float:
    return RECALL_LIMIT_AFTER_OUTAGE_S if follows_outage else RECALL_LIMIT_S


def check_terminal_versions_never_decrease(history: History) -> Iterator[str]:
    """No decision of a terminal has an older view than an earlier one, also without the agent or after a restart."""
    for name, decisions in group_by(
        history.get_events(events.TerminalDecided), lambda each: each.terminal_name
    ).items():
        for earlier, later in itertools.pairwise(decisions):
            if (later.decision.view_version or ()) < (earlier.decision.view_version or ()):
                yield f"{name} returned {earlier.decision}, and at {later.time_s:.3f} {later.decision}"


def check_terminal_outcomes_are_saved(history: History) -> Iterator[str]:
    """The agent has each outcome, unless its terminal was killed before the next save or a crash took its decision."""
    for verification in history.get_events(events.OutcomesVerified):
        saves_s = {each.process_id: each.start_s for each in history.get_events(events.TerminalSaved)}
        unsaved_since_s = {
            each.process_id: max(saves_s.get(each.process_id, -math.inf), each.time_s - MAX_UNSAVED_S)
            for each in history.get_events(events.TerminalKilled)
        }
        unsaved_ids = _find_unsaved_decision_ids(history, verification.results)
        for outcome in history.get_events(events.TerminalOutcomeQueued):
            result = verification.results.get(outcome.decision_id)
            is_unsaved = outcome.time_s >= unsaved_since_s.get(outcome.process_id, math.inf)
            if result is not OutcomeResult.DUPLICATE and not is_unsaved and outcome.decision_id not in unsaved_ids:
                yield f"the outcome of {outcome.decision_id} from {outcome.time_s:.3f} was {result} when repeated"


def _find_unsaved_decision_ids(history: History, results: dict[str, OutcomeResult]) -> set[str]:
    """A killed agent loses the decisions after its last snapshot: those that no surviving decision follows."""
    starts_s = [each.time_s for each in history.get_events(events.AgentStarted)]
    killed_indexes = {bisect.bisect(starts_s, each.time_s) for each in history.get_events(events.AgentKilled)}
    decisions = [
        each
        for each in history.get_events(events.TerminalDecided)
        if each.decision.decision_id in results and not each.decision.decision_id.startswith("t")
    ]
    unsaved_ids = set()
    for index, group in group_by(decisions, lambda each: bisect.bisect(starts_s, each.start_s)).items():
        known = (each for each in group if results[each.decision.decision_id] is not OutcomeResult.UNKNOWN)
        saved_until_s = (
            max((each.start_s for each in known), default=-math.inf) if index in killed_indexes else math.inf
        )
        unsaved_ids |= {
            each.decision.decision_id
            for each in group
            if each.time_s > saved_until_s and results[each.decision.decision_id] is OutcomeResult.UNKNOWN
        }
    return unsaved_ids


def check_added_offers_are_served(history: History) -> Iterator[str]:
    """Every terminal serves a new offer within 120 s without a fault."""
    decisions = history.get_events(events.TerminalDecided)
    names, decisions_by_offer = (
        {each.terminal_name for each in decisions},
        group_by(decisions, lambda each: each.decision.offer_id),
    )
    for wait in history.get_events(events.OfferAwaited):
        serving_names = {
            each.terminal_name for each in decisions_by_offer.get(wait.offer_id, []) if each.start_s <= wait.time_s
        }
        for name in sorted(names - serving_names):
            yield f"{name} did not serve {wait.offer_id} in {wait.time_s - wait.start_s:.1f} s"


def check_recall_delay(history: History) -> Iterator[str]:
    """No terminal serves an offer 30 s after its recall's round, or 120 s if that round had a fault of the replicas."""
    decisions = group_by(history.get_events(events.TerminalDecided), lambda each: each.decision.offer_id)
    for wait in history.get_events(events.RecallAwaited):
        last = max(decisions.get(wait.offer_id, []), key=lambda each: each.start_s, default=None)
        if last is not None and (delay_s := last.start_s - wait.start_s) > get_recall_limit_s(wait.follows_outage):
            yield f"{last.terminal_name} served {wait.offer_id} {delay_s:.1f} s after the end of its recall's round"


def check_recalls_stay_obeyed(history: History) -> Iterator[str]:
    """A terminal that has obeyed a recall keeps obeying it without the agent, until it or the agent starts again."""
    starts_s = [each.time_s for each in history.get_events(events.AgentStarted)]
    probes = [each for each in history.get_events(events.TerminalDecided) if each.eligible_offer_id is not None]
    groups = group_by(
        probes, lambda each: (each.process_id, each.eligible_offer_id, bisect.bisect(starts_s, each.time_s))
    )
    for group in groups.values():
        runs = [list(run) for _, run in itertools.groupby(group, lambda each: each.decision.offer_id)]
        for late in [run[0] for run in runs if run[0].decision.offer_id is not None][1:]:
            yield f"{late.terminal_name} served the recalled {late.eligible_offer_id} again at {late.time_s:.3f}"
