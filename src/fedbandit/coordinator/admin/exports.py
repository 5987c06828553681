"""Encodes batches of records as a JSON array or as CSV."""

import csv
import io
from collections.abc import AsyncIterable, Sequence

import msgspec

from fedbandit.spreadsheets.text_cells import escape_formula


async def encode_json_array(batches: AsyncIterable[Sequence[msgspec.Struct]]) -> bytes:
    return b"[%b]" % b",".join([msgspec.json.encode(batch)[1:-1] async for batch in batches if batch])


async def encode_csv(record_type: type[msgspec.Struct], batches: AsyncIterable[Sequence[msgspec.Struct]]) -> bytes:
    """The byte order mark makes Excel read the file as UTF-8."""
    output = io.StringIO()
    writer = csv.writer(output, quoting=csv.QUOTE_NONNUMERIC)
    writer.writerow(record_type.__struct_fields__)
    async for batch in batches:
        writer.writerows(map(escape_formula, msgspec.structs.astuple(record)) for record in batch)
    return output.getvalue().encode("utf-8-sig")
