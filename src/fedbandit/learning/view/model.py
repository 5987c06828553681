"""One segment's model as a view carries it.

Version 6 is a MessagePack array of scalars and zlib-compressed columns of integers. Every decoded value lies in
a fixed range, so no view can make a posterior non-finite.

Decoders ignore trailing elements, so the array grows by optional ones, and stores of release 0.3 still read it.
"""

import math
import zlib
from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Annotated, Literal, NamedTuple

import msgspec
import numpy as np
from msgspec import Meta

from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.learning.view import demand as demands
from fedbandit.learning.view import prior as priors
from fedbandit.learning.view.demand import FIRST_ANCHOR_INDEX, MAX_DEMAND_COUNT, Demand
from fedbandit.learning.view.prior import HOURS_PER_WEEK, Prior
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT, MAX_OFFER_COUNT, Seconds

FORMAT_VERSION: Literal[6] = 6
MIN_DOWNLOAD_INTERVAL_S = 5.0
MAX_DOWNLOAD_INTERVAL_S = 600.0
MAX_VARIANCE = 4.0


@dataclass(frozen=True, slots=True)
class SegmentModel:
    offer_numbers: IntArray
    """Ascending. The arrays of `prior` and `demands` follow them."""
    prior: Prior
    demands: tuple[Demand, ...]
    """Probes, the survey, anchors, and match levels. A store serves anchors first, and otherwise follows this order."""
    download_interval_s: float

    def get_prior(self, offer_numbers: IntArray, default: Prior) -> Prior:
        """Return the prior of `offer_numbers`. `default` supplies that of the offers which the model lacks."""
        if not len(self.offer_numbers):
            return default
        indexes, is_known = self._find_offers(offer_numbers)
        prior = self.prior.select_offers(indexes)
        if is_known.all():
            return prior
        level = np.mean(prior.log_path[-1] - default.log_path[-1], where=is_known) if is_known.any() else 0.0
        unknown = replace(default, log_path=default.log_path + level, loadings=np.zeros(1), cycle_loadings=np.zeros(1))
        fields = {
            name: np.where(is_known, getattr(prior, name), getattr(unknown, name)) for name in priors.OFFER_FIELDS
        }
        return replace(prior, **fields)

    def get_demands(self, offer_numbers: IntArray) -> tuple[Demand, ...]:
        """Return the demands for `offer_numbers`. An offer that the model lacks has the weight 0."""
        if not len(self.offer_numbers):
            return ()
        indexes, is_known = self._find_offers(offer_numbers)
        selected = (demand.select_offers(indexes) for demand in self.demands)
        return tuple(replace(demand, weight=demand.weight * is_known) for demand in selected)

    def _find_offers(self, offer_numbers: IntArray) -> tuple[IntArray, BoolArray]:
        indexes = np.minimum(np.searchsorted(self.offer_numbers, offer_numbers), len(self.offer_numbers) - 1)
        return indexes, self.offer_numbers[indexes] == offer_numbers


class _Scale(NamedTuple):
    """Integers from 0 at `lower`, in steps of `step`. On a logarithmic scale, the integer 0 can stand for 0."""

    lower: float
    upper: float
    step: float
    is_logarithmic: bool = True
    has_zero: bool = False

    def quantize(self, values: FloatArray) -> IntArray:
        clamped = np.fmin(np.fmax(values, self.lower), self.upper)
        offset = np.log(clamped / self.lower) if self.is_logarithmic else clamped - self.lower
        return np.rint(offset / self.step).astype(np.int64)

    def restore(self, codes: IntArray) -> FloatArray:
        span = math.log(self.upper / self.lower) if self.is_logarithmic else self.upper - self.lower
        offset = np.clip(codes * self.step, 0.0, span)
        values = self.lower * np.exp(offset) if self.is_logarithmic else self.lower + offset
        return np.where(codes > 0, values, 0.0) if self.has_zero else values


