"""Deliberate bugs of the agent and its terminals, for `planted_bugs`."""

import math

from fedbandit.client.background.engine import Engine
from fedbandit.client.results import SaveProgress
from fedbandit.client.terminal.decision_channel import DecisionChannel
from fedbandit.client.terminal.report_queue import ReportQueue
from fedbandit.client.terminal.terminal_client import TerminalClient
from fedbandit.client.terminal.terminal_state import EMPTY_RANKING, TerminalStateFile


def save_only_first_ranking() -> None:
    """A terminal keeps its first ranking with a view on disk, and reports newer versions all the same."""
    save_state = TerminalStateFile.save_state

    def save_with_first_ranking(self, ranking) -> None:
        save_state(
            self, ranking if self.ranking is EMPTY_RANKING or not self.ranking.ranking.view_version else self.ranking
        )

    TerminalStateFile.save_state = save_with_first_ranking
    TerminalClient._wait_for_saved_ranking = lambda self, end_s: None


def delete_sent_reports() -> None:
    """A terminal deletes a report as soon as the agent has answered."""
    mark_sent = ReportQueue.mark_sent

    def mark_and_confirm(self, end_number, progress) -> None:
        mark_sent(self, end_number, progress)
        self.confirm_deliveries(SaveProgress(progress.instance_id, synced_count=progress.started_count + 1))

    ReportQueue.mark_sent = mark_and_confirm


def skip_refresh_after_decision() -> None:
    """A terminal's ranking lags its decisions until the next regular refresh."""
    request_decisions = DecisionChannel.request_decisions
    DecisionChannel.request_decisions = lambda self, checkout, _: request_decisions(self, checkout, lambda *_: None)


def stop_downloads_after_offer(offer_prefix: str) -> None:
    """Once its view has such an offer, the agent waits for ever for a reply, as after a hold that was lost."""
    get_next_request_s, handle_result = Engine._get_next_request_s, Engine._handle_result

    def is_lost(self) -> bool:
        view = self.store.decider.view
        return view is not None and any(each.offer_id.startswith(offer_prefix) for each in view.catalogue.offers)

    Engine._get_next_request_s = lambda self: math.inf if is_lost(self) else get_next_request_s(self)
    Engine._handle_result = lambda self, *arguments: None if is_lost(self) else handle_result(self, *arguments)
