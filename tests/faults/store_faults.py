"""Faults of stores and of their links."""

import contextlib
import functools
import shutil
import socket
import ssl
import time
from urllib.parse import urlsplit

from fedbandit.protocol.clock import HOUR_S
from fedbandit.protocol.messages import UPLOAD_PATH
from tests.faults import events
from tests.faults.controls import CrashStep, LinkFault
from tests.faults.fault import Fault, Requirement, define_fault, enter_all
from tests.faults.operator_faults import change_catalogue, recall_within_large_change
from tests.faults.syscalls import DATABASE_WRITE_CALLS, inject_into_syscalls

STORE_FAULTS: list[Fault] = []
TARGET_COUNT = 3
STORE_CLASS_COUNT = 4
"""A store's class is its index modulo this. Some checks need an intact disk or clock, so some classes keep theirs."""
CLOCK_FAULT_CLASSES = (0, 2)
COPY_FAULT_CLASSES = (0, 1)
CLOCK_JUMPS_S = (-3e8, -86_400, -3_600, 3_600, 86_400, 3e8)
STALLED_CONNECTION_COUNT = 100
OFFLINE_S = 6.0
"""Long enough for a store that backs off to send two requests after its first second offline."""
LONG_OUTAGE_S = 2 * HOUR_S
"""In campaign time."""
LIMITED_RATES_KBIT_S = (32, 64, 256)
LIMITED_RATE_DURATION_S = 20.0

define_store_fault = functools.partial(define_fault, STORE_FAULTS)
define_state_loss = define_store_fault(Requirement.STATE_LOSS, exclusion_group="store state")


def _choose_stores(system, random_source, classes=range(STORE_CLASS_COUNT)):
    stores = [store for store in system.fleet.stores if store.index % STORE_CLASS_COUNT in classes]
    return random_source.sample(stores, min(TARGET_COUNT, len(stores)))


def _name_stores(stores) -> str:
    return ", ".join(store.store_id for store in stores)


@contextlib.contextmanager
def _enable_link_fault(system, link_fault: LinkFault, indices):
    system.fleet.controls["link_faults"][indices] |= link_fault.value
    yield
    system.fleet.controls["link_faults"][indices] &= ~link_fault.value


