"""The HTTPS server of one worker process. Workers share a port through SO_REUSEPORT.

One of granian's threads terminates TLS, a second runs the callbacks that read each body, and the event loop handles the
complete requests. The last two work in batches, one for each round of group commit, because waking a thread for each
request costs more than handling it.
"""

import asyncio
import collections
import contextlib
import functools
import os
import random
import resource
import secrets
import socket
import ssl
import sys
import time
from collections.abc import Callable
from typing import Any

import msgspec
from granian import _granian
from granian.http import HTTP1Settings
from granian.rsgi import HTTPProtocol, Scope

from fedbandit.protocol.errors import ConfigurationError
from fedbandit.protocol.host_tuning import ignore_refusal, raise_file_limit
from fedbandit.protocol.limits import MAX_REQUEST_BYTES
from fedbandit.replication.group_commit import ROUND_INTERVAL_S, get_next_interval_start_s
from fedbandit.server import tls_relay
from fedbandit.server.overload import (
    BACKLOG,
    MIN_TLS_LAG_S,
    AdmissionControl,
    CoreLoad,
    LagMeter,
    reduce_garbage_collection,
)
from fedbandit.server.request_body import BODY_TIMEOUT_S, MIN_BYTES_PER_S

MAX_HEADER_BYTES = 16 * 1024
HEADER_TIMEOUT_MS = 30_000
GRANIAN_HANDSHAKE_TIMEOUT_S = 10.0
"""It cannot be changed."""
CIPHER_SUITES = ["TLS13_AES_128_GCM_SHA256", "TLS13_AES_256_GCM_SHA384", "TLS13_CHACHA20_POLY1305_SHA256"]
"""In the order of preference. Processors accelerate SHA-256, and the P-256 keys have 128 bits of security too."""
BODY_TIMEOUT_CHECK_INTERVAL_S = 5.0
ADMISSION_INTERVAL_S = 0.1
"""Also between batches. Handshakes can use up the descriptors and the CPU without completing one request."""
MAX_PREALLOCATED_DESCRIPTOR_COUNT = 16_384
PORT_RETRY_COUNT = 10
PORT_RETRY_DELAY_S = 0.1
BATCH_LEAD_S = 0.003
"""How long before a round a replica's worker handles the batch."""
READ_DURATION_S = 0.004
"""How long before that its bodies are read."""
IDLE_GAP_S = 0.0001
"""A longer gap between two callbacks shows that none was queued."""

RequestHandler = Callable[[HTTPProtocol, Scope, bytes | None], None]
"""Runs on the event loop, and must write one response, now or later. The body is None, and has not been read, if it
exceeds `MAX_REQUEST_BYTES` or has no declared length."""


