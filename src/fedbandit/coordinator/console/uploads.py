"""A form's spreadsheet, with the options for reading it."""

import re

import msgspec

from fedbandit.coordinator.console.forms import Form
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import MAX_OFFER_COUNT
from fedbandit.spreadsheets.readers import CsvOptions
from fedbandit.spreadsheets.table import UploadedFile
from fedbandit.spreadsheets.time_cells import load_time_zone

MAX_UPLOAD_BYTES = 8 * 1024 * 1024
MAX_FILE_NAME_LENGTH = 100

CHOICES = {
    "decimal_mark": {"": "as the file shows", ".": ". as in 1,234.50", ",": ", as in 1.234,50"},
    "date_order": {"": "as the file shows", "dmy": "dmy: 31/01/27", "mdy": "mdy: 01/31/27", "ymd": "ymd: 27/01/31"},
    "encoding": {"utf-8": "utf-8: CSV UTF-8", "cp1252": "cp1252: Excel's plain CSV", "utf-16": "utf-16: Unicode Text"},
}
"""The label of each value. The first is the default."""
_OPTION = re.compile(r"(pass )?--(encoding|decimal-mark|date-order|sheet)\b")


class Upload(msgspec.Struct, frozen=True):
    file: UploadedFile
    encoding: str
    decimal_mark: str | None
    date_order: str | None
    time_zone_name: str
    sheet_name: str | None

    def build_options(self) -> CsvOptions:
        time_zone, max_error_count = load_time_zone(self.time_zone_name), MAX_OFFER_COUNT + 1
        return CsvOptions(
            self.encoding, self.decimal_mark, self.date_order, time_zone, max_error_count, self.sheet_name
        )


def build_upload(form: Form) -> Upload:
    name, content = form.files.get("file", ("", b""))
    if not name:
        raise InputError("choose a file")
    if len(content) > MAX_UPLOAD_BYTES:
        raise InputError(f"the file has {len(content):,} bytes, and the limit is {MAX_UPLOAD_BYTES:,}")
    choices = {key: form.fields.get(key, next(iter(labels))) for key, labels in CHOICES.items()}
    for key, value in choices.items():
        if value not in CHOICES[key]:
            raise InputError(f"{key} {value[:20]!r} is not one of {list(CHOICES[key])}")
    return Upload(
        UploadedFile("".join(filter(str.isprintable, name[:MAX_FILE_NAME_LENGTH])), content),
        choices["encoding"],
        choices["decimal_mark"] or None,
        choices["date_order"] or None,
        form.fields.get("time_zone", "").strip() or "UTC",
        form.fields.get("sheet") or None,
    )


def name_fields(error: str) -> str:
    """Replace each option of the command line by its field of the form."""
    return _OPTION.sub(
        lambda match: f"{'choose ' if match[1] else ''}\u201c{match[2].replace('-', ' ').capitalize()}\u201d", error
    )
