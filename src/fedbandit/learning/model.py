"""The model that a view carries for one segment, and its encoding.

Invariant: every value that `decode_model` returns lies in a fixed range, whatever the bytes.
"""

import zlib
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Annotated, Literal, Self

import msgspec
import numpy as np
from msgspec import Meta

from fedbandit.learning.arrays import FloatArray, IndexArray, IntArray
from fedbandit.learning.evidence import ShiftHistory
from fedbandit.learning.observations import find_indexes
from fedbandit.learning.prior import MAX_RANK, Prior
from fedbandit.learning.shifts import MAX_SHIFT_COUNT
from fedbandit.learning.traffic_effect import MAX_REFERENCE_CHECKOUTS_PER_DAY
from fedbandit.privacy.budget import compute_noise_variance
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.limits import MAX_OFFER_COUNT, Cost, Seconds
from fedbandit.protocol.view import Totals

MIN_DOWNLOAD_INTERVAL_S = 5.0
MAX_DOWNLOAD_INTERVAL_S = 600.0
MAX_RECENT_SHIFT_SD = 2.0  # In standard deviations of the shift that honest totals would cause.

OfferNumbers = Sequence[int] | IntArray


@dataclass(frozen=True, slots=True)
class Demand:
    """The evidence that the chain asks for. Each array has one entry per offer.

    Attributes:
        start_probability: The probability per checkout that a store without a plan starts one.
        increment_cost: The budget to spend on one increment, in nanoepsilon.
        shared_fraction: The fraction of checkouts that are shared decisions, at a store that follows this demand.
        min_run_count: The trigger: the number of complete runs from which an increment is worth its budget.
        hold_s: Until its plan is this old, a store adds further runs after the trigger. They cost no budget.
        weight: The probability that a new plan names the offer. Beyond 1, it moves the offer towards the front.
        run_length: The shared decisions of the offer in one plan. 0 means that its evidence is not useful.
        deadline_s: A store serves the offer only while its traffic would complete the run within this time.
        limits_trigger: Whether later views can raise the trigger of a new plan by `MAX_TRIGGER_GROWTH` at most.
    """

    start_probability: float
    increment_cost: int
    shared_fraction: float
    min_run_count: float
    hold_s: float
    weight: FloatArray
    run_length: FloatArray
    deadline_s: FloatArray
    limits_trigger: bool = False


@dataclass(frozen=True, slots=True)
class SegmentModel:
    """Arrays follow the ascending `offer_numbers`. `prior` has one more entry, for any offer that is not listed."""

    offer_numbers: IntArray
    prior: Prior
    demand: Demand
    evidence_age_s: FloatArray
    """The age at `prior.time_s` of the offer's newest evidence from any segment. Infinite if there is none."""
    download_interval_s: float
    shift_history: ShiftHistory = ()
    """Stores do not use it. It lets a new leader take over the confirmed shifts."""

    def get_prior(self, offer_numbers: OfferNumbers) -> Prior:
        return self.prior.select_offers(self._find_offers(offer_numbers))

    def get_demand(self, offer_numbers: OfferNumbers) -> Demand:
        indexes = self._find_offers(offer_numbers)
        return replace(
            self.demand,
            weight=np.append(self.demand.weight, 0)[indexes],
            run_length=np.append(self.demand.run_length, 0)[indexes],
            deadline_s=np.append(self.demand.deadline_s, 0)[indexes],
        )

    def get_rate_intervals(self) -> tuple[FloatArray, FloatArray]:
        """Return the 95% intervals of the segment's mean rates."""
        mean_rate, factor = self.prior.mean_rate[:-1], np.exp(1.96 * np.sqrt(self.prior.mean_variance[:-1]))
        return mean_rate / factor, np.minimum(mean_rate * factor, 1)

    def add_recent_totals(self, recent: Totals) -> Self:
        """Fold in what was merged after the estimator ran. No mean moves by more than `MAX_RECENT_SHIFT_SD` errors."""
        indexes = self._find_offers(recent.offer_numbers)
        columns = np.array([recent.increment_counts, recent.noised_counts, recent.noised_sums], dtype=np.float64)
        is_usable = (indexes >= 0) & (columns[0] > 0) & (columns[1] > 0)
        indexes, (increment_count, count, total) = indexes[is_usable], columns[:, is_usable]
        prior = self.prior
        rate, variance = prior.mean_rate.copy(), prior.mean_variance.copy()
        expected = count * rate[indexes]
        # The factor 2 allows for the noise of the count, which enters `expected` scaled by the rate.
        noise_variance = 2 * increment_count * compute_noise_variance(self.demand.increment_cost)
        spread = (prior.store_variance[indexes] + prior.level_variance) / increment_count
        gain = variance[indexes] / (variance[indexes] + (noise_variance + expected) / expected**2 + spread)
        limit = MAX_RECENT_SHIFT_SD * np.sqrt(gain * variance[indexes])
        rate[indexes] *= np.exp(np.clip(gain * (total / expected - 1), -limit, limit))
        variance[indexes] *= np.maximum(1 - gain, 0.5)
        return replace(self, prior=replace(prior, mean_rate=np.minimum(rate, 1), mean_variance=variance))

    def _find_offers(self, offer_numbers: OfferNumbers) -> IndexArray:
        return find_indexes(self.offer_numbers, np.asarray(offer_numbers, dtype=np.int64))