def _define_link_fault(link_fault: LinkFault) -> None:
    def inject(system, random_source):
        store_count = len(system.fleet.stores)
        indices = random_source.sample(range(store_count), (store_count + 1) // 2)
        with _enable_link_fault(system, link_fault, indices):
            yield f"on {len(indices)} links"

    inject.__name__ = f"link_{link_fault.name.lower()}"
    define_store_fault()(inject)


def _define_crash(step: CrashStep) -> None:
    def inject(system, random_source):
        stores = _choose_stores(system, random_source)
        crash_steps, indices = system.fleet.controls["crash_step"], [store.index for store in stores]
        crash_steps[indices] = step
        yield _name_stores(stores)  # A store that cannot reach the step now crashes when it next does.

    inject.__name__ = f"kill_store_{step.name.lower()}"
    define_store_fault()(inject)


for _link_fault in LinkFault:
    _define_link_fault(_link_fault)
for _step in list(CrashStep)[1:]:
    _define_crash(_step)


@define_store_fault()
def stall_connections(system, random_source):
    """Hold connections open that stop before the handshake, within the headers or within the body."""
    config = system.fleet.stores[-1].assignment.config  # Requests are limited per token, and the probes use the first.
    context = ssl.create_default_context(cadata=config.ca_certificate)
    request = f"POST {UPLOAD_PATH} HTTP/1.1\r\nHost: replica\r\nAuthorization: Bearer {config.token}\r\n"
    request += "Content-Length: 1000\r\n\r\nxx"
    with contextlib.ExitStack() as connections:
        for address in map(urlsplit, config.replica_urls):
            with contextlib.suppress(OSError):
                for index in range(STALLED_CONNECTION_COUNT):
                    connection = connections.enter_context(
                        socket.create_connection((address.hostname, address.port), 1)
                    )
                    if index % 3:
                        secure_connection = context.wrap_socket(connection, server_hostname=address.hostname)
                        connections.enter_context(secure_connection).sendall(
                            request[: 30 if index % 2 else None].encode()
                        )
        yield f"{STALLED_CONNECTION_COUNT} to each replica"


@define_store_fault()
def kill_store(system, random_source):
    stores = _choose_stores(system, random_source)
    with enter_all(map(system.fleet.stop_store, stores)):
        yield _name_stores(stores)


@define_store_fault()
def kill_offline_store(system, random_source):
    """Restart stores some time into an outage, during which no reply has caused a write."""
    stores = _choose_stores(system, random_source)
    with _enable_link_fault(system, LinkFault.DOWN, [store.index for store in stores]):
        time.sleep(OFFLINE_S)
        with enter_all(map(system.fleet.stop_store, stores)):
            pass
        yield _name_stores(stores)


@define_store_fault(Requirement.LONG_RUN, exclusion_group="large recall")
def cut_links_for_hours(system, random_source):
    """The operator changes offers during the outage, and one store restarts in it."""
    stores = _choose_stores(system, random_source)
    step_s = stores[0].assignment.load.clock.to_real_s(LONG_OUTAGE_S) / 2
    with _enable_link_fault(system, LinkFault.DOWN, [store.index for store in stores]):
        for change_offers in (change_catalogue, recall_within_large_change):
            with contextlib.contextmanager(change_offers)(system, random_source), system.fleet.stop_store(stores[0]):
                pass
            time.sleep(step_s)
        yield _name_stores(stores)


@define_store_fault(Requirement.LONG_RUN, Requirement.NAMESPACES, exclusion_group="large recall")
def limit_bandwidth(system, random_source):
    """After an outage in which a large change recalled an offer, every server sends to the stores at a low rate."""
    rate_kbit_s = random_source.choice(LIMITED_RATES_KBIT_S)
    with contextlib.ExitStack() as limits:
        with _enable_link_fault(system, LinkFault.DOWN, [store.index for store in system.fleet.stores]):
            limits.enter_context(contextlib.contextmanager(recall_within_large_change)(system, random_source))
            for cluster in filter(None, (system.cluster, system.gateways)):
                for server in cluster.replicas:
                    limits.enter_context(cluster.network.limit_rate_to_stores(server.index, rate_kbit_s))
        time.sleep(LIMITED_RATE_DURATION_S)
        yield f"to {rate_kbit_s} kbit/s"


def _replace_state(system, store, source_directory) -> None:
    with system.fleet.stop_store(store):
        system.fleet.replace_state(store, source_directory, system.writer)


@define_state_loss
def restore_store(system, random_source):
    """Restore the backup that was made when this fault began, or the store's first one."""
    stores = _choose_stores(system, random_source, COPY_FAULT_CLASSES)
    for store in stores:
        store.backup_directories.append(system.fleet.copy_state(store))
    yield _name_stores(stores)
    for store in stores:
        _replace_state(system, store, store.backup_directories[random_source.choice([0, -1, -1])])
        if len(store.backup_directories) > 1:
            shutil.rmtree(store.backup_directories.pop())


@define_state_loss
def wipe_store(system, random_source):
    stores = _choose_stores(system, random_source, COPY_FAULT_CLASSES)
    for store in stores:
        _replace_state(system, store, None)
    yield _name_stores(stores)


@define_state_loss
def start_store_without_coordinator(system, random_source):
    """Restart stores while their link is down, one of them with no state at all."""
    stores = _choose_stores(system, random_source, COPY_FAULT_CLASSES)
    with _enable_link_fault(system, LinkFault.DOWN, [store.index for store in stores]):
        _replace_state(system, stores[0], None)
        for store in stores[1:]:
            with system.fleet.stop_store(store):
                pass
        yield _name_stores(stores)


@define_state_loss
def clone_store(system, random_source):
    stores = _choose_stores(system, random_source, COPY_FAULT_CLASSES)
    with contextlib.ExitStack() as stack:
        for store in stores:
            stack.enter_context(system.fleet.run_clone(store, system.writer))
        yield _name_stores(stores)


@define_store_fault(Requirement.STRACE)
def fill_store_disk(system, random_source):
    stores = _choose_stores(system, random_source)
    for store in stores:
        system.writer.write(events.StoreDiskFailed(time.time(), store.store_id))
    with inject_into_syscalls([store.process.pid for store in stores], DATABASE_WRITE_CALLS, "error=ENOSPC"):
        yield _name_stores(stores)


@define_store_fault(exclusion_group="store clock")
def jump_store_clock(system, random_source):
    stores, offset_s = _choose_stores(system, random_source, CLOCK_FAULT_CLASSES), random_source.choice(CLOCK_JUMPS_S)
    for store in stores:
        system.writer.write(events.StoreClockJumped(time.time(), store.store_id))
    offsets_s, indices = system.fleet.controls["clock_offset_s"], [store.index for store in stores]
    offsets_s[indices] = offset_s
    yield f"{_name_stores(stores)} by {offset_s:+.0f} s"
    offsets_s[indices] = 0
