"""Records what was served when, and applies the retention. Pure functions that every replica runs.

Invariant: `extend_results` runs before each change of the catalogue or of the stores, so a change affects no earlier
time. A recorded run can only grow at its end.
"""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec.structs import replace

from fedbandit.coordinator.results.records import Period, Results, ResultsUpdate, Run
from fedbandit.coordinator.results.runs import (
    TABLE_FORMAT_VERSION,
    decode_runs,
    encode_runs,
    join_runs,
    read_format_version,
)
from fedbandit.protocol.catalogue import Catalogue, Offer, ServedShares

DAY_MS = 86_400_000
LATE_EVIDENCE_MS = 60 * DAY_MS
"""How long after its longest outcome window a period still accepts evidence."""
BACKLOG_GRACE_MS = 30 * DAY_MS
"""How much longer it does while the estimator is behind, and may not have read all of that evidence."""
RATE_DAY_COUNT = 371
"""Offers' rates are kept for 53 weeks. Only recorded days count, so that a wrong clock expires nothing."""
MAX_PERIOD_COUNT = 2_000
"""Gains are kept for so many recorded days, about five years. Before log format 6, for so many periods."""
MAX_PERIODS_PER_DAY = 4
"""The mean for which that holds. A new campaign or another set of segments begins a period within a day."""
MAX_PART_BYTES = 64 * 2**20
"""Separately for the rates by segment, and for the bases and chain-wide rates. Before log format 6, with the runs."""
MAX_RUN_BYTES = 128 * 2**20
"""Of all periods. Beyond it, the oldest become final early, and keep their rates."""
MAX_COPY_BYTES = 16 * 2**20
"""Of the periods in a copy of the settings."""
MAX_SPLIT_DAY_COUNT = 14
"""The older part of a longer gap, as after a jump of logged time, becomes a single period."""
GAP_GRACE_MS = 14 * DAY_MS
"""After a longer gap, no period becomes final for this long, so that stores can upload and a clock can be corrected."""


def extend_results(
    results: Results,
    catalogue: Catalogue,
    store_counts: Mapping[str, int],
    time_ms: int,
    served_shares: Mapping[str, ServedShares],
    format_version: int,
) -> Results:
    """Record that `catalogue` and `store_counts` have held from `results.until_ms` to `time_ms`."""
    if results.until_ms is None or time_ms <= results.until_ms:
        return results
    periods, span_s = list(results.periods), (catalogue.campaign_start_s, catalogue.campaign_end_s)
    all_runs = list_runs(catalogue, results.until_ms, time_ms, served_shares)
    for start_ms, end_ms in _split_into_days(results.until_ms, time_ms):
        runs = _clip_runs(all_runs, start_ms, end_ms)
        if store_counts and (period := create_period(runs, span_s, store_counts, format_version)):
            _append_period(periods, period)
        elif periods and _is_same_campaign(periods[-1], span_s, start_ms) and periods[-1].campaign_span_s != span_s:
            periods[-1] = replace(periods[-1], campaign_span_s=span_s)
    gap_ms = results.gap_ms
    if time_ms - results.until_ms > gap_ms[1] - gap_ms[0] or gap_ms[1] + GAP_GRACE_MS <= time_ms:
        gap_ms = results.until_ms, time_ms
    return replace(results, until_ms=time_ms, periods=tuple(periods), gap_ms=gap_ms)


def list_runs(
    catalogue: Catalogue, start_ms: int, end_ms: int, served_shares: Mapping[str, ServedShares] | None = None
) -> list[Run]:
    offers, shares = catalogue.limit_to_campaign().offers, served_shares or {}
    runs = (create_run(offer, catalogue.campaign_start_s, shares.get(offer.offer_id)) for offer in offers)
    return _clip_runs(runs, start_ms, end_ms)


def create_run(offer: Offer, campaign_start_s: float, served_shares: ServedShares | None = None) -> Run:
    """Return the offer's whole schedule as a run."""
    terms = offer.offer_id, offer.name, offer.value, offer.segments, offer.outcome_window_s, offer.prior_rate
    end_ms = 2**62 if offer.end_s is None else math.ceil(1000 * offer.end_s)
    launch_s, start_ms = max(offer.start_s, campaign_start_s), math.ceil(1000 * offer.start_s)
    return Run(*terms, launch_s, offer.is_paused, start_ms, end_ms, served_shares, offer.category, offer.brand)


def create_period(
    runs: Sequence[Run],
    campaign_span_s: tuple[float, float | None],
    store_counts: Mapping[str, int],
    format_version: int,
) -> Period | None:
    """Return None if every run is paused."""
    if not (served := [run for run in runs if not run.is_paused]):
        return None
    start_ms, end_ms = min(run.start_ms for run in served), max(run.end_ms for run in served)
    final_ms = end_ms + math.ceil(1000 * max(run.outcome_window_s for run in served)) + LATE_EVIDENCE_MS
    encoded_runs = encode_runs(_clip_runs(runs, start_ms, end_ms), store_counts, format_version)
    return Period(start_ms, end_ms, 1, campaign_span_s, dict(store_counts), encoded_runs, final_ms)


