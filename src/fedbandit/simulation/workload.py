"""Workload files: the hidden rates, traffic and outages of a simulated chain."""

import dataclasses
import math
import zipfile
import zlib
from collections.abc import Mapping
from dataclasses import KW_ONLY, dataclass
from pathlib import Path
from tokenize import TokenError
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import MAX_CAP, MAX_OFFER_COUNT, MAX_SEGMENT_COUNT, MAX_STORE_COUNT

MAX_UNPACKED_BYTES = 8 * 2**30
MAX_DURATION_S = 3660 * DAY_S
MATCH_LEVEL_COUNT, AUDIENCE_COUNT = 8, 32
MEAN_MULTIPLIER_TOLERANCE = 1e-3


class OfferAttributes(NamedTuple):
    offer_category: IntArray
    offer_brand: IntArray
    offer_discount: FloatArray


class Caps(NamedTuple):
    """Chain-wide totals over each offer's life. Infinite for none."""

    offer_print_cap: FloatArray
    offer_redemption_cap: FloatArray

    def scale_caps(self, shares: FloatArray | float) -> "Caps":
        """Return the caps of a part of the chain or of the campaign. They stay whole and positive."""
        return Caps._make(np.maximum(np.rint(each * np.maximum(shares, 1e-300)), 1.0) for each in self)


class Contexts(NamedTuple):
    """Each checkout draws one row uniformly. A learner may see that row of every array but `context_multiplier`."""

    context_match: IntArray
    context_audience: IntArray
    context_has_key: IntArray
    context_multiplier: NDArray[np.float32]


@dataclass(frozen=True, eq=False)
class Campaign:
    """The part of a workload that a learner may read. In a learner's copy, `offer_end_s` is at most `duration_s`."""

    duration_s: float
    offer_value: FloatArray
    offer_start_s: FloatArray
    offer_end_s: FloatArray
    segment: IntArray
    _: KW_ONLY
    attributes: OfferAttributes | None = None
    caps: Caps | None = None
    """None unless an offer has a finite cap."""

    @property
    def store_count(self) -> int:
        return len(self.segment)

    @property
    def offer_count(self) -> int:
        return len(self.offer_value)

    def get_offer_label(self, index: int, column: Literal["category", "brand"]) -> str:
        """Return the offer's value in that column of the catalogue, which is empty without `attributes`."""
        return "" if self.attributes is None else str(getattr(self.attributes, f"offer_{column}")[index])

    def get_offer_cap(self, offer: int, kind: Literal["print", "redemption"]) -> int | None:
        """Return it as an `Offer` has it."""
        cap = math.inf if self.caps is None else getattr(self.caps, f"offer_{kind}_cap")[offer]
        return None if cap == math.inf else int(min(cap, MAX_CAP))

    @property
    def segment_count(self) -> int:
        return int(self.segment.max()) + 1


@dataclass(frozen=True, eq=False)
class Workload(Campaign):
    """S stores, K offers and P phases. The fields added here are hidden from learners."""

    phase_start_s: FloatArray
    redemption_rate: NDArray[np.float32]
    peak_decisions_per_s: FloatArray
    traffic_profile: FloatArray
    time_zone: IntArray
    outages: FloatArray
    coordinator_outages: FloatArray
    round_trip_ms: FloatArray
    bandwidth_kbit_s: FloatArray
    reply_loss: FloatArray
    _: KW_ONLY
    contexts: Contexts | None = None

    @property
    def checkouts_per_day(self) -> FloatArray:
        """Per store, the expected number in a mean day of its traffic profile."""
        mean_traffic: FloatArray = self.traffic_profile.mean(axis=1)
        return self.peak_decisions_per_s * mean_traffic[self.time_zone] * DAY_S

    def get_arrays(self) -> dict[str, Any]:
        """Return the arrays of its file, by name."""
        arrays = {name: getattr(self, name) for name in _ARRAY_SPECS}
        for group in (self.contexts, self.attributes, self.caps):
            arrays |= {} if group is None else group._asdict()
        return arrays

    def select_first_stores(self, store_count: int) -> "Workload":
        """The caps shrink with the traffic."""
        if not 1 <= store_count <= self.store_count:
            raise InputError(f"store count {store_count} is not between 1 and the workload's {self.store_count}")
        changes: dict[str, Any] = {
            name: getattr(self, name)[:store_count] for name, spec in _ARRAY_SPECS.items() if spec.shape == ("S",)
        }
        changes["redemption_rate"] = np.ascontiguousarray(self.redemption_rate[:, :store_count])
        changes["outages"] = self.outages[self.outages[:, 0] < store_count]
        if self.caps is not None and (traffic := self.checkouts_per_day).any():
            changes["caps"] = self.caps.scale_caps(traffic[:store_count].sum() / traffic.sum())
        return dataclasses.replace(self, **changes)


