"""Prepares a parent process to fork many stores that share its memory.

A child copies every page that it writes, and CPython writes reference counts and inline caches in the objects and the
code that it uses. Most of a store's private memory is therefore pages that hold one used object each.
`preload_store_code` runs a temporary store, which fills the lazy caches, and then copies the code that it ran to
adjacent pages. journal/design/store-process-cost.md has the gain of each step.
"""

import dataclasses
import gc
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
from fedbandit.learning.view.model import decode_model, encode_model
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.privacy.noise import NoisePool
from fedbandit.protocol import messages
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.refusals import Refusal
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
_DURATION_S = 600.0
_CONNECT_TIMEOUT_S = 0.3
_SHARED_KEY_COUNT = 30
_STORE_PACKAGES = ("fedbandit.client.", "fedbandit.learning.store.", "fedbandit.simulation.fleet.")
_SPECIALIZING_RUN_COUNT = 3
"""The interpreter specializes code that runs once per store only in a later run."""

_retained_objects: list[object] = []


class _StubTransport:
    """Answers one store with a view that asks it for an increment, and grants and acknowledges that."""

    def __init__(self, view: View, budget: int) -> None:
        self._view, self._ledger = view, messages.Ledger(0, b"", 0, 0, 0, 0, 0, budget, 0.0)

    def post(
        self, replica_url: str, path: str, body: bytes, timeout_s: float, on_wait: Callable[[], int | None]
    ) -> tuple[int, bytes]:
        reply: messages.Message = messages.ViewReply(self._view, self._ledger)
        if path == messages.RESERVE_PATH:
            request = decode_message(body, messages.ReserveRequest)
            sequence, digest, cost = request.sequence, request.digest, self._ledger.lifetime_cost + request.cost
            self._ledger = replace(self._ledger, granted_sequence=sequence, granted_digest=digest, lifetime_cost=cost)
            reply = messages.Grant(sequence, digest, self._view.version, self._ledger)
        elif path == messages.UPLOAD_PATH:
            sequence = self._ledger.granted_sequence
            self._ledger = replace(self._ledger, merged_sequence=sequence, merged_count=sequence)
            acknowledgement = messages.Acknowledgement(sequence, self._ledger.granted_digest, self._view.version)
            reply = messages.UploadReply(acknowledgement, self._view, self._ledger)
        return HTTPStatus.OK, encode_message(reply)

    def close(self) -> None:
        pass


def preload_store_code(plan: StorePlan) -> None:
    """Call it in a process with one thread, and `gc.freeze` after it. It sends view requests to one replica."""
    budget = convert_to_nanoepsilon(plan.config.privacy.epsilon)
    catalogue = Catalogue(tuple(Offer(str(number), number) for number in range(_OFFER_COUNT)))
    now_s = Clock().get_time_s()
    model = decode_model(encode_initial_model(catalogue, now_s, _CHAIN_STORE_COUNT, budget))
    demands = (dataclasses.replace(model.demands[0], panel_probability=1.0, final_probability=1.0), *model.demands[1:])
    estimates = encode_model(dataclasses.replace(model, demands=demands))
    view = View(ViewVersion(1, 0), now_s, encode_message(catalogue), estimates)

    def run_store() -> None:
        _run_store(plan, catalogue, _StubTransport(view, budget))
        _request_view(plan.config)
        NoisePool().add_noise([0], budget)

    with suppress(ProtocolError):
        decode_message(b"", Refusal)
    run_store()
    _compact_code(list(dict.fromkeys(_trace_functions(run_store) + _list_store_functions())))
    for _ in range(_SPECIALIZING_RUN_COUNT):  # Every child would otherwise write to the code and its functions.
        run_store()
    _settle_classes()


def _run_store(plan: StorePlan, catalogue: Catalogue, transport: _StubTransport) -> None:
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


def _list_store_functions() -> list[FunctionType]:
    """Also those that the temporary store does not call, such as the uploads'."""
    functions = (each for each in gc.get_objects() if type(each) is FunctionType)
    return [each for each in functions if (each.__module__ or "").startswith(_STORE_PACKAGES)]


def _compact_code(functions: list[FunctionType]) -> None:
    """Only the code objects move. They hold the inline caches, and their names and line tables are never written."""
    codes = [function.__code__ for function in functions]
    _retained_objects.append([_copy_code(code) for code in codes])  # The first copy adds a cache to the original.
    _retained_objects.append(codes)
    fill_allocator_gaps()
    for function in functions:
        function.__code__ = _copy_code(function.__code__)


def _copy_code(code: CodeType) -> CodeType:
    if not any(type(each) is CodeType for each in code.co_consts):
        return code.replace()
    return code.replace(
        co_consts=tuple(_copy_code(each) if type(each) is CodeType else each for each in code.co_consts)
    )


def _settle_classes() -> None:
    """Each of a class's first 30 instances shrinks the table of attribute names that all its instances share."""
    for each in gc.get_objects():
        if isinstance(each, type) and str(each.__module__).startswith("fedbandit."):
            with suppress(TypeError):  # It is abstract, or has a built-in base class.
                for _ in range(_SHARED_KEY_COUNT):
                    object.__new__(each)
