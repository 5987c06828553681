"""Prepares a parent process to fork many stores that share its memory.

A child copies every page that it writes, and CPython writes reference counts and inline caches in the objects and the
code that it uses. Most of a store's private memory is therefore pages that hold one used object each.
`preload_store_code` runs a temporary store, which fills the lazy caches, and then copies the code that it ran to
adjacent pages. journal/design/store-process-cost.md has the gain of each step.
"""

import gc
import marshal
import os
import sys
import tempfile
import threading
from collections.abc import Callable
from contextlib import suppress
from http import HTTPStatus
from pathlib import Path
from types import CodeType, FrameType, FunctionType

import numpy as np
from msgspec.structs import replace

from fedbandit.client.http.transport import HttpsTransport, TransportError
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.privacy.noise import NoisePool
from fedbandit.protocol import messages
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import KnownSections, View, ViewVersion
from fedbandit.simulation.fleet.counters import create_shared_counters
from fedbandit.simulation.fleet.fragmentation import fill_allocator_gaps
from fedbandit.simulation.fleet.messages import Start, StorePlan
from fedbandit.simulation.fleet.store import SimulatedStore
from fedbandit.simulation.initial_model import encode_initial_model

_OFFER_COUNT = 8
_CHAIN_STORE_COUNT = 1_000
_TIME_SCALE = 1_000.0
_DURATION_S = 200.0
_CONNECT_TIMEOUT_S = 0.3
_SPECIALIZING_RUN_COUNT = 3
"""The interpreter specializes code that runs once per store only in a later run."""

_retained_objects: list[object] = []


class _ViewTransport:
    """Answers every download with one view. It refuses every reservation, so that no upload is open at the end."""

    def __init__(self, catalogue: Catalogue, budget: int) -> None:
        now_s = Clock().get_time_s()
        estimates = encode_initial_model(catalogue, now_s, _CHAIN_STORE_COUNT, budget)
        view = View(ViewVersion(1, 0), now_s, encode_message(catalogue), estimates)
        ledger = messages.Ledger(0, b"", 0, 0, 0, 0, 0, budget, 0.0)
        self._reply = encode_message(messages.ViewReply(view, ledger))
        self._refusal = Refusal(RefusalCode.TOO_EARLY, "this store is temporary", _DURATION_S, view.version, ledger)

    def post(
        self, replica_url: str, path: str, body: bytes, timeout_s: float, on_wait: Callable[[], int | None]
    ) -> tuple[int, bytes]:
        if path == messages.VIEW_PATH:
            return HTTPStatus.OK, self._reply
        return self._refusal.code.http_status, encode_message(self._refusal)

    def close(self) -> None:
        pass


def preload_store_code(plan: StorePlan) -> None:
    """Call it in a process with one thread, and `gc.freeze` after it. It sends view requests to one replica."""
    budget = convert_to_nanoepsilon(plan.config.privacy.epsilon)
    catalogue = Catalogue(tuple(Offer(str(number), number) for number in range(_OFFER_COUNT)))
    transport = _ViewTransport(catalogue, budget)

    def run_store() -> None:
        _run_store(plan, catalogue, transport)
        _request_view(plan.config)
        NoisePool().add_noise([0], budget)

    for message_type in (messages.Grant, messages.UploadReply, Refusal):
        with suppress(ProtocolError):
            decode_message(b"", message_type)
    run_store()
    _compact_code(_trace_functions(run_store))
    for _ in range(_SPECIALIZING_RUN_COUNT):  # Every child would otherwise write to the code and its functions.
        run_store()


def _run_store(plan: StorePlan, catalogue: Catalogue, transport: _ViewTransport) -> None:
    plan = replace(
        plan,
        config=replace(plan.config, min_download_interval_s=0.0, download_mode="polling"),
        hourly_decisions_per_s=(2.0,),
        phase_start_s=(0.0,),
        redemption_rates=np.full(_OFFER_COUNT, 0.2, "<f4").tobytes(),
        outages=(),
        reply_loss=0.0,
    )
    now_s = Clock().get_time_s()
    start = decode_message(encode_message(Start(_TIME_SCALE, now_s, now_s, _DURATION_S, catalogue)), Start)
    store = SimulatedStore(plan, start, transport, create_shared_counters(1)[0], 0.0, os.getppid())
    with tempfile.TemporaryDirectory() as directory:
        encode_message(store.run_campaign(Path(directory)))


def _request_view(config: StoreConfig) -> None:
    transport, body = HttpsTransport(config), encode_message(messages.ViewRequest(config.store_id, KnownSections()))
    with suppress(TransportError):
        transport.post(config.replica_urls[0], messages.VIEW_PATH, body, _CONNECT_TIMEOUT_S, lambda: None)
    transport.close()


def _trace_functions(run: Callable[[], None]) -> list[FunctionType]:
    """Return the Python functions that `run` calls, in any thread that it starts."""
    codes: dict[int, CodeType] = {}

    def record_code(frame: FrameType, event: str, argument: object) -> None:
        codes[id(frame.f_code)] = frame.f_code

    threading.setprofile(record_code)
    sys.setprofile(record_code)
    try:
        run()
    finally:
        sys.setprofile(None)
        threading.setprofile(None)
    return [each for each in gc.get_objects() if type(each) is FunctionType and id(each.__code__) in codes]


def _compact_code(functions: list[FunctionType]) -> None:
    fill_allocator_gaps()
    for function in functions:
        _retained_objects.append(function.__code__)
        function.__code__ = marshal.loads(marshal.dumps(function.__code__))
