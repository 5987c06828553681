"""One more store of a run, which consists of an agent and its terminals."""

import contextlib
import itertools
import secrets
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path

import msgspec

from fedbandit.client.agent import api
from fedbandit.client.terminal.connection import AgentEndpoint
from fedbandit.coordinator.operator_changes.changes import Enrolment, RetireOffers, UpsertOffers, UpsertStores
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.files import write_private_file
from fedbandit.server.deployment import find_free_ports
from fedbandit.server.http import hash_token
from tests.faults import chain, events, terminal_process
from tests.faults.checkers.terminals import get_recall_limit_s
from tests.faults.fault import System
from tests.faults.fleet import PROCESS_CONTEXT
from tests.faults.operator_faults import change_offer, open_session
from tests.faults.schedule import RECOVERY_TIMEOUT_S
from tests.faults.terminal_process import AgentAssignment, TerminalProgress
from tests.faults.waiting import wait_until

STORE_ID = "agent-store"
AGENT_NAME = "agent"
TERMINAL_NAMES = ("terminal-0", "terminal-1")


class AgentStore:
    """Only the harness's main thread uses it. A process that exits by itself stays down, which the checkers report."""

    def __init__(self, system: System, assignment: AgentAssignment) -> None:
        self._system, self._assignment = system, assignment
        self.processes = {}
        self._offer_ids = (f"{chain.RECALLED_OFFER_PREFIX}{index}" for index in itertools.count())
        self._recallable_id: str | None = None
        self._recalled_id: str | None = None
        """Confirmed in the present round."""

    def start_process(self, name: str) -> None:
        if name == AGENT_NAME:
            self._system.writer.write(events.AgentStarted(time.time()))
            process = PROCESS_CONTEXT.Process(target=terminal_process.run_agent, args=[self._assignment])
        else:
            process = PROCESS_CONTEXT.Process(target=terminal_process.run_terminal, args=[self._assignment, name])
        process.start()
        self.processes[name] = process

    @contextlib.contextmanager
    def stop_process(self, name: str, is_graceful: bool = False) -> Iterator[None]:
        process = self.processes[name]
        if is_graceful:
            process.terminate()
            process.join(RECOVERY_TIMEOUT_S)
        process.kill()
        process.join()
        if process.exitcode != 0:
            event = events.AgentKilled(time.time()) if name == AGENT_NAME else None
            self._system.writer.write(event or events.TerminalKilled(time.time(), process.pid))
        yield
        self.start_process(name)

    def wait_for_terminals(self, is_done: Callable[[TerminalProgress], bool], timeout_s: float, quantifier=all) -> bool:
        """Only a probe that starts after this call counts."""
        start_s = time.time()

        def is_terminal_done(name: str) -> bool:
            path = self._assignment.get_progress_path(name)
            progress = msgspec.json.decode(path.read_bytes() if path.exists() else "{}", type=TerminalProgress)
            return progress.start_s > start_s and is_done(progress)

        return wait_until(lambda: quantifier(map(is_terminal_done, TERMINAL_NAMES)), timeout_s)

    def prepare_recall(self) -> None:
        """Between rounds, add an offer and wait until the terminals serve it. No offer returns after its recall."""
        offer = Offer(next(self._offer_ids), outcome_window_s=0)
        if change_offer(self._system, UpsertOffers((offer,)), offer.offer_id, offer.value):
            write_private_file(self._assignment.probe_path, offer.offer_id.encode())
            self._recallable_id, start_s = offer.offer_id, time.time()
            self.wait_for_terminals(
                lambda each: each.probed_offer_id == offer.offer_id and each.is_served, RECOVERY_TIMEOUT_S
            )
            self._system.writer.write(events.OfferAwaited(time.time(), start_s, offer.offer_id))

    def recall_offer(self) -> str | None:
        """Return the offer's ID if the coordinator has confirmed."""
        offer_id, self._recallable_id = self._recallable_id, None
        if offer_id is not None and change_offer(self._system, RetireOffers((offer_id,)), offer_id, None):
            self._recalled_id = offer_id
        return self._recalled_id

    def wait_for_recall(self, follows_outage: bool) -> None:
        """Keep the time after a round free of faults, until the terminals obey its recall or are shown to be late."""
        offer_id, self._recalled_id, start_s = self._recalled_id, None, time.time()
        if offer_id is not None:
            if not self.wait_for_terminals(
                lambda each: each.is_connected and not each.is_served, get_recall_limit_s(follows_outage)
            ):
                self.wait_for_terminals(lambda _: True, RECOVERY_TIMEOUT_S)
            self._system.writer.write(events.RecallAwaited(time.time(), start_s, offer_id, follows_outage))

    def verify_outcomes(self) -> None:
        """Close the terminals, and report each of their outcomes to the agent again."""
        self.wait_for_terminals(lambda each: each.is_connected, RECOVERY_TIMEOUT_S)
        for name in TERMINAL_NAMES:
            self.processes[name].terminate()
        for name in TERMINAL_NAMES:
            self.processes[name].join(RECOVERY_TIMEOUT_S)
        paths = self._assignment.history_directory.glob(f"*{events.FILE_SUFFIX}")
        recorded = itertools.chain.from_iterable(map(events.read_events, paths))
        decision_ids = [each.decision_id for each in recorded if isinstance(each, events.TerminalOutcomeQueued)]
        endpoint, results = AgentEndpoint(self._assignment.url, None, None), []
        with contextlib.closing(endpoint.open_connection(RECOVERY_TIMEOUT_S)) as connection:
            for start in range(0, len(decision_ids), api.MAX_REPORT_COUNT):
                reports = api.Reports([api.Report(each, True) for each in decision_ids[start:][: api.MAX_REPORT_COUNT]])
                results += endpoint.send_request(connection, api.REPORTS_PATH, reports, api.ReportsReply).results
        self._system.writer.write(events.OutcomesVerified(time.time(), dict(zip(decision_ids, results, strict=True))))

    def close(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.join()


@contextlib.contextmanager
def start_agent_store(system: System, directory: Path) -> Iterator[System]:
    """The agent has the real clock, so its timeouts and its download limit are those of production."""
    template, token = system.fleet.stores[0].assignment, secrets.token_hex(16)
    limit = convert_to_nanoepsilon(template.config.privacy.epsilon)
    enrolment = Enrolment(STORE_ID, chain.LOCAL_PRIVACY_SEGMENT, hash_token(token), limit, None)
    session = open_session(system, RECOVERY_TIMEOUT_S)
    session.tokens.add_tokens([(STORE_ID, token)], template.config.privacy)
    session.apply_change(UpsertStores((enrolment,)))
    assignment = AgentAssignment(
        directory, template.history_directory / "terminals", find_free_ports(1), template.load.planted_bug
    )
    directory.mkdir()
    assignment.history_directory.mkdir()
    config = msgspec.to_builtins(msgspec.structs.replace(template.config, store_id=STORE_ID, token=token))
    assignment.config_path.write_bytes(msgspec.toml.encode(config))
    assignment.probe_path.write_text(template.config.catalogue.offers[0].offer_id)
    with contextlib.closing(AgentStore(system, assignment)) as store:
        for name in (AGENT_NAME, *TERMINAL_NAMES):
            store.start_process(name)
        if not store.wait_for_terminals(lambda each: each.is_connected and each.is_served, RECOVERY_TIMEOUT_S):
            raise RuntimeError(f"the terminals did not connect within {RECOVERY_TIMEOUT_S} s; see {directory}")
        yield replace(system, agent_store=store)
        store.verify_outcomes()