@dataclass(frozen=True, slots=True)
class _LogScale:
    """Quantizes [low, high] to levels with equal ratios. Level 0 stands for 0 alone if `has_zero` is set."""

    low: float
    high: float
    level_count: int = 256
    has_zero: bool = False

    def encode_values(self, values: FloatArray) -> IntArray:
        position = np.log(np.clip(values, self.low, self.high) / self.low) / np.log(self.high / self.low)
        levels = np.asarray(np.rint(position * (self.level_count - 1)), dtype=np.int64)
        return np.maximum(levels, values > 0) if self.has_zero else levels

    def decode_levels(self, levels: IntArray) -> FloatArray:
        values: FloatArray = self.low * (self.high / self.low) ** (levels / (self.level_count - 1))
        return np.where(levels > 0, values, 0) if self.has_zero else values


_RATE = _LogScale(1e-6, 1, 2**16)
_VARIANCE = _LogScale(1e-5, 10)
_WEIGHT = _LogScale(1e-4, 100, has_zero=True)
_COUNT = _LogScale(4, 1e5, has_zero=True)
_AGE = _LogScale(1, 1e9)
_COEFFICIENT_STEP = 1 / 64
_SHARE_LEVEL_COUNT = 256
_NUMBER_BYTES = 6
_PRIOR_COLUMN_END = _NUMBER_BYTES + 8
_FIXED_COLUMN_COUNT = _PRIOR_COLUMN_END + 4

_Variance = Annotated[float, Meta(ge=1e-9, le=10)]