@dataclass(frozen=True)
class _ArraySpec:
    """A letter in `shape` stands for a size that all arrays with that letter share."""

    shape: tuple[str | int, ...]
    minimum: float = 0.0
    maximum: float = 1e12
    dtype: type[np.number[Any]] = np.float64
    may_be_empty: bool = False


_ARRAY_SPECS = {
    "duration_s": _ArraySpec((), 1e-3, MAX_DURATION_S),
    "offer_value": _ArraySpec(("K",), 1e-12),
    "offer_start_s": _ArraySpec(("K",), -math.inf, math.inf),
    "offer_end_s": _ArraySpec(("K",), -math.inf, math.inf),
    "segment": _ArraySpec(("S",), maximum=MAX_SEGMENT_COUNT - 1, dtype=np.int64),
    "phase_start_s": _ArraySpec(("P",)),
    "redemption_rate": _ArraySpec(("P", "S", "K"), maximum=1, dtype=np.float32),
    "peak_decisions_per_s": _ArraySpec(("S",), maximum=1e6),
    "traffic_profile": _ArraySpec(("Z", "H"), maximum=1e6),
    "time_zone": _ArraySpec(("S",), dtype=np.int64),
    "outages": _ArraySpec(("N", 3), -math.inf, math.inf, may_be_empty=True),
    "coordinator_outages": _ArraySpec(("M", 2), -math.inf, math.inf, may_be_empty=True),
    "round_trip_ms": _ArraySpec(("S",)),
    "bandwidth_kbit_s": _ArraySpec(("S",), 1e-3, math.inf),
    "reply_loss": _ArraySpec(("S",), maximum=1),
}
_CONTEXT_SPECS = {
    "context_match": _ArraySpec(("C", "K"), maximum=MATCH_LEVEL_COUNT - 1, dtype=np.int64),
    "context_audience": _ArraySpec(("C",), maximum=AUDIENCE_COUNT - 1, dtype=np.int64),
    "context_has_key": _ArraySpec(("C",), maximum=1, dtype=np.int64),
    "context_multiplier": _ArraySpec(("C", "K"), dtype=np.float32),
}
_ATTRIBUTE_SPECS = {
    "offer_category": _ArraySpec(("K",), -1e12, dtype=np.int64),
    "offer_brand": _ArraySpec(("K",), -1e12, dtype=np.int64),
    "offer_discount": _ArraySpec(("K",), 1e-12, 1),
}
_CAP_SPECS = {name: _ArraySpec(("K",), 1, math.inf) for name in Caps._fields}
"""These three groups are optional. A file has all arrays of a group, or none."""


def _convert_array(name: str, spec: _ArraySpec, array: NDArray[Any], sizes: dict[str, int]) -> NDArray[Any]:
    if array.dtype.kind not in "biuf":
        raise InputError(f"array {name} has dtype {array.dtype}; expected numbers")
    if array.size == 0:
        if not spec.may_be_empty:
            raise InputError(f"array {name} is empty")
        return np.empty((0, int(spec.shape[1])))
    for axis, size in zip(spec.shape, array.shape, strict=False):
        if isinstance(axis, str):
            sizes.setdefault(axis, size)
    expected_shape = tuple(sizes.get(axis, axis) if isinstance(axis, str) else axis for axis in spec.shape)
    if array.shape != expected_shape:
        raise InputError(f"array {name} has shape {array.shape}; expected {spec.shape} = {expected_shape}")
    for extreme in (float(array.min()), float(array.max())):
        if not spec.minimum <= extreme <= spec.maximum:
            raise InputError(f"array {name} contains {extreme}; expected values in [{spec.minimum}, {spec.maximum}]")
    if spec.dtype is np.int64 and np.any(array % 1):
        raise InputError(f"array {name} contains a fraction; expected integers")
    return np.asarray(array, dtype=spec.dtype, order="C")


