"""The users and their sessions in the replicated state.

Invariant: a name's record is that of its last addition or removal. A removed user keeps a record, so copies from any
epochs merge in any order, and none brings back a credential that another has removed.
"""

from collections.abc import Mapping
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from fedbandit.protocol.limits import MAX_ID_LENGTH

MAX_USER_COUNT = 1_000
MAX_USER_NAME_COUNT = 10_000
"""With the names of removed users."""

Role = Literal["viewer", "editor", "admin"]
UserName = Annotated[str, Meta(min_length=1, max_length=MAX_ID_LENGTH)]


class User(msgspec.Struct, frozen=True, gc=False):
    role: Role | None = None
    token_hash: bytes | None = None
    """Both are None after a removal."""


class UserRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    position: tuple[int, int]
    """The `ChangePosition` of the addition or removal."""
    time_ms: int
    user: User


class Session(msgspec.Struct, frozen=True, array_like=True, gc=False):
    token_hash: bytes
    """Of the credential that signed in. The session is valid only while that credential is."""
    start_ms: int


def merge_users(first: Mapping[str, UserRecord], second: Mapping[str, UserRecord]) -> dict[str, UserRecord]:
    newer = {name: each for name, each in second.items() if name not in first or each.position > first[name].position}
    return {**first, **newer}