def list_served_ends(period: Period) -> dict[str, int]:
    """Return each offer's last served time or 0, in the order of the offers' first runs."""
    ends_ms: dict[str, int] = {}
    for run in decode_runs(period.runs):
        ends_ms[run.offer_id] = max(ends_ms.get(run.offer_id, 0), 0 if run.is_paused else run.end_ms)
    return ends_ms


def apply_update(results: Results, update: ResultsUpdate, time_ms: int, format_version: int) -> Results:
    """`results` extends to `time_ms`. A final period ignores its update."""
    if update.latest is not None:
        results = replace(results, latest=update.latest, estimated_offer_ids=update.estimated_offer_ids)
    periods, updates = list(results.periods), {each.start_ms: each for each in update.periods}
    is_in_grace = results.gap_ms[1] - results.gap_ms[0] > GAP_GRACE_MS
    for index, period in enumerate(periods):
        if period.runs and (change := updates.get(period.start_ms)):
            if change.estimates or len(change.basis) == len(period.basis):  # A copy can have replaced the period.
                periods[index] = replace(period, basis=change.basis, estimates=change.estimates or period.estimates)
        elif period.runs and not is_in_grace and period.final_ms + update.has_backlog * BACKLOG_GRACE_MS <= time_ms:
            periods[index] = replace(period, runs=b"")
    return replace(
        results,
        periods=_apply_retention(periods, format_version, update.has_backlog),
        exclusions=update.exclusions,
        has_backlog=update.has_backlog,
    )


def rewind_results(results: Results, time_ms: int, step_ms: int = 0) -> Results:
    """Call it after logged time has stepped back by `step_ms` to `time_ms`. Nothing keeps a later date.

    If `time_ms` lies in the gap, that was the clock's jump, and the runs after it move back by `step_ms`.
    """
    if results.until_ms is None or results.until_ms <= time_ms:
        return results
    gap_start_ms, gap_end_ms = results.gap_ms
    kept_ms = max(gap_start_ms, gap_end_ms - step_ms) if gap_start_ms <= time_ms < gap_end_ms else time_ms
    kept_ms, until_ms = min(kept_ms, time_ms), time_ms
    periods = [each for each in results.periods if each.end_ms <= kept_ms]
    later = results.periods[len(periods) :]
    for period in later:
        if not period.runs:
            until_ms = min(until_ms, period.start_ms)
        elif part := _extract_part(period, 0, kept_ms):  # Evicted rows could not restore its rates.
            _append_period(periods, replace(part, estimates=period.estimates, basis=period.basis))
    for period in later:
        if (first_ms := max(kept_ms, period.start_ms - step_ms)) < until_ms:
            for start_ms, end_ms in _split_into_days(first_ms, min(until_ms, period.end_ms - step_ms)):
                if part := _extract_part(period, start_ms, end_ms, step_ms):
                    _append_period(periods, part)
    return replace(
        results,
        until_ms=until_ms,
        periods=tuple(periods),
        inherited_ms=min(results.inherited_ms, until_ms - 1),  # A copy from the time of the step has priority.
        gap_ms=(min(gap_start_ms, kept_ms), min(gap_end_ms, kept_ms)),
    )


def copy_recent_results(results: Results) -> Results:
    """Return the newest periods, which a backup is most likely to lack."""
    index, byte_count = len(results.periods), 0
    while index and byte_count < MAX_COPY_BYTES:
        index -= 1
        byte_count += sum(_measure_parts(results.periods[index]))
    return Results(results.until_ms, results.periods[index:])


def merge_results(results: Results, copy: Results) -> Results:
    """Adopt the periods of a copy from an earlier epoch, if it is the most recent one so far.

    It replaces what this epoch has recorded, from an older catalogue, about the time before the restore.
    """
    if copy.until_ms is None or copy.until_ms <= results.inherited_ms:
        return results
    first_ms = copy.periods[0].start_ms if copy.periods else results.inherited_ms
    periods = [*(each for each in results.periods if each.end_ms <= first_ms), *copy.periods]
    for period in results.periods:
        if period.start_ms >= copy.until_ms:
            periods.append(replace(period, campaign_number=_find_campaign_number(periods, period)))
        elif period.end_ms > copy.until_ms and (part := _extract_part(period, copy.until_ms, period.end_ms)):
            _append_period(periods, part)
    until_ms = max(results.until_ms or 0, copy.until_ms)
    return replace(results, until_ms=until_ms, periods=tuple(periods), inherited_ms=copy.until_ms)