_VARIANCE = _Scale(1e-4, MAX_VARIANCE, 0.15)
_PROBABILITY = _Scale(1e-7, 0.9, 0.25)
_EFFECT = _Scale(-4.0, 4.0, 0.02, is_logarithmic=False)
_SCALES = {
    "log_path": _Scale(-11.0, 0.5, 0.01, is_logarithmic=False),
    "mean_variance": _VARIANCE,
    "pending_variance": _VARIANCE._replace(has_zero=True),
    "store_variance": _VARIANCE,
    "zero_probability": _PROBABILITY,
    "outlier_probability": _PROBABILITY,
    "loadings": _EFFECT,
    "cycle_loadings": _EFFECT,
    "cycle_profile": _EFFECT,
    "weight": _Scale(1e-4, 1.0, 0.15, has_zero=True),
    "run_length": _Scale(1.0, demands.MAX_RUN_LENGTH, 0.1),
    "wait_s": _Scale(0.1, demands.MAX_WAIT_S, 0.1),
}
_DELAY_SCALES = {
    "delay_median_share": _Scale(1e-8, 100.0, 0.1),
    "delay_shape": _Scale(0.1, 8.0, 0.1),
    "delay_size": _Scale(0.5, 1000.0, 0.3),
}
_LEVEL_COUNT = _Scale(0.01, 1e4, 0.04, has_zero=True)
_Fraction = Annotated[float, Meta(ge=0, le=1)]


class _WireDemand(msgspec.Struct, frozen=True, array_like=True):
    panel_probability: _Fraction
    final_probability: _Fraction
    slot_exponent: Annotated[int, Meta(ge=0, le=demands.MAX_SLOT_EXPONENT)]
    slot_run_count: Annotated[int, Meta(ge=1, le=demands.MAX_RUN_COUNT)]
    plan_duration_s: Annotated[float, Meta(ge=0, le=demands.MAX_WAIT_S)]
    round_start_s: Seconds | None = None
    min_unspent_share: _Fraction = 0.0


