"""The model section of a view, which can be empty or left over from an earlier release."""

import msgspec

from fedbandit.learning.view.model import FORMAT_VERSION, SegmentModel, decode_model
from fedbandit.protocol.codec import decode_message


class _Header(msgspec.Struct, array_like=True):
    format_version: int


def decode_published_model(data: bytes) -> SegmentModel | None:
    """Return None if `data` is empty or of an earlier version. The next estimate replaces it."""
    if not data or decode_message(data, _Header).format_version < FORMAT_VERSION:
        return None
    return decode_model(data)
