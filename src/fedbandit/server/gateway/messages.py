"""A link: the frames of a `Channel`, over TLS, between a gateway's worker and a replica's worker.

Invariant: a gateway sends no command of the log, only what stores have sent it. The replica parses that like a direct
request, so a gateway can do no more than the stores whose tokens it has seen, and can be of another version. A token's
hash, which backups hold, counts only until the upgrade from 0.4.0 is finalized.
"""

from typing import Annotated

import msgspec
from msgspec import Meta

from fedbandit.protocol.limits import MAX_REQUEST_BYTES, Count, Digest, Seconds, Version
from fedbandit.protocol.messages import Hold
from fedbandit.protocol.own_budget import OwnBudget
from fedbandit.protocol.store_config import Token
from fedbandit.protocol.view import KnownSections
from fedbandit.server.core_link import Window

LINK_FORMAT = 1
MAX_HELLO_BYTES = 2_000
"""Five host names of 253 characters fit."""
MAX_FRAME_BYTES = 16 * 1024 * 1024
"""Of a gateway's frames. A worker's `HoldQuery` fits, even with a group for each of 100,000 holds."""
MAX_BATCH_BYTES = 64 * 1024
"""Of a frame with several messages, which arrive only together."""
GRANT_INTERVAL_S = 0.1
MAX_READY_INTERVAL_COUNT = 50
"""A worker is stalled after this many intervals without a response, a ping's answer or a report of its load."""
PING_PATH = ""
"""A replica's worker refuses it at once, as any unknown path."""
REVOKED_REFUSAL = "the token in gateway.toml is unknown or revoked; see `fedbandit gateways list`"

RefusalCounts = Annotated[dict[Annotated[int, Meta(ge=400, le=599)], Count], Meta(max_length=32)]


class Hello(msgspec.Struct, frozen=True, array_like=True, tag=-10):
    """The first message. The next one follows the first `Grant`."""

    link_format: int
    token: Token
    version: Version
    certificate_expiry_s: Seconds
    replica_hosts: tuple[str, ...] = ()
    """Of the addresses in its gateway.toml that it started with. Empty if they are unknown."""
    relays_tokens: bool = False
    """Whether it sets `RelayedRequest.token`, which 0.4.0 does not."""


class WorkerLoad(msgspec.Struct, frozen=True, array_like=True, tag=-11):
    held_count: Count
    refusal_counts: RefusalCounts
    """As in `Heartbeat`."""
    is_stalled: bool = False
    """Whether the worker admits no store, or its requests are late. False from release 0.4.0."""


class RelayedRequest(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=-12):
    """A store's request. The fields after `body` are for `HeldDownloads`, which sets `hold` and the waiting times."""

    path: Annotated[str, Meta(max_length=100)]
    token_hash: Digest
    body: Annotated[bytes, Meta(max_length=MAX_REQUEST_BYTES)]
    store_id: str = ""
    hold: Hold | None = None
    known: KnownSections | None = None
    client_version: str | None = None
    is_budget_exhausted: bool = False
    own_budget: OwnBudget | None = None
    held_s: Seconds = 0.0
    has_waited: bool = False
    token: str = ""


class Grant(msgspec.Struct, frozen=True):
    """The core's verdict on a link, every `GRANT_INTERVAL_S`."""

    window: Window | None
    """None ends the link."""
    refusal: str = ""
    core_cpu_s: float = 0.0


class LinkCheck(msgspec.Struct, frozen=True, array_like=True, tag=-3):
    """From the replica's worker to its core, which responds with a `Grant`."""

    link_id: bytes
    token_hash: bytes
    version: str
    certificate_expiry_s: float
    load: WorkerLoad
    open_count: int = 0
    """The link's requests that wait for the core."""
    replica_hosts: tuple[str, ...] = ()