class _WireModel(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[6]
    time_s: Seconds
    bin_start_s: Annotated[list[int], Meta(min_length=1, max_length=priors.MAX_TIME_BIN_COUNT)]
    level_variance: Annotated[float, Meta(ge=0, le=MAX_VARIANCE)]
    drift_variance_per_day: _Fraction
    level_drift_variance_per_day: _Fraction
    rise_hazard_per_day: _Fraction
    tail_share: _Fraction
    download_interval_s: Annotated[float, Meta(ge=MIN_DOWNLOAD_INTERVAL_S, le=MAX_DOWNLOAD_INTERVAL_S)]
    demands: Annotated[list[_WireDemand], Meta(max_length=FIRST_ANCHOR_INDEX)]
    offer_count: Annotated[int, Meta(ge=0, le=MAX_OFFER_COUNT)]
    factor_count: Annotated[int, Meta(ge=0, le=priors.MAX_FACTOR_COUNT)]
    cycle_count: Annotated[int, Meta(ge=0, le=priors.MAX_CYCLE_COUNT)]
    columns: bytes
    """The offer numbers' differences, then each array of `_SCALES`, as 32-bit integers in byte planes."""
    delay_columns: bytes = b""
    """The same for `_DELAY_SCALES`. Release 0.3 wrote none."""
    anchors: Annotated[list[_WireDemand], Meta(max_length=MAX_DEMAND_COUNT - FIRST_ANCHOR_INDEX)] = []
    anchor_columns: bytes = b""
    level_columns: bytes = b""
    """`Prior.level_counts`, unless all are 0."""


def _compress_columns(columns: Iterable[IntArray]) -> bytes:
    integers = np.concatenate([each.ravel() for each in columns])
    zigzag = ((integers << 1) ^ (integers >> 63)).astype("<u4")
    return zlib.compress(zigzag.view(np.uint8).reshape(-1, 4).T.tobytes())


def _decompress_columns(data: bytes, shapes: dict[str, tuple[int, ...]]) -> dict[str, IntArray]:
    ends = np.cumsum([math.prod(shape) for shape in shapes.values()])
    byte_count = 4 * int(ends[-1])
    try:
        planes = zlib.decompressobj().decompress(data, byte_count + 1)
    except zlib.error as error:
        raise ProtocolError(f"invalid model: {error}") from error
    if len(planes) != byte_count:
        raise ProtocolError(f"invalid model: its columns do not have the {byte_count} bytes of {shapes}")
    zigzag = np.frombuffer(planes, np.uint8).reshape(4, -1).T.copy().view("<u4").ravel().astype(np.int64)
    parts = np.split((zigzag >> 1) ^ -(zigzag & 1), ends[:-1])
    return {name: part.reshape(shape) for (name, shape), part in zip(shapes.items(), parts, strict=True)}


def encode_model(model: SegmentModel) -> bytes:
    prior = model.prior
    arrays = {name: np.array([getattr(each, name) for each in model.demands]) for name in demands.OFFER_FIELDS}
    codes = {
        name: scale.quantize(arrays[name] if name in arrays else getattr(prior, name))
        for name, scale in _SCALES.items()
    }
    anchor_codes = [codes[name][FIRST_ANCHOR_INDEX:] for name in demands.OFFER_FIELDS]
    codes |= {name: codes[name][:FIRST_ANCHOR_INDEX] for name in demands.OFFER_FIELDS}
    codes["log_path"] = np.diff(codes["log_path"], axis=0, prepend=0)
    wire_demands = [
        _WireDemand(
            float(each.panel_probability),
            float(each.final_probability),
            each.slot_exponent,
            each.slot_run_count,
            float(each.plan_duration_s),
            each.round_start_s,
            float(each.min_unspent_share),
        )
        for each in model.demands
    ]
    return encode_message(
        _WireModel(
            FORMAT_VERSION,
            float(prior.time_s),
            [int(time_s) for time_s in prior.bin_start_s],
            min(float(prior.level_variance), MAX_VARIANCE),
            min(float(prior.drift_variance_per_day), 1.0),
            min(float(prior.level_drift_variance_per_day), 1.0),
            min(float(prior.rise_hazard_per_day), 1.0),
            min(float(prior.tail_share), 1.0),
            float(model.download_interval_s),
            wire_demands[:FIRST_ANCHOR_INDEX],
            len(model.offer_numbers),
            len(prior.loadings),
            len(prior.cycle_profile),
            _compress_columns([np.diff(model.offer_numbers, prepend=0), *codes.values()]),
            _compress_columns(scale.quantize(getattr(prior, name)) for name, scale in _DELAY_SCALES.items()),
            wire_demands[FIRST_ANCHOR_INDEX:],
            _compress_columns(anchor_codes),
            _compress_columns([_LEVEL_COUNT.quantize(prior.level_counts)]) if prior.level_counts.any() else b"",
        )
    )


def decode_model(data: bytes) -> SegmentModel:
    """Raise `ProtocolError` if `data` is malformed or of another version."""
    wire = decode_message(data, _WireModel)
    count, bin_start_s = wire.offer_count, np.array(wire.bin_start_s, float)
    shapes: dict[str, tuple[int, ...]] = dict.fromkeys(["offer_numbers", *_SCALES], (count,))
    shapes["log_path"], shapes["loadings"] = (len(bin_start_s), count), (wire.factor_count, count)
    shapes["cycle_loadings"], shapes["cycle_profile"] = (wire.cycle_count, count), (wire.cycle_count, HOURS_PER_WEEK)
    shapes |= dict.fromkeys(demands.OFFER_FIELDS, (len(wire.demands), count))
    codes = _decompress_columns(wire.columns, shapes)
    if wire.anchors:
        anchor_codes = _decompress_columns(
            wire.anchor_columns, dict.fromkeys(demands.OFFER_FIELDS, (len(wire.anchors), count))
        )
        codes |= {name: np.vstack([codes[name], each]) for name, each in anchor_codes.items()}
    offer_numbers, codes["log_path"] = codes["offer_numbers"].cumsum(), codes["log_path"].cumsum(axis=0)
    if (np.diff(offer_numbers, prepend=-1) <= 0).any() or (np.diff(bin_start_s) < 0).any():
        raise ProtocolError("invalid model: offer_numbers or bin_start_s is not ascending")
    arrays = {name: scale.restore(codes[name]) for name, scale in _SCALES.items()}
    arrays |= priors.create_default_delays(count)
    if wire.delay_columns:
        codes = _decompress_columns(wire.delay_columns, dict.fromkeys(_DELAY_SCALES, (count,)))
        arrays |= {name: scale.restore(codes[name]) for name, scale in _DELAY_SCALES.items()}
    arrays["level_counts"] = np.zeros(level_shape := (2, MATCH_LEVEL_COUNT, count))
    if wire.level_columns:
        codes = _decompress_columns(wire.level_columns, {"level_counts": level_shape})
        arrays["level_counts"] = _LEVEL_COUNT.restore(codes["level_counts"])
    columns = zip(wire.demands + wire.anchors, *(arrays.pop(name) for name in demands.OFFER_FIELDS), strict=True)
    decoded_demands = tuple(
        Demand(**msgspec.structs.asdict(each), **dict(zip(demands.OFFER_FIELDS, rows, strict=True)))
        for each, *rows in columns
    )
    prior = Prior(
        time_s=wire.time_s,
        bin_start_s=bin_start_s,
        level_variance=wire.level_variance,
        drift_variance_per_day=wire.drift_variance_per_day,
        level_drift_variance_per_day=wire.level_drift_variance_per_day,
        rise_hazard_per_day=wire.rise_hazard_per_day,
        tail_share=wire.tail_share,
        is_from_view=True,
        **arrays,
    )
    return SegmentModel(offer_numbers, prior, decoded_demands, wire.download_interval_s)