class _EncodedModel(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[5]
    time_s: Seconds
    shift_time_s: Seconds
    level_variance: _Variance
    store_drift_variance_per_day: _Variance
    outlier_probability: Annotated[float, Meta(ge=0, le=1)]
    misfit_probability: Annotated[float, Meta(ge=0, le=1)]
    reference_checkouts_per_day: Annotated[float, Meta(ge=1, le=MAX_REFERENCE_CHECKOUTS_PER_DAY)]
    download_interval_s: Annotated[float, Meta(ge=MIN_DOWNLOAD_INTERVAL_S, le=MAX_DOWNLOAD_INTERVAL_S)]
    start_probability: Annotated[float, Meta(ge=0, le=1)]
    increment_cost: Cost
    shared_fraction: Annotated[float, Meta(ge=0, le=1)]
    min_run_count: Annotated[float, Meta(ge=1, le=MAX_OFFER_COUNT)]
    hold_s: Seconds
    limits_trigger: bool
    shift_history: Annotated[tuple[tuple[Seconds, Seconds], ...], Meta(max_length=MAX_SHIFT_COUNT)]
    offer_count: Annotated[int, Meta(ge=0, le=MAX_OFFER_COUNT)]
    rank: Annotated[int, Meta(ge=0, le=MAX_RANK)]
    columns: bytes
    """zlib of columns of `offer_count` + 1 bytes each, in the order of `encode_model`."""


def encode_model(model: SegmentModel) -> bytes:
    prior, demand = model.prior, model.demand
    number_gaps = np.append(np.diff(model.offer_numbers, prepend=-1) - 1, 0)
    rate_levels = _RATE.encode_values(prior.mean_rate)
    pending_variance = 0.0 if prior.pending_variance is None else prior.pending_variance
    pending_share = np.clip(pending_variance / prior.mean_variance, 0, 0.99)
    columns = [
        *(number_gaps >> 8 * index for index in range(_NUMBER_BYTES)),
        rate_levels >> 8,
        rate_levels,
        _VARIANCE.encode_values(prior.mean_variance),
        _VARIANCE.encode_values(prior.store_variance),
        _VARIANCE.encode_values(prior.drift_variance_per_day),
        np.floor(pending_share * _SHARE_LEVEL_COUNT).astype(np.int64),
        *(
            _encode_coefficients(np.zeros(len(rate_levels)) if values is None else values)
            for values in (prior.traffic_slope, prior.shift_step)
        ),
        _WEIGHT.encode_values(np.append(demand.weight, 0)),
        _COUNT.encode_values(np.append(demand.run_length, 0)),
        _AGE.encode_values(np.append(demand.deadline_s, 0)),
        _AGE.encode_values(np.append(model.evidence_age_s, np.inf)),
        *_encode_coefficients(prior.loadings),
    ]
    return encode_message(
        _EncodedModel(
            format_version=5,
            time_s=float(prior.time_s),
            shift_time_s=float(prior.shift_time_s),
            level_variance=float(prior.level_variance),
            store_drift_variance_per_day=float(prior.store_drift_variance_per_day),
            outlier_probability=float(prior.outlier_probability),
            misfit_probability=float(prior.misfit_probability),
            reference_checkouts_per_day=float(prior.reference_checkouts_per_day),
            download_interval_s=float(model.download_interval_s),
            start_probability=float(demand.start_probability),
            increment_cost=demand.increment_cost,
            shared_fraction=float(demand.shared_fraction),
            min_run_count=float(demand.min_run_count),
            hold_s=float(demand.hold_s),
            limits_trigger=demand.limits_trigger,
            shift_history=model.shift_history,
            offer_count=len(model.offer_numbers),
            rank=len(prior.loadings),
            columns=zlib.compress(np.array(columns).astype(np.uint8).tobytes()),
        )
    )


def decode_model(data: bytes) -> SegmentModel:
    encoded = decode_message(data, _EncodedModel)
    shape = (_FIXED_COLUMN_COUNT + encoded.rank, encoded.offer_count + 1)
    try:
        unpacked = zlib.decompressobj().decompress(encoded.columns, shape[0] * shape[1] + 1)
        columns = np.frombuffer(unpacked, dtype=np.uint8).reshape(shape).astype(np.int64)
    except (zlib.error, ValueError) as error:
        raise ProtocolError(f"invalid model: its columns do not describe {encoded.offer_count} offers") from error
    number_gaps = 256 ** np.arange(_NUMBER_BYTES) @ columns[:_NUMBER_BYTES, :-1]
    prior_columns = columns[_NUMBER_BYTES:_PRIOR_COLUMN_END]
    rate_high, rate_low, mean_variance, store_variance, drift_variance, pending_share, slope, step = prior_columns
    weight, run_length, deadline, age = columns[_PRIOR_COLUMN_END:_FIXED_COLUMN_COUNT, :-1]
    traffic_slope = _decode_coefficients(slope)
    return SegmentModel(
        offer_numbers=np.cumsum(number_gaps + 1) - 1,
        prior=Prior(
            time_s=encoded.time_s,
            mean_rate=_RATE.decode_levels(256 * rate_high + rate_low),
            mean_variance=_VARIANCE.decode_levels(mean_variance),
            store_variance=_VARIANCE.decode_levels(store_variance),
            drift_variance_per_day=_VARIANCE.decode_levels(drift_variance),
            loadings=_decode_coefficients(columns[_FIXED_COLUMN_COUNT:]),
            level_variance=encoded.level_variance,
            store_drift_variance_per_day=encoded.store_drift_variance_per_day,
            outlier_probability=encoded.outlier_probability,
            misfit_probability=encoded.misfit_probability,
            pending_variance=_VARIANCE.decode_levels(mean_variance) * pending_share / _SHARE_LEVEL_COUNT,
            traffic_slope=traffic_slope if traffic_slope.any() else None,
            reference_checkouts_per_day=encoded.reference_checkouts_per_day,
            shift_time_s=encoded.shift_time_s,
            shift_step=_decode_coefficients(step),
        ),
        demand=Demand(
            start_probability=encoded.start_probability,
            increment_cost=encoded.increment_cost,
            shared_fraction=encoded.shared_fraction,
            min_run_count=encoded.min_run_count,
            hold_s=encoded.hold_s,
            weight=_WEIGHT.decode_levels(weight),
            run_length=_COUNT.decode_levels(run_length),
            deadline_s=_AGE.decode_levels(deadline),
            limits_trigger=encoded.limits_trigger,
        ),
        evidence_age_s=np.where(age < _AGE.level_count - 1, _AGE.decode_levels(age), np.inf),
        download_interval_s=encoded.download_interval_s,
        shift_history=encoded.shift_history,
    )


def _encode_coefficients(values: FloatArray) -> IntArray:
    levels: IntArray = np.rint(np.clip(values / _COEFFICIENT_STEP, -127, 127)).astype(np.int64) + 128
    return levels


def _decode_coefficients(levels: IntArray) -> FloatArray:
    return (levels.astype(np.float64) - 128) * _COEFFICIENT_STEP
