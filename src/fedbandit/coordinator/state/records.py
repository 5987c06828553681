"""Records of a fixed size, which `struct` writes one by one and NumPy reads as columns."""

import struct
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import BoolArray, IndexArray

ALIGNMENT_BYTES = 8

Records = NDArray[np.void]


class RecordFormat(struct.Struct):
    """Little-endian, and padded only at its end, to `ALIGNMENT_BYTES`."""

    def __init__(self, fields: Mapping[str, str]) -> None:
        """`fields` has the `struct` format of each field. Order them by size, because NumPy is slow when unaligned."""
        self._fields: dict[str, tuple[Any, int]] = {}
        offset = 0
        for name, code in fields.items():
            self._fields[name] = f"S{code[:-1]}" if code[-1] in "sp" else f"<{code}", offset
            offset += struct.calcsize(f"<{code}")
        super().__init__(f"<{''.join(fields.values())}{-offset % ALIGNMENT_BYTES}x")
        self.dtype = self.add_aliases({})
        self.raw_dtype = np.dtype(f"V{self.size}")

    def get_offset(self, name: str) -> int:
        return self._fields[name][1]

    def add_aliases(self, aliases: Mapping[str, tuple[Any, int]]) -> np.dtype[np.void]:
        """Return `dtype` with further fields, each with its type and offset. They can overlap the others."""
        fields = self._fields | dict(aliases)
        formats, offsets = zip(*fields.values(), strict=True)
        return np.dtype({"names": list(fields), "formats": formats, "offsets": offsets, "itemsize": self.size})

    def view_records(self, data: bytes | bytearray) -> Records:
        return np.frombuffer(data, self.dtype)


def take_records(records: Records, selection: IndexArray | BoolArray) -> Records:
    """Return `records[selection]`, which NumPy would copy field by field."""
    return records.compress(selection) if selection.dtype == bool else records.take(selection)
