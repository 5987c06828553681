"""Records what one StoreClient sends, receives and decides."""

import itertools
import operator
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import Future

from fedbandit.client.results import OutcomeResult
from fedbandit.simulation.fleet.stall_meter import MAX_STALL_S, StallMeter
from tests.faults import events
from tests.faults.chain import CAPPED_OFFER_ID
from tests.faults.planner import Customers, PlanIdFile

DECISION_RECORD_INTERVAL_S = 0.5


class Recorder:
    def __init__(
        self, write_event: Callable[[events.Event], None], get_time_s: Callable[[], float], store_id: str = ""
    ) -> None:
        self.customers, self._store_id = Customers(store_id), store_id
        self._client_future = Future()
        self.decision_count = self.capped_print_count = 0
        self.decision_thread: threading.Thread | None = None
        self.run_call = operator.call
        """Makes each call on the decision path."""
        self._write_event = write_event
        self._get_time_s = get_time_s
        self._exchange_ids = itertools.count()
        self._last_state = None
        self._next_decision_record_s = 0.0

    @property
    def client(self):
        """Waits for the assignment, because the client's thread can send a request before its constructor returns."""
        return self._client_future.result()

    @client.setter
    def client(self, client) -> None:
        self._client_future.set_result(client)

    def record_request(self, replica_url: str, path: str, body: bytes, is_from_client: bool = False) -> int:
        exchange_id = next(self._exchange_ids)
        status = self.client.get_status() if is_from_client else None
        self._write_event(
            events.RequestSent(
                self._get_time_s(),
                exchange_id,
                replica_url,
                path,
                body,
                self.decision_count,
                status and status.lifetime_cost,
                threading.current_thread() is self.decision_thread,
                bool(status and status.storage_error),
            )
        )
        return exchange_id

    def record_reply(self, exchange_id: int, status: int, body: bytes) -> tuple[int, bytes]:
        self._write_event(events.ReplyReceived(self._get_time_s(), exchange_id, status, body))
        return status, body

    def record_return(self, exchange_id: int, status: int | None, held_s: float = 0.0) -> None:
        is_answered = status is not None and status < 500
        self._write_event(
            events.CallReturned(self._get_time_s(), exchange_id, self.decision_count, is_answered, held_s)
        )

    def record_exception(self) -> None:
        self._write_event(events.CallRaised(self._get_time_s(), traceback.format_exc()))

    def repeat_outcome(self, decision_id: str) -> None:
        result = self.client.record_outcome(decision_id, redeemed=False)
        self._write_event(events.OutcomeReported(self._get_time_s(), decision_id, result, is_repeated=True))

    def record_ranking(self) -> None:
        start_s, view_age_s = self._get_time_s(), self.client.get_status().view_age_s
        offer_ids = tuple(offer.offer_id for offer in self.client.get_ranking())
        self._write_event(events.OffersRanked(self._get_time_s(), start_s, self._store_id, view_age_s, offer_ids))

    def serve_checkouts(self, checkout_count: int, is_redeemed: Callable[[str], bool | None]) -> events.DecisionMade:
        """Make decisions, and return the last one. Each outcome is reported at once, or never if it is None."""
        status_time_s, status = self._get_time_s(), self.run_call(self.client.get_status)
        has_finished_uploading = status.is_budget_exhausted and status.pending_sequence is None
        state = (status.view_version, status.acknowledged_sequence, status.is_budget_exhausted, has_finished_uploading)
        decision_ids, capped_count = [], 0
        for _ in range(checkout_count):
            start_s = self._get_time_s()
            decision = self.run_call(self.client.select_offer, None, self.customers.draw_key())
            view = (decision.view_version, decision.view_age_s)
            event = events.DecisionMade(self._get_time_s(), start_s, *view, status_time_s, *state)
            if decision.offer_id is None:
                raise AssertionError("select_offer returned no offer although every offer is active")
            decision_id, redeemed = decision.decision_id, is_redeemed(decision.offer_id)
            result = None if redeemed is None else self.run_call(self.client.record_outcome, decision_id, redeemed)
            if result not in (None, OutcomeResult.RECORDED):
                raise AssertionError(f"the first outcome of the new decision {decision_id} is {result.value}")
            self.decision_count += 1
            decision_ids.append(decision_id)
            capped_count += decision.offer_id == CAPPED_OFFER_ID
            if (decision.view_version, state) != self._last_state or start_s >= self._next_decision_record_s:
                self._write_event(event)
                if result is not None:
                    self._write_event(events.OutcomeReported(self._get_time_s(), decision_id, result, False))
                self._last_state = (decision.view_version, state)
                self._next_decision_record_s = start_s + DECISION_RECORD_INTERVAL_S
        self._write_event(events.DecisionsIssued(self._get_time_s(), tuple(decision_ids)))
        if capped_count:
            self.capped_print_count += capped_count
            self._write_event(events.CappedOfferPrinted(self._get_time_s(), self._store_id, capped_count))
        return event


def create_stall_meter(write_event: Callable[[events.Event], None], caller_name: str) -> StallMeter:
    """The harness's planners write to the disk under the decider's lock, which is no stall of the product."""

    def report_stall(stall_s: float) -> None:
        if (stall_s := stall_s - PlanIdFile.sum_write_durations_s(time.time() - stall_s)) > MAX_STALL_S:
            write_event(events.CallStalled(time.time(), caller_name, stall_s))

    return StallMeter(report_stall)


def list_reported_decision_ids(recorded_events: Iterable[events.Event]) -> list[str]:
    """Return the decisions whose first outcome is among `recorded_events`, oldest first."""
    outcomes = (each for each in recorded_events if isinstance(each, events.OutcomeReported) and not each.is_repeated)
    return [outcome.decision_id for outcome in sorted(outcomes, key=lambda outcome: outcome.time_s)]
