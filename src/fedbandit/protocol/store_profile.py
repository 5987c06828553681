"""What the operator has stated about one store, and by which that store filters the shared catalogue.

A local time is a wall time, encoded as the Unix time at which UTC shows it. No replica's state depends on the time zone
database, because the replicas' versions of it can differ.
"""

import functools
import hashlib
import itertools
import re
import zoneinfo
from collections.abc import Iterable
from contextlib import suppress
from datetime import UTC, datetime, tzinfo
from importlib import resources
from pathlib import Path
from typing import Annotated

import msgspec
import tzdata  # type: ignore[import-untyped]
from msgspec import Meta

from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.limits import MAX_ID_LENGTH, Tags

_UtcOffset = Annotated[float, Meta(ge=-12 * HOUR_S, le=14 * HOUR_S)]
UtcOffsets = tuple[_UtcOffset, _UtcOffset]
"""The lowest and the highest, in seconds."""
ALL_UTC_OFFSETS_S = (-12.0 * HOUR_S, 14.0 * HOUR_S)


class StoreProfile(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    time_zone: Annotated[str, Meta(max_length=MAX_ID_LENGTH)] = ""
    """An IANA name, or empty if it is unknown."""
    tags: Tags = ()


EMPTY_PROFILE = StoreProfile()


def compute_profile_tag(profile: StoreProfile | None) -> bytes:
    return (
        b""
        if profile is None or profile == EMPTY_PROFILE
        else hashlib.blake2b(encode_message(profile), digest_size=8).digest()
    )


@functools.lru_cache(1024)
def load_time_zone(name: str) -> tzinfo | None:
    """Use the newer of the system's database and the package `tzdata`. Return None for a name that both lack."""
    try:
        time_zone = zoneinfo.ZoneInfo(name)  # It refuses a name that leaves the database's directory.
    except (zoneinfo.ZoneInfoNotFoundError, ValueError, OSError):
        return None
    if _read_system_version() < tzdata.IANA_VERSION:
        with suppress(OSError), (resources.files(tzdata) / "zoneinfo" / name).open("rb") as file:
            return zoneinfo.ZoneInfo.from_file(file, name)
    return time_zone


def is_iana_name(name: str) -> bool:
    """A machine can also load names such as `localtime`, which mean something else on another."""
    return name in _list_iana_names()


def convert_local_time(local_s: float, time_zone: tzinfo) -> float:
    """Return the Unix time. A repeated wall time is its first occurrence, and a skipped one has the earlier offset."""
    return datetime.fromtimestamp(local_s, UTC).replace(tzinfo=time_zone).timestamp()


def compute_utc_offsets(names: Iterable[str], start_s: float) -> UtcOffsets | None:
    """Return the range of the offsets of those time zones in the year from `start_s`, or None without any."""
    time_zones = filter(None, map(load_time_zone, set(names)))
    times_s = [start_s + day * DAY_S for day in range(0, 366, 14)]
    offsets_s = [time_s - convert_local_time(time_s, each) for each in time_zones for time_s in times_s]
    return (float(round(min(offsets_s))), float(round(max(offsets_s)))) if offsets_s else None


def join_utc_offsets(*ranges: UtcOffsets | None) -> UtcOffsets | None:
    offsets_s = [offset_s for each in ranges for offset_s in each or ()]
    return (min(offsets_s), max(offsets_s)) if offsets_s else None


@functools.cache
def _read_system_version() -> str:
    """Return a version such as 2025b, or an empty one if the database states none."""
    for directory, name in itertools.product(zoneinfo.TZPATH, ("tzdata.zi", "+VERSION")):
        with suppress(OSError), Path(directory, name).open("rb") as file:
            if match := re.search(rb"[0-9]{4}[a-z]+", file.readline()):
                return match[0].decode()
    return ""


@functools.cache
def _list_iana_names() -> frozenset[str]:
    return frozenset(zoneinfo.available_timezones() - {"localtime", "Factory"})
