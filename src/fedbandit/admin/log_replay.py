"""Replays a stopped replica's log in a child process.

Invariant: no content of the log crashes or blocks the caller. The result is the state after the longest prefix that
replays, which is what a lagging replica would hold.
"""

import contextlib
import ctypes
import faulthandler
import mmap
import multiprocessing
import signal
from collections.abc import Sequence
from dataclasses import dataclass
from multiprocessing.connection import Connection

from fedbandit.aggregator.machine import AggregatorMachine
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.errors import FedbanditError, ProtocolError, StorageError
from fedbandit.replication.log import Entry, Snapshot
from fedbandit.replication.state_machine import ReplicatedState

STEP_TIMEOUT_S = 60.0
"""For the snapshot, for each entry, and for encoding the result."""


@dataclass(frozen=True)
class Replay:
    state: CoordinatorState
    warning: str | None
    """Names the entries that `state` lacks, and the cause."""


def replay_log(items: Sequence[Snapshot | Entry], *, is_strict: bool) -> Replay:
    """Raise `StorageError` if not even the snapshot loads.

    With `is_strict`, also for an entry that this release refuses to decode, because another release can read it.
    """
    item_count, cause = len(items), None
    while item_count:
        result, failed_index = _run_child(items[:item_count])
        if isinstance(result, bytes):
            if cause is None:
                return Replay(decode_state(result), None)
            positions = f"positions {items[item_count].position} to {items[-1].position}"
            return Replay(decode_state(result), f"{positions} of this replica's log are not used: {cause}")
        cause = cause or result.cause
        if is_strict and result.is_refusal:
            break
        # If only the encoding has failed, any entry can be the cause.
        item_count = failed_index if failed_index < item_count else item_count // 2
    raise StorageError(f"cannot replay the log: {cause}")


@dataclass(frozen=True)
class _Failure:
    cause: str
    is_refusal: bool = False


def _run_child(items: Sequence[Snapshot | Entry]) -> tuple[bytes | _Failure, int]:
    """Return the encoded state or the failure, and the number of items that were applied."""
    context = multiprocessing.get_context("fork")
    # Unlike `context.RawValue`, an anonymous mapping needs no writable /dev/shm.
    applied_count = ctypes.c_int64.from_buffer(mmap.mmap(-1, ctypes.sizeof(ctypes.c_int64)))
    receiver, sender = context.Pipe(duplex=False)
    process = context.Process(target=_replay_items, args=(items, applied_count, sender), daemon=True)
    with receiver:
        with sender:
            process.start()
        try:
            result: bytes | _Failure | None = receiver.recv()
        except (EOFError, OSError):
            result = None
    process.join()
    if result is None:
        result = _Failure(_describe_exit(process.exitcode or 0))
    return result, applied_count.value


def _describe_exit(exit_code: int) -> str:
    if exit_code == -signal.SIGALRM:
        return f"its replay made no progress for {STEP_TIMEOUT_S:g} s"
    return f"its replay crashed ({signal.strsignal(-exit_code) if exit_code < 0 else f'exit code {exit_code}'})"


def _replay_items(items: Sequence[Snapshot | Entry], applied_count: ctypes.c_int64, sender: Connection) -> None:
    """The default action of SIGALRM also ends a loop in C code, and a child whose parent has died."""
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    faulthandler.disable()
    replicated = ReplicatedState(CoordinatorMachine())
    try:
        for item in items:
            signal.setitimer(signal.ITIMER_REAL, STEP_TIMEOUT_S)
            if isinstance(item, Snapshot):
                _check_not_aggregator(item)
                replicated.restore_snapshot(item)
            else:
                replicated.apply_entry(item)
            applied_count.value += 1
        signal.setitimer(signal.ITIMER_REAL, STEP_TIMEOUT_S)
        encoded = encode_state(replicated.machine.state)
        decode_state(encoded)
    except FedbanditError as error:
        sender.send(_Failure(str(error), is_refusal=True))
    except Exception as error:
        sender.send(_Failure(f"its replay raised {error!r:.500}"))
    else:
        sender.send(encoded)


def _check_not_aggregator(snapshot: Snapshot) -> None:
    with contextlib.suppress(ProtocolError):
        ReplicatedState(AggregatorMachine()).restore_snapshot(snapshot)
        raise StorageError(
            "it belongs to an aggregator, which has no forced start: on an outdated log, it could answer twice for "
            "one increment; start a majority of its replicas"
        )
