"""What the audit trail costs the core: per change, and when it is full.

python -m benchmarks.audit_trail
"""

import statistics
import time
import tracemalloc
from collections.abc import Callable

import msgspec

from fedbandit.coordinator.audit import trail
from fedbandit.coordinator.audit.differences import Origin
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.operator_commands import apply_change, apply_operator_command
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.settings_file import encode_update
from fedbandit.coordinator.state.commands import ApplyChange
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.genesis import create_state
from fedbandit.coordinator.state.snapshots import capture_state
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.limits import MAX_STORES_PER_CHANGE
from fedbandit.server.http import hash_token

REPEAT_COUNT = 5
STORE_IDS = tuple(f"store-{index:06}" for index in range(MAX_STORES_PER_CHANGE))


def build_state(store_ids: tuple[str, ...] = ()) -> CoordinatorState:
    enrolments = [changes.Enrolment(each, "city", hash_token(each), 10**9) for each in store_ids]
    catalogue = Catalogue((Offer("tea"),))
    return create_state(
        time_s=1e9, admin_token_hash=b"", upload_interval_s=600, catalogue=catalogue, enrolments=enrolments
    )


def build_flyer(offer_count: int, week: int) -> changes.UpsertOffers:
    offers = (
        Offer(f"week-{week}-{index}", name=f"Offer {index} of week {week}", value=1.5) for index in range(offer_count)
    )
    return changes.UpsertOffers(tuple(offers), retires_others=True)


def measure_cpu_ms(function: Callable[..., object], *arguments: object) -> float:
    start_s = time.process_time()
    function(*arguments)
    return 1000 * (time.process_time() - start_s)


def format_times(times_ms: list[float]) -> str:
    return f"{statistics.median(times_ms):.1f} ({max(times_ms):.1f}) ms"


def compare_change(title: str, state: CoordinatorState, build_change: Callable[[int], changes.Change]) -> None:
    """Apply changes alternately without and with an entry."""
    times_ms: tuple[list[float], list[float]] = ([], [])
    for index in range(2 * REPEAT_COUNT):
        position = changes.ChangePosition(state.version.epoch, state.change_count + 1)
        origin = Origin(position, "0" * 32, "editor", "cli") if index % 2 else None
        times_ms[index % 2].append(measure_cpu_ms(apply_change, state, build_change(index), True, origin))
    size = len(encode_message(state.audit_trail[-1]))
    print(f"{title}: {format_times(times_ms[0])} without, {format_times(times_ms[1])} with an entry of {size:,} bytes")


def fill_trail(state: CoordinatorState) -> None:
    """Every entry has a full head, and the overflow is at its limit."""
    for index in range(trail.MAX_ENTRY_COUNT + 100):
        offer_count = 3 if index < trail.MAX_ENTRY_COUNT else 2_000
        offers = (Offer(f"offer-{each}", name=f"{index:040}") for each in range(offer_count))
        apply_operator_command(state, ApplyChange(f"{index:032}", b"", changes.UpsertOffers(tuple(offers))))


def main() -> None:
    print(f"CPU time, as the median (worst) of {REPEAT_COUNT}")
    compare_change(
        "budgets of 25,000 stores", build_state(STORE_IDS), lambda i: changes.SetBudgets(STORE_IDS, 10**8 + i)
    )
    for offer_count in (600, 2_000, 10_000):
        compare_change(f"{offer_count:,} offers replaced", build_state(), lambda i, n=offer_count: build_flyer(n, i))
    fill_trail(state := build_state())
    previous = capture_settings(state)
    apply_change(state, changes.UpsertOffers((Offer("tea"),), retires_others=True))
    compare_change("one price, full trail", state, lambda index: changes.UpdateOffers(("tea",), value=index + 2))
    settings = capture_settings(state)
    steps = {
        "snapshot": lambda: list(capture_state(state)),
        "settings.backup": lambda: encode_update(settings, previous, ""),
    }
    for title, function in steps.items():
        print(f"{title}, full trail: {format_times([measure_cpu_ms(function) for _ in range(REPEAT_COUNT)])}")
    compare_change("2,000 offers replaced, full trail", state, lambda index: build_flyer(2_000, index))
    encoded = encode_message(state.audit_trail)
    tracemalloc.start()
    decoded = msgspec.msgpack.decode(encoded, type=trail.AuditTrail)
    memory_bytes = tracemalloc.get_traced_memory()[0]
    print(f"{len(decoded):,} entries: {len(encoded) / 1e6:.0f} MB stored, {memory_bytes / 1e6:.0f} MB of memory")


if __name__ == "__main__":
    main()