class Listener(msgspec.Struct, frozen=True):
    address: str
    port: int
    certificate_path: str
    key_path: str
    handshake_timeout_s: float = GRANIAN_HANDSHAKE_TIMEOUT_S
    batch_lead_s: float = BATCH_LEAD_S

    @property
    def needs_relay(self) -> bool:
        return self.handshake_timeout_s != GRANIAN_HANDSHAKE_TIMEOUT_S

    @property
    def descriptors_per_connection(self) -> int:
        return tls_relay.DESCRIPTORS_PER_CONNECTION if self.needs_relay else 1

    def create_tls_context(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.minimum_version, context.num_tickets = ssl.TLSVersion.TLSv1_3, 0  # Stores resume no session.
        context.load_cert_chain(self.certificate_path, self.key_path)
        return context


def check_listener(listener: Listener) -> None:
    """Load the certificate, and bind the port without SO_REUSEPORT, which would let two replicas share it silently."""
    try:
        listener.create_tls_context()
    except OSError as error:
        raise ConfigurationError(f"cannot load {listener.certificate_path} and {listener.key_path}: {error}") from error
    family = socket.AF_INET6 if ":" in listener.address else socket.AF_INET
    try:
        socket.create_server((listener.address, listener.port), family=family).close()
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {listener.address} port {listener.port}: {error}") from error


async def wait_for_listener(listener: Listener) -> None:
    """The workers of a core that was just killed hold the port until they have exited."""
    for _ in range(PORT_RETRY_COUNT):
        with contextlib.suppress(ConfigurationError):
            return check_listener(listener)
        await asyncio.sleep(PORT_RETRY_DELAY_S)
    check_listener(listener)


def _preallocate_descriptors(file_limit: int) -> None:
    # With threads running, each growth of the descriptor table stalls the process for an RCU grace period.
    os.close(os.dup2(sys.stderr.fileno(), min(file_limit, MAX_PREALLOCATED_DESCRIPTOR_COUNT) - 1))


def get_body_length(scope: Scope) -> int | None:
    """Return the declared length, whose syntax the HTTP parser has checked, or None for a chunked body."""
    headers = scope.headers
    # `int` refuses more than 4,300 digits, even if they are leading zeros.
    return None if "transfer-encoding" in headers else int(headers.get("content-length", "").lstrip("0") or 0)


def get_next_batch_s(lead_s: float) -> float:
    """Return the monotonic time at which a worker handles its next batch."""
    return get_next_interval_start_s(ROUND_INTERVAL_S, lead_s)


def choose_gateway_lead_s() -> float:
    """Simultaneous batches of all gateways would queue in the replicas' workers, and just miss the round together."""
    return random.uniform(0, ROUND_INTERVAL_S)


class _Read(msgspec.Struct, gc=False):
    start_s: float
    length: int
    abort: Callable[[], None] | None = None


class _Batcher:
    """`start_request` and what it calls run on granian's callback thread, and the rest on the event loop."""

    def __init__(self, handle_request: RequestHandler, admission: AdmissionControl, lead_s: float) -> None:
        self._handle_request = handle_request
        self._lead_s = lead_s
        self._admission = admission
        self._loop = asyncio.get_running_loop()
        self._requests: collections.deque[tuple[HTTPProtocol, Scope, bytes | None]] = collections.deque()
        self._is_batch_scheduled = False
        self._last_callback_s = self._next_admission_s = 0.0
        self._lag_meter = LagMeter()
        self._reads: dict[HTTPProtocol, _Read] = {}
        """The bodies that are being read. The thread that removes one owns its request."""

    def start_request(self, protocol: HTTPProtocol, scope: Scope) -> None:
        self._wait_for_batch()
        length = get_body_length(scope)
        if length is None or length > MAX_REQUEST_BYTES:
            self._add_request(protocol, scope, None)
            return

        def finish_read(body: bytes) -> None:
            if read := self._reads.pop(protocol, None):
                self._lag_meter.record_end(time.monotonic() - read.start_s)
                self._add_request(protocol, scope, body)

        read = self._reads[protocol] = _Read(self._last_callback_s, length)
        self._lag_meter.record_start(read.start_s)
        read.abort = protocol.read(finish_read, functools.partial(self._abandon_read, protocol))

    async def enforce_limits(self) -> None:
        await asyncio.gather(self._abandon_late_reads(), self._control_admission())

    async def _abandon_late_reads(self) -> None:
        while True:
            await asyncio.sleep(BODY_TIMEOUT_CHECK_INTERVAL_S)
            for protocol, read in self._reads.copy().items():
                if read.start_s + BODY_TIMEOUT_S + read.length / MIN_BYTES_PER_S < time.monotonic():
                    self._abandon_read(protocol)

    async def _control_admission(self) -> None:
        while True:
            await asyncio.sleep(ADMISSION_INTERVAL_S)
            if not self._is_batch_scheduled:
                self._admission.update_limits()
            self._admission.descriptors.resolve_exhaustion(time.monotonic())

    def _wait_for_batch(self) -> None:
        """Between batches, sleep until the next one, unless there is a backlog. Later requests then wake no thread."""
        if self._is_batch_scheduled and time.monotonic() > self._last_callback_s + IDLE_GAP_S:
            delay_s = -(time.time() + self._lead_s) % ROUND_INTERVAL_S - READ_DURATION_S
            if delay_s > 0:
                time.sleep(delay_s)
        self._last_callback_s = time.monotonic()

    def _abandon_read(self, protocol: HTTPProtocol) -> None:
        if read := self._reads.pop(protocol, None):
            if read.abort:
                read.abort()
            protocol.write(408, [("connection", "close")])

    def _add_request(self, protocol: HTTPProtocol, scope: Scope, body: bytes | None) -> None:
        self._requests.append((protocol, scope, body))
        self._last_callback_s = time.monotonic()
        if not self._is_batch_scheduled:
            self._is_batch_scheduled = True
            self._loop.call_soon_threadsafe(self._handle_batch)

    def _handle_batch(self) -> None:
        if not (self._requests or self._admission.is_limiting or self._lag_meter.has_new_read(time.monotonic())):
            self._is_batch_scheduled = False
            if not self._requests:  # A request that arrived just before the flag was cleared scheduled nothing.
                return
            self._is_batch_scheduled = True
        self._loop.call_later(get_next_batch_s(self._lead_s) - time.monotonic(), self._handle_batch)
        self._update_admission(time.monotonic())
        for _ in range(len(self._requests)):
            self._handle_request(*self._requests.popleft())

    def _update_admission(self, now_s: float) -> None:
        """An update takes as long as 30 requests, so it precedes every batch only near a limit."""
        admission, lag_s = self._admission, self._lag_meter.take_lag_s(now_s)
        admission.descriptors.check_usage()
        is_near_limit = admission.is_limiting or admission.descriptors.is_low or lag_s > MIN_TLS_LAG_S
        if is_near_limit or now_s >= self._next_admission_s:
            self._next_admission_s = now_s + ADMISSION_INTERVAL_S
            admission.update_limits(lag_s)


async def serve_https(handle_request: RequestHandler, listener: Listener, core_load: CoreLoad) -> None:
    """Serve until the process exits. No connection is accepted while the core is overloaded."""
    file_limit = raise_file_limit()
    _preallocate_descriptors(file_limit)
    if sys.platform == "linux":  # A woken thread then does not preempt the one that feeds it, so work is batched.
        with ignore_refusal("set the scheduling policy"):
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    reduce_garbage_collection()
    socket_holder = _granian.ListenerSpec(listener.address, listener.port, BACKLOG).build()
    listening_socket = socket.socket(fileno=os.dup(socket_holder.get_fd()))
    admission = AdmissionControl(listening_socket, core_load, listener.descriptors_per_connection)
    batcher = _Batcher(handle_request, admission, listener.batch_lead_s)
    if listener.needs_relay:
        http_address = f"\0fedbandit-{secrets.token_hex(16)}"  # An abstract address leaves no file after SIGKILL.
        _start_granian(_granian.UnixListenerSpec(http_address, file_limit, None).build(), batcher)
        context, timeout_s = listener.create_tls_context(), listener.handshake_timeout_s
        async with await tls_relay.start_relay(listening_socket.dup(), context, http_address, timeout_s):
            await batcher.enforce_limits()
    else:
        _start_granian(socket_holder, batcher, listener.certificate_path, listener.key_path)
        await batcher.enforce_limits()


def _start_granian(
    socket_holder: _granian.SocketHolder,
    batcher: _Batcher,
    certificate_path: str | None = None,
    key_path: str | None = None,
) -> None:
    file_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    # granian's public servers create a task for each request. These are the arguments that they pass to a worker in
    # granian/server/mp.py, whose version pyproject.toml pins.
    create_worker: Any = _granian.RSGIWorker  # Its type stub is out of date.
    worker = create_worker(
        1,  # worker_id
        (None, socket_holder),
        None,  # ipc
        1,  # runtime_threads
        1,  # runtime_blocking_threads
        1,  # py_threads
        0,  # py_threads_idle_timeout
        False,  # py_loopback_thread
        (file_limit, 1_000, 503),  # backpressure: never reached, because the handler sheds load with typed refusals
        "1",  # http_mode
        HTTP1Settings(header_read_timeout=HEADER_TIMEOUT_MS, max_buffer_size=MAX_HEADER_BYTES),
        None,  # http2_settings
        False,  # websockets
        None,  # static_path
        *(certificate_path is not None, certificate_path, key_path, None, "tls1.3", CIPHER_SUITES, None, [], False),
        (None, None),  # metrics
    )
    application = _granian.App(batcher.start_request, batcher.start_request)
    serve = worker.serve_str_uds if socket_holder.is_uds() else worker.serve_str
    serve(application, asyncio.get_running_loop(), _granian.WorkerSignal())
