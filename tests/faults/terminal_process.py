"""The processes of the store that has an agent: the real `fedbandit agent`, and terminals that serve checkouts."""

import functools
import multiprocessing
import os
import signal
import threading
import time
from collections import deque
from dataclasses import dataclass
from pathlib import Path

import msgspec

from fedbandit.cli.main import main
from fedbandit.client.results import Decision
from fedbandit.client.terminal.terminal_client import TerminalClient
from fedbandit.client.terminal.terminal_state import TerminalStateFile
from fedbandit.protocol.files import write_private_file
from tests.faults import events
from tests.faults.planted_bugs import PLANTED_BUGS
from tests.faults.recording import create_stall_meter

CHECKOUT_INTERVAL_S = 0.05
OUTCOME_DELAY_CHECKOUT_COUNT = 30
"""By then the agent has usually saved the decision, so a crash can lose the outcome alone."""


@dataclass(frozen=True)
class AgentAssignment:
    directory: Path
    history_directory: Path
    port: int
    planted_bug: str | None

    @property
    def url(self) -> str:
        return f"http://127.0.0.1:{self.port}"

    @property
    def config_path(self) -> Path:
        return self.directory / "store.toml"

    @property
    def probe_path(self) -> Path:
        """Names the offer for which every other checkout asks alone."""
        return self.directory / "probed-offer"

    def get_progress_path(self, terminal_name: str) -> Path:
        return self.directory / f"{terminal_name}.progress"


class TerminalProgress(msgspec.Struct, frozen=True):
    """The last probe, and the status after it."""

    start_s: float = 0.0
    probed_offer_id: str = ""
    is_served: bool = False
    is_connected: bool = False


def run_agent(assignment: AgentAssignment) -> None:
    _prepare_process(assignment, "agent")
    if assignment.planted_bug:
        PLANTED_BUGS[assignment.planted_bug].substitute_in_agent()
    main(["agent", str(assignment.config_path), f"--port={assignment.port}"])


def run_terminal(assignment: AgentAssignment, name: str) -> None:
    """After SIGTERM, deliver every report and exit."""
    _prepare_process(assignment, name)
    if assignment.planted_bug:
        PLANTED_BUGS[assignment.planted_bug].substitute_in_terminal()
    writer, signal_numbers = events.EventWriter(assignment.history_directory, time.time()), []
    signal.signal(signal.SIGTERM, lambda signal_number, _: signal_numbers.append(signal_number))
    _record_saves(writer)
    try:
        with TerminalClient(assignment.url, state_path=assignment.directory / f"{name}.sqlite3") as terminal:
            decision_ids, meter = deque(), create_stall_meter(writer.write, name)
            terminal.select_offer = functools.partial(meter.run_call, terminal.select_offer)
            terminal.record_outcome = functools.partial(meter.run_call, terminal.record_outcome)
            while not signal_numbers:
                _probe_offer(terminal, writer, assignment, name)
                decision_ids.append(_select_offer(terminal, writer, name, None).decision_id)
                if len(decision_ids) > OUTCOME_DELAY_CHECKOUT_COUNT and (decision_id := decision_ids.popleft()):
                    terminal.record_outcome(decision_id, True)
                    writer.write(events.TerminalOutcomeQueued(time.time(), os.getpid(), decision_id))
                time.sleep(CHECKOUT_INTERVAL_S)
            while terminal.get_status().queued_report_count:
                time.sleep(CHECKOUT_INTERVAL_S)
    except Exception as error:
        writer.write(events.CallRaised(time.time(), f"{name}: {error!r}"))
        raise


def _prepare_process(assignment: AgentAssignment, name: str) -> None:
    def exit_with_harness() -> None:
        multiprocessing.parent_process().join()
        os._exit(1)

    with (assignment.directory / f"{name}.log").open("ab") as log_file:
        for descriptor in (1, 2):
            os.dup2(log_file.fileno(), descriptor)
    threading.Thread(target=exit_with_harness, daemon=True).start()


def _record_saves(writer: events.EventWriter) -> None:
    save_state = TerminalStateFile.save_state

    def save_and_record(file, ranking) -> None:
        start_s = time.time()
        save_state(file, ranking)
        if file.error is None:
            writer.write(events.TerminalSaved(time.time(), os.getpid(), start_s))

    TerminalStateFile.save_state = save_and_record


def _probe_offer(terminal: TerminalClient, writer: events.EventWriter, assignment: AgentAssignment, name: str) -> None:
    start_s, offer_id = time.time(), assignment.probe_path.read_text()
    is_served = _select_offer(terminal, writer, name, offer_id).offer_id is not None
    progress = TerminalProgress(start_s, offer_id, is_served, terminal.get_status().is_connected)
    write_private_file(assignment.get_progress_path(name), msgspec.json.encode(progress))


def _select_offer(terminal: TerminalClient, writer: events.EventWriter, name: str, offer_id: str | None) -> Decision:
    """Every checkout is private, because the history would lack this store's increments."""
    start_s = time.time()
    decision = terminal.select_offer(None if offer_id is None else [offer_id], is_private=True)
    writer.write(events.TerminalDecided(time.time(), os.getpid(), name, start_s, offer_id, decision))
    return decision
