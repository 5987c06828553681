"""P1 for what the estimator reads. A view's checksum is computed separately, and does not show an error in the rows."""

from collections import Counter
from collections.abc import Iterator

from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.evidence import view_rows
from fedbandit.coordinator.state.genesis import decode_state
from tests.faults import events
from tests.faults.history import History

VALUE_COLUMNS = ["decision_count", "noised_count", "noised_sum"]


def check_evidence_rows(history: History) -> Iterator[str]:
    """The estimator's rows sum to the totals, none is repeated, and each unmasked one is what its store sent."""
    sent_rows = Counter(  # Two copies of a store can use one sequence number, and draw the same noise for an offer.
        (sealed.increment.store_id, sealed.increment.sequence, offer_id, *values)
        for sealed in history.increments.values()
        for offer_id, _, *values in sealed.increment.list_rows()
    )
    restored_epochs = {event.epoch for event in history.get_events(events.BackupRestored)}
    for event in history.get_events(events.StateRead):
        state = decode_state(event.snapshot)
        for name in state.segments:
            prefix = f"segment {name} at {state.version}"
            if name not in history.masked_segments:
                for row, count in Counter(list_evidence_rows(state, name)).items():
                    if count > sent_rows[row]:
                        yield f"{prefix} has the row {row} {count} times, expected {sent_rows[row]}"
            # The aggregator's checkpoint restores only the totals of the batches that it has deleted.
            may_lack_rows = name in history.masked_segments and state.version.epoch in restored_epochs
            yield from (f"{prefix}: {error}" for error in compare_rows_to_totals(state, name, may_lack_rows))


def list_evidence_rows(state: CoordinatorState, segment_name: str) -> list[tuple]:
    """Return (store ID or None, sequence, offer ID, *`VALUE_COLUMNS`) for each row."""
    rows, offer_ids = view_rows(bytes(state.evidence)), list(state.offer_numbers)
    store_ids = {account.index: account.store_id for account in state.accounts.values()}
    rows = rows[rows["segment_index"] == state.segments[segment_name].index]
    return [
        (store_ids.get(index), sequence, offer_ids[number], *values)
        for index, sequence, number, *values in rows[
            ["store_index", "sequence", "offer_number", *VALUE_COLUMNS]
        ].tolist()
    ]


def compare_rows_to_totals(state: CoordinatorState, segment_name: str, may_lack_rows: bool = False) -> Iterator[str]:
    totals = {offer_id: list(row[2:]) for offer_id, row in state.get_totals(segment_name).items()}
    sums = {offer_id: [0, 0, 0] for offer_id in totals}
    for _, _, offer_id, *values in list_evidence_rows(state, segment_name):
        sums[offer_id] = [total + value for total, value in zip(sums.get(offer_id, [0, 0, 0]), values, strict=True)]
    for offer_id, actual in sums.items():
        expected = totals.get(offer_id, [0, 0, 0])
        if actual != expected and not ((may_lack_rows or state.eviction_count) and actual[0] < expected[0]):
            yield f"the rows of {offer_id} sum to {actual}, and its totals are {expected}"
