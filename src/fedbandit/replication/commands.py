"""Decodes a batch of commands whole, or not at all.

Invariant: no field of a committed command is ignored. A replica that dropped one would diverge from the others.
"""

import functools
from typing import Any, Generic, TypeVar

import msgspec
from msgspec import inspect

from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.version import VERSION

FIRST_STRICT_VERSION = 5
"""Records of earlier formats have fields that were removed since."""

CommandT = TypeVar("CommandT")


class CommandDecoder(Generic[CommandT]):
    def __init__(self, batch_type: type[list[CommandT]]) -> None:
        self._batch_type = batch_type
        self._decoder = msgspec.msgpack.Decoder(batch_type)

    @functools.cached_property
    def _type_info(self) -> inspect.Type:
        return inspect.type_info(self._batch_type)

    def decode_batch(self, encoded: bytes, format_version: int) -> list[CommandT]:
        """Raise `ProtocolError` for an unknown tag or field."""
        try:
            commands = self._decoder.decode(encoded)
            if format_version >= FIRST_STRICT_VERSION and not _is_reproduced(commands, encoded):
                _check_fields(msgspec.msgpack.decode(encoded), self._type_info)
        except msgspec.ValidationError as error:
            raise ProtocolError(
                f"the log has a command that version {VERSION} cannot apply whole ({error}); install the release that "
                "the other replicas run"
            ) from error
        return commands


def _is_reproduced(commands: list[Any], encoded: bytes) -> bool:
    """The common case, at the speed of the encoder. Only the array's own header can be of another width."""
    return _strip_array_header(encode_message(commands)) == _strip_array_header(encoded)


def _strip_array_header(encoded: bytes) -> bytes:
    return encoded[{0xDC: 3, 0xDD: 5}.get(encoded[0], 1) :]


def _check_fields(value: Any, info: inspect.Type) -> None:
    """`value` is the untyped form of a message that decodes as `info`. Other types refuse extra elements themselves."""
    if not isinstance(value, list | dict):
        return
    match info:
        case inspect.Metadata():
            _check_fields(value, info.type)
        case inspect.UnionType():
            for option in info.types:
                _check_fields(value, option)
        case inspect.StructType() if info.array_like and isinstance(value, list):
            if info.tag is None or value[0] == info.tag:
                if len(items := value[info.tag is not None :]) > len(info.fields):
                    raise msgspec.ValidationError(f"{info.cls.__name__} has the unknown field {len(items)}")
                for item, field in zip(items, info.fields, strict=False):
                    _check_fields(item, field.type)
        case inspect.StructType() if not info.array_like and isinstance(value, dict):
            if value.get(info.tag_field, info.tag) == info.tag:
                _check_named_fields({name: value[name] for name in value if name != info.tag_field}, info)
        case inspect.DataclassType() | inspect.TypedDictType() if isinstance(value, dict):
            _check_named_fields(value, info)
        case inspect.NamedTupleType() if isinstance(value, list):
            for item, field in zip(value, info.fields, strict=False):
                _check_fields(item, field.type)
        case inspect.TupleType() if isinstance(value, list):
            for item, item_type in zip(value, info.item_types, strict=True):
                _check_fields(item, item_type)
        case inspect.CollectionType() if isinstance(value, list):
            for item in value:
                _check_fields(item, info.item_type)
        case inspect.DictType() if isinstance(value, dict):
            for item in value.values():
                _check_fields(item, info.value_type)


def _check_named_fields(
    value: dict[str, Any], info: inspect.StructType | inspect.DataclassType | inspect.TypedDictType
) -> None:
    types = {field.encode_name: field.type for field in info.fields}
    for name, item in value.items():
        if name not in types:
            raise msgspec.ValidationError(f"{info.cls.__name__} has the unknown field {name!r}")
        _check_fields(item, types[name])
