"""Detects IDs that a spreadsheet program has changed, as it does when it drops leading zeros."""

import re
import unicodedata
from collections.abc import Iterable

from fedbandit.protocol.errors import InputError


def check_respelled_ids(column_name: str, added_ids: Iterable[str], absent_ids: Iterable[str]) -> None:
    """Adding 7 for the absent 007 would give one store a second budget, or list one offer twice."""
    absent_by_key = {_normalize_id(absent_id): absent_id for absent_id in absent_ids}
    for added_id in added_ids:
        if existing_id := absent_by_key.get(_normalize_id(added_id)):
            raise InputError(
                f"{column_name} {added_id!r} differs from the existing {existing_id!r} only in leading zeros, "
                "number formatting or case; format the column as text and correct it, or list both in one file "
                "if they are different"
            )


def _normalize_id(identifier: str) -> str:
    identifier = re.sub(r"[.,]0{1,2}\Z", "", unicodedata.normalize("NFKC", identifier).casefold())
    return re.sub(r"(?<=\d)[,. '\u2019](?=\d{3}\b)", "", identifier).lstrip("'+0")
