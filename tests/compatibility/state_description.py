"""Describes a coordinator's state alike in every release."""

import msgspec

from fedbandit.protocol.codec import encode_message

DERIVED_NAMES = {"segments", "flushed_evidence", "row_buffer", "store_catalogues", "store_index"}


def describe_state(state, view_rows):
    """Return the replicated state in MessagePack's plain types. `view_rows` is that of the release's `evidence`."""
    rows = view_rows(bytes(state.evidence))
    fields = {name: value for name, value in msgspec.structs.asdict(state).items() if name not in DERIVED_NAMES}
    fields["accounts"] = dict(state.accounts)
    fields["evidence"] = {name: rows[name].tolist() for name in rows.dtype.names}
    fields["segments"] = {name: (state.get_totals(name), item.checksum) for name, item in state.segments.items()}
    return msgspec.msgpack.decode(encode_message(fields))


def is_struct(values):
    """A struct, unlike a collection, has `values` of several types."""
    return len(set(map(type, values))) > 1


def remove_new_fields(value, released):
    """A later release may append fields to a struct. Collections, such as the accounts, must keep their size."""
    if isinstance(value, dict) and isinstance(released, dict):
        keys = value.keys() & released.keys() if is_struct(value.values()) else value
        return {key: remove_new_fields(value[key], released.get(key)) for key in keys}
    if isinstance(value, list) and isinstance(released, list) and (len(value) == len(released) or is_struct(value)):
        return list(map(remove_new_fields, value, released))
    return value
