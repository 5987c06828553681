"""MessagePack for messages and TOML for configuration files, with errors that name the cause."""

import functools
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from fedbandit.protocol.errors import ConfigurationError, ProtocolError

T = TypeVar("T")

CONTENT_TYPE = "application/msgpack"

encode_message = msgspec.msgpack.Encoder().encode


_get_decoder: Callable[[Any], msgspec.msgpack.Decoder[Any]] = functools.cache(msgspec.msgpack.Decoder)


def decode_message(data: bytes | memoryview, message_type: type[T]) -> T:
    try:
        message: T = _get_decoder(message_type).decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"invalid {message_type.__name__} message: {error}") from error
    return message


def decompress_bytes(data: bytes, max_bytes: int) -> bytes:
    decompressor = zlib.decompressobj()
    try:
        content = decompressor.decompress(data, max_bytes)
    except zlib.error as error:
        raise ProtocolError(f"invalid compressed data: {error}") from error
    if not decompressor.eof:
        raise ProtocolError(f"the compressed data is incomplete or exceeds {max_bytes} bytes")
    return content


def load_toml(path: Path, config_type: type[T]) -> T:
    try:
        return msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=config_type)
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ConfigurationError(f"invalid configuration file {path}: {error}") from error
