"""The fields of a form that edits existing values.

Invariant: each field travels with the text that it showed, as `shown_NAME`. Only the fields that the user has edited
are parsed. A form that returns has the user's edits on top of the current values, and marks each value that has
changed, so its next submission may be based on the present.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

MULTILINE_NAMES = ("payload",)

_FIELD_TITLES = {"edited_id": "offer"} | {name: name for name in ("pause", "resume", "retire", "name", "role")}
"""Of the fields that have no `shown_NAME`, those that name a change."""


class Field(NamedTuple):
    name: str
    current_text: str
    text: str
    has_changed: bool
    """Whether `current_text` differs from what the submitted form showed."""
    is_multiline: bool
    error: str


def read_edits(submitted: Mapping[str, str], names: Iterable[str], *, is_new: bool = False) -> dict[str, str]:
    """With `is_new`, every field counts as edited."""
    return {
        name: _normalize_line_breaks(submitted[name]) if name in MULTILINE_NAMES else submitted[name].strip()
        for name in names
        if name in submitted and (is_new or submitted[name] != submitted.get(f"shown_{name}"))
    }


def build_fields(
    texts: Mapping[str, str], submitted: Mapping[str, str], error: str, other_edits: Mapping[str, str]
) -> dict[str, Field]:
    """`error` can start with the name of the invalid field. Another field has edited `other_edits`."""
    fields, edits = {}, read_edits(submitted, texts) | dict(other_edits)
    invalid_name, _, reason = error.partition(" ")
    for name, text in texts.items():
        # A browser drops the line breaks from a single-line field, which must not count as an edit.
        current = _normalize_line_breaks(text) if name in MULTILINE_NAMES else " ".join(text.splitlines())
        has_changed = _normalize_line_breaks(submitted.get(f"shown_{name}", current)) != current
        own_error = reason if invalid_name.removesuffix(":") == name else ""
        fields[name] = Field(name, current, edits.get(name, current), has_changed, name in MULTILINE_NAMES, own_error)
    return fields


def describe_submission(submitted: Mapping[str, str]) -> list[str]:
    """Return a line for each field that says what a form changes, for a page that submits it again."""
    if "change" in submitted:
        return ["the flyer of the preview"]
    return [
        f"{_FIELD_TITLES.get(name, name)}: {text or 'none'}"
        for name, text in submitted.items()
        if text != submitted.get(f"shown_{name}", "" if name in _FIELD_TITLES else text)
    ]


def _normalize_line_breaks(text: str) -> str:
    """A browser submits each as CRLF."""
    return text.replace("\r\n", "\n").replace("\r", "\n")
