"""Unpacks an XLSX file, and finds its parts by their relationships (ECMA-376 part 2).

Invariant: at most `MAX_UNPACKED_BYTES` are decompressed, whatever sizes the archive declares.

Elements are matched without their namespace, so the strict and the transitional schema are read alike.
"""

import io
import posixpath
import zipfile
from collections.abc import Iterator
from typing import NamedTuple
from urllib.parse import unquote
from xml.etree.ElementTree import Element

from defusedxml import ElementTree

from fedbandit.protocol.errors import InputError
from fedbandit.spreadsheets.table import UploadedFile

MAX_UNPACKED_BYTES = 32 * 1024 * 1024
"""10,000 offers with every column take about 12 MiB."""
MAX_COMPRESSION_RATIO = 100
"""Above `MIN_RATIO_BYTES`. Sheets compress by a factor of 5 to 20."""
MIN_RATIO_BYTES = 1024 * 1024
MAX_TAG_COUNT = 1_500_000
"""A cell has about four, and each takes up to 10 µs to parse."""
MAX_PART_COUNT = 1_000

_SIZE_ADVICE = "copy the rows to a new workbook, or save them as CSV"


class Relationship(NamedTuple):
    kind: str
    """The last segment of its type, such as "worksheet"."""
    part_name: str


class Package:
    def __init__(self, file: UploadedFile) -> None:
        self._parts = _unpack_archive(file)

    def read_relationships(self, part_name: str) -> dict[str, Relationship]:
        """Return them by ID. The `part_name` of the package itself is empty."""
        directory, file_name = posixpath.split(part_name)
        return {
            each.attrib["Id"]: Relationship(
                each.attrib["Type"].rpartition("/")[2], _resolve_part_name(directory, each.attrib["Target"])
            )
            for each in self.parse_part(_resolve_part_name(directory, f"_rels/{file_name}.rels"))
        }

    def parse_part(self, part_name: str | None) -> Element:
        """Return the root element, which has no children if the part is absent or empty."""
        content = self._parts.get(part_name or "")
        return ElementTree.fromstring(content) if content else Element("")

    def iterate_elements(self, part_name: str) -> Iterator[Element]:
        """Yield each element when it is complete, so that the caller can clear it."""
        return (element for _, element in ElementTree.iterparse(io.BytesIO(self._parts[part_name])))


def get_local_name(element: Element) -> str:
    return element.tag.rpartition("}")[2]


def _resolve_part_name(directory: str, target: str) -> str:
    """Part names are URIs that ignore case. Some writers separate their segments by backslashes."""
    return posixpath.normpath(posixpath.join("/", directory, unquote(target).replace("\\", "/"))).lower()


def _unpack_archive(file: UploadedFile) -> dict[str, bytes]:
    """Return the content by part name. `ZipFile.read` would ignore the declared size."""
    contents, tag_count = {}, 0
    with zipfile.ZipFile(io.BytesIO(file.content)) as archive:
        parts = archive.infolist()
        byte_count = sum(each.file_size for each in parts)
        if byte_count > min(MAX_UNPACKED_BYTES, max(MIN_RATIO_BYTES, MAX_COMPRESSION_RATIO * len(file.content))):
            raise InputError(
                f"{file}: it unpacks to {byte_count:,} bytes, and the limits are {MAX_UNPACKED_BYTES:,} bytes and "
                f"{MAX_COMPRESSION_RATIO} times its size; {_SIZE_ADVICE}"
            )
        if len(parts) > MAX_PART_COUNT:
            raise InputError(f"{file}: more than the limit of {MAX_PART_COUNT:,} parts; {_SIZE_ADVICE}")
        for part in parts:
            if part.compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED):
                raise zipfile.BadZipFile(f"compression method {part.compress_type}")
            with archive.open(part) as stream:
                contents[_resolve_part_name("", part.filename)] = content = stream.read(part.file_size)
            if (tag_count := tag_count + content.count(b"<")) > MAX_TAG_COUNT:
                raise InputError(f"{file}: more than the limit of {MAX_TAG_COUNT:,} XML tags; {_SIZE_ADVICE}")
    return contents