def _split_into_days(start_ms: int, end_ms: int) -> Iterator[tuple[int, int]]:
    first_day = max(start_ms // DAY_MS + 1, end_ms // DAY_MS - MAX_SPLIT_DAY_COUNT)
    midnights_ms = range(first_day * DAY_MS, end_ms, DAY_MS)
    return zip([start_ms, *midnights_ms], [*midnights_ms, end_ms], strict=True)


def _clip_runs(runs: Iterable[Run], start_ms: int, end_ms: int) -> list[Run]:
    """It runs twice for each offer and day within a change, so it avoids calls."""
    clipped = []
    for run in runs:
        first_ms = run.start_ms if run.start_ms > start_ms else start_ms
        if first_ms < (last_ms := run.end_ms if run.end_ms < end_ms else end_ms):
            is_whole = first_ms == run.start_ms and last_ms == run.end_ms
            clipped.append(run if is_whole else replace(run, start_ms=first_ms, end_ms=last_ms))
    return clipped


def _find_campaign_number(periods: Sequence[Period], period: Period) -> int:
    if not periods:
        return 1
    return periods[-1].campaign_number + (not _is_same_campaign(periods[-1], period.campaign_span_s, period.start_ms))


def _is_same_campaign(last: Period, span_s: tuple[float, float | None], time_ms: int) -> bool:
    """Another start begins the next campaign, and so does another end once the previous one has passed."""
    (last_start_s, last_end_s), (start_s, end_s) = last.campaign_span_s, span_s
    has_ended = last_end_s is not None and 1000 * last_end_s <= time_ms
    return start_s == last_start_s and (end_s == last_end_s or not has_ended)


def _append_period(periods: list[Period], period: Period) -> None:
    """Join `period` to the last one if they can be one."""
    period = replace(period, campaign_number=_find_campaign_number(periods, period))
    last = periods[-1] if periods and _get_join_key(periods[-1]) == _get_join_key(period) else None
    if last is None or not last.runs or (runs := join_runs(last.runs, period.runs)) is None:
        periods.append(period)
        return
    periods[-1] = replace(
        last,
        end_ms=period.end_ms,
        campaign_span_s=period.campaign_span_s,
        store_counts=period.store_counts,
        runs=runs,
        final_ms=max(last.final_ms, period.final_ms),
    )


def _extract_part(period: Period, start_ms: int, end_ms: int, step_ms: int = 0) -> Period | None:
    """Return what lies between the two times after `period` has moved back by `step_ms`, without estimates."""
    if not period.runs:
        return None
    runs = (
        replace(run, start_ms=run.start_ms - step_ms, end_ms=run.end_ms - step_ms) for run in decode_runs(period.runs)
    )
    clipped_runs = _clip_runs(runs, start_ms, end_ms)
    return create_period(clipped_runs, period.campaign_span_s, period.store_counts, read_format_version(period.runs))


def _get_join_key(period: Period) -> object:
    return period.start_ms // DAY_MS, period.campaign_number, list(period.store_counts)


def _measure_parts(period: Period) -> tuple[int, int, int]:
    """Return the bytes of the rates by segment, of the basis with the chain-wide rates, and of the runs."""
    offers, segment_rates = (
        (period.estimates.offers, period.estimates.segment_rates) if period.estimates else (b"", b"")
    )
    return len(segment_rates), len(period.basis) + len(offers), len(period.runs)


def _apply_retention(periods: Sequence[Period], format_version: int, has_backlog: bool) -> tuple[Period, ...]:
    """Only newer rates evict rates. A period that loses a part becomes final."""
    has_run_limit = format_version >= TABLE_FORMAT_VERSION
    kept, days, segment_bytes, offer_bytes, run_bytes = [], set(), 0, 0, 0
    for period in reversed(periods[-MAX_PERIOD_COUNT * (MAX_PERIODS_PER_DAY if has_run_limit else 1) :]):
        days.add(period.start_ms // DAY_MS)
        if len(days) > MAX_PERIOD_COUNT:
            break
        sizes, estimates = _measure_parts(period), period.estimates
        segment_bytes, run_bytes = segment_bytes + sizes[0], run_bytes + sizes[2]
        offer_bytes += sizes[1] if has_run_limit else sizes[1] + sizes[2]
        if (sizes[1] or sizes[2]) and (len(days) > RATE_DAY_COUNT or offer_bytes > MAX_PART_BYTES):
            gains = estimates and replace(estimates, offers=b"", segment_rates=b"")
            period = replace(period, runs=b"", basis=b"", estimates=gains, store_counts={})
        elif estimates and sizes[0] and segment_bytes > MAX_PART_BYTES:
            period = replace(period, runs=b"", estimates=replace(estimates, segment_rates=b""))
        elif estimates and sizes[2] and run_bytes > MAX_RUN_BYTES * (1 + has_backlog):
            period = replace(period, runs=b"")
        kept.append(period)
    return tuple(reversed(kept))
