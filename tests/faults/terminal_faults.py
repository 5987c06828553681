"""Faults of an agent and of its terminals, some of them just after a recall."""

import functools
import os
import signal

from tests.faults.agent_store import AGENT_NAME, TERMINAL_NAMES
from tests.faults.fault import Fault, Requirement, define_fault, enter_all
from tests.faults.syscalls import DATABASE_WRITE_CALLS, inject_into_syscalls

TERMINAL_FAULTS: list[Fault] = []
RECALL_FAULTS: list[Fault] = []
"""They need `AgentStore.prepare_recall` before their round."""
RECALL_WAIT_S = 6.0
"""Longer than the download interval of a launch. Another fault of the round may delay the recall."""

define_agent_fault = functools.partial(define_fault, TERMINAL_FAULTS, Requirement.TERMINALS, exclusion_group="agent")
define_recall_fault = functools.partial(define_fault, RECALL_FAULTS, Requirement.TERMINALS, exclusion_group="agent")


def _recall_until_obeyed(store) -> str:
    """Return as soon as one terminal has obeyed."""
    if offer_id := store.recall_offer():
        store.wait_for_terminals(lambda each: not each.is_served, RECALL_WAIT_S, any)
    return offer_id or "unconfirmed"


@define_agent_fault()
def kill_agent(system, random_source):
    with system.agent_store.stop_process(AGENT_NAME):
        yield ""


@define_agent_fault()
def terminate_agent(system, random_source):
    store = system.agent_store
    store.wait_for_terminals(lambda each: each.is_connected, RECALL_WAIT_S)  # A starting agent has no signal handler.
    with store.stop_process(AGENT_NAME, is_graceful=True):
        yield ""


@define_agent_fault()
def pause_agent(system, random_source):
    process_id = system.agent_store.processes[AGENT_NAME].pid
    os.kill(process_id, signal.SIGSTOP)
    yield ""
    os.kill(process_id, signal.SIGCONT)


@define_agent_fault()
def kill_terminal(system, random_source):
    with system.agent_store.stop_process(name := random_source.choice(TERMINAL_NAMES)):
        yield name


@define_agent_fault(Requirement.STRACE)
def kill_agent_and_terminals_with_full_disk(system, random_source):
    """The outcomes that the agent could not save are then only in the terminals' files."""
    store = system.agent_store
    with inject_into_syscalls([store.processes[AGENT_NAME].pid], DATABASE_WRITE_CALLS, "error=ENOSPC"):
        yield ""
        with enter_all(map(store.stop_process, (AGENT_NAME, *TERMINAL_NAMES))):
            pass


@define_recall_fault()
def recall_offer(system, random_source):
    """That is no failure, but the other faults of its round must not delay it beyond the limit."""
    yield system.agent_store.recall_offer() or "unconfirmed"


@define_recall_fault()
def kill_agent_after_recall(system, random_source):
    description = _recall_until_obeyed(system.agent_store)
    with system.agent_store.stop_process(AGENT_NAME):
        yield description


@define_recall_fault()
def restart_terminals_alone_after_recall(system, random_source):
    store = system.agent_store
    description = _recall_until_obeyed(store)
    with store.stop_process(AGENT_NAME):
        with enter_all(map(store.stop_process, TERMINAL_NAMES)):
            pass
        store.wait_for_terminals(lambda _: True, RECALL_WAIT_S)
        yield description