def _check_consistency(workload: Workload) -> None:
    if workload.store_count > MAX_STORE_COUNT or workload.offer_count > MAX_OFFER_COUNT:
        raise InputError(f"the workload exceeds the limit of {MAX_STORE_COUNT} stores or {MAX_OFFER_COUNT} offers")
    if workload.phase_start_s[0] != 0 or np.any(np.diff(workload.phase_start_s) < 0):
        raise InputError("array phase_start_s must start at 0 and ascend")
    if workload.time_zone.max() >= len(workload.traffic_profile):
        raise InputError(f"array time_zone contains {workload.time_zone.max()}, which is no row of traffic_profile")
    if not np.isin(workload.outages[:, 0], np.arange(workload.store_count)).all():
        raise InputError(f"column 0 of array outages must hold store indexes from 0 to {workload.store_count - 1}")
    if workload.contexts is not None:
        means = workload.contexts.context_multiplier.mean(axis=0, dtype=float)
        if abs(means[column := np.abs(means - 1).argmax()] - 1) > MEAN_MULTIPLIER_TOLERANCE:
            raise InputError(f"column {column} of array context_multiplier has mean {means[column]:g}; expected 1")
    intervals = {
        "offer_start_s and offer_end_s": np.column_stack([workload.offer_start_s, workload.offer_end_s]),
        "outages": workload.outages[:, 1:],
        "coordinator_outages": workload.coordinator_outages,
    }
    for name, interval in intervals.items():
        reversed_rows = np.flatnonzero(interval[:, 1] < interval[:, 0])
        if len(reversed_rows):
            raise InputError(f"row {reversed_rows[0]} of {name} ends before it starts")


def build_workload(arrays: Mapping[str, ArrayLike]) -> Workload:
    """Validate `arrays` and convert them to the dtypes of `Workload`."""
    specs = _ARRAY_SPECS.copy()
    for group in (_CONTEXT_SPECS, _ATTRIBUTE_SPECS, _CAP_SPECS):
        if any(name in arrays for name in group):
            specs |= group
    missing_names = [name for name in specs if name not in arrays]
    if missing_names:
        raise InputError(f"missing arrays: {', '.join(missing_names)}")
    sizes: dict[str, int] = {}
    fields: dict[str, Any] = {
        name: _convert_array(name, spec, np.asarray(arrays[name]), sizes) for name, spec in specs.items()
    }
    fields["duration_s"] = float(fields["duration_s"])
    for key, group_class in (("contexts", Contexts), ("attributes", OfferAttributes), ("caps", Caps)):
        if group_class._fields[0] in fields:
            fields[key] = group_class._make(map(fields.pop, group_class._fields))
    if "caps" in fields and np.isinf(fields["caps"]).all():
        del fields["caps"]
    workload = Workload(**fields)
    _check_consistency(workload)
    return workload


def load_workload(path: Path | str) -> Workload:
    try:
        with open(path, "rb") as file, np.lib.npyio.NpzFile(file, allow_pickle=False) as archive:
            assert archive.zip is not None
            unpacked_bytes = sum(member.file_size for member in archive.zip.infolist())
            if unpacked_bytes > MAX_UNPACKED_BYTES:
                raise InputError(f"it unpacks to {unpacked_bytes} bytes; the limit is {MAX_UNPACKED_BYTES}")
            return build_workload(archive)
    except InputError as error:
        raise InputError(f"invalid workload {path}: {error}") from error
    except (
        OSError,
        EOFError,
        ValueError,
        RuntimeError,
        MemoryError,
        TokenError,
        zipfile.BadZipFile,
        zlib.error,
    ) as error:
        raise InputError(f"cannot read workload {path} as an .npz file without pickles: {error}") from error


def save_workload(workload: Workload, path: Path) -> None:
    with path.open("wb") as file:
        np.savez(file, **workload.get_arrays())
