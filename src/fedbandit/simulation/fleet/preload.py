"""Prepares a parent process to fork many stores that share its memory.

A child copies every page that it writes, and CPython writes a reference count in each object that it uses. Most of
a store's private memory is therefore pages that hold one used object each. `preload_store_code` runs a temporary
store, which fills the lazy caches, and then copies the code that it ran to adjacent pages.
journal/store-process-cost.md has the gain of each step.
"""

import gc
import marshal
import sys
import tempfile
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from types import CodeType, FrameType, FunctionType

import numpy as np

from fedbandit.client.store_client import StoreClient
from fedbandit.client.transport import HttpsTransport, TransportError
from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.evidence import EVIDENCE_DTYPE, ChainDescription
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.privacy.noise import NoisePool
from fedbandit.protocol import messages
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.refusals import Refusal
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import Estimates, KnownSections, Totals, View, ViewVersion

_STEP_COUNT = 20
_CHAIN_STORE_COUNT = 1_000
_CONNECT_TIMEOUT_S = 0.3
_FILLER_SIZES = range(15, 480, 16)
"""One length of `bytes` for each size class of CPython's small-object allocator."""
_FILLER_COUNT = 3_000

_retained_objects: list[object] = []


class _ViewTransport:
    """Answers every request with one view."""

    def __init__(self, budget: int) -> None:
        now_s, catalogue = Clock().get_time_s(), Catalogue(tuple(Offer(str(number), number) for number in range(8)))
        chain = ChainDescription(now_s, catalogue, [_CHAIN_STORE_COUNT], budget)
        estimates = Estimates(0, Totals(), estimate_models(np.zeros(0, EVIDENCE_DTYPE), chain).models[0])
        view = View(ViewVersion(1, 0), now_s, encode_message(catalogue), encode_message(estimates), Totals())
        self._reply = encode_message(messages.ViewReply(view, messages.Ledger(0, b"", 0, 0, 0, 0, 0, budget, 0.0)))

    def post(
        self, replica_url: str, path: str, body: bytes, timeout_s: float, on_wait: Callable[[], None]
    ) -> tuple[int, bytes]:
        return 200, self._reply

    def close(self) -> None:
        pass


def preload_store_code(config: StoreConfig) -> None:
    """Call it in a process with one thread, and `gc.freeze` after it. It sends view requests to one replica."""
    budget = convert_to_nanoepsilon(config.privacy.epsilon)
    transport = _ViewTransport(budget)

    def run_store() -> None:
        _run_store(config, transport)
        _request_view(config)
        NoisePool().add_noise([0], budget)

    for message_type in (messages.Grant, messages.UploadReply, Refusal):
        with suppress(ProtocolError):
            decode_message(b"", message_type)
    run_store()
    _compact_code(_trace_functions(run_store))
    run_store()  # Lets the interpreter specialize the copies here, and not in every child.


def _run_store(config: StoreConfig, transport: _ViewTransport) -> None:
    clock = Clock(scale=1e4, origin_s=Clock().get_time_s())
    with (
        tempfile.TemporaryDirectory() as directory,
        StoreClient(config, Path(directory), clock=clock, transport=transport) as client,
    ):
        for index in range(_STEP_COUNT):
            client.request_sync()
            client.run_step()
            for _ in range(_STEP_COUNT):
                client.record_outcome(client.select_offer().decision_id, index % 2 == 0)
            client.get_status()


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
    gc.collect()
    # Fills the allocator's partly used pages, so that the copies and each child's objects go to new ones.
    _retained_objects.extend(bytes(size) for size in _FILLER_SIZES for _ in range(_FILLER_COUNT))
    for function in functions:
        _retained_objects.append(function.__code__)
        function.__code__ = marshal.loads(marshal.dumps(function.__code__))
