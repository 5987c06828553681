"""The core's side of the gateways' links: it checks each one's token, and divides its queue between the busy ones."""

import math
import time
from collections import Counter
from collections.abc import Mapping

from fedbandit.coordinator.state.gateways import Gateway
from fedbandit.protocol.codec import encode_message
from fedbandit.server.core_link import MAX_FORWARDED_HOLD_COUNT, Window, divide_window
from fedbandit.server.gateway.messages import REVOKED_REFUSAL, Grant, LinkCheck
from fedbandit.server.hold_messages import TICKET_STATUS
from fedbandit.server.http import Response
from fedbandit.server.replica_status import GatewayLinks

LINK_EXPIRY_S = 1.0


class GatewayLinkTable:
    def __init__(self, response_counts: Counter[int]) -> None:
        """`response_counts` also gets the gateways' own refusals."""
        self._response_counts = response_counts
        self._checks: dict[bytes, tuple[float, LinkCheck]] = {}
        """By link ID, the last one that was granted and its time, oldest first."""
        self._busy_ids: set[bytes] = set()
        """The links that use at least half of an even share. The others together use less than half of the queue."""
        self._held_count = 0
        """The sum over `_checks`."""

    def answer_check(self, check: LinkCheck, gateways: Mapping[str, Gateway] | None) -> Response:
        """`gateways` is None while the replica serves no stores."""
        self._remove_link(check.link_id)
        self._remove_expired_links()
        if gateways is None:
            grant = Grant(None, "the replica is not ready")
        elif all(check.token_hash != each.token_hash for each in gateways.values()):
            grant = Grant(None, REVOKED_REFUSAL)
        else:
            self._checks[check.link_id] = time.monotonic(), check
            self._held_count += check.load.held_count
            self._response_counts.update(check.load.refusal_counts)
            even_window = divide_window(len(self._checks))
            hold_count = self._divide_holds(check.load.held_count, even_window.hold_count)
            grant = Grant(Window(divide_window(len(self._busy_ids) + 1).request_count, hold_count))
            if 2 * check.open_count >= even_window.request_count:
                self._busy_ids.add(check.link_id)
        return Response(TICKET_STATUS, encode_message(grant))

    def describe_gateways(self, gateways: Mapping[str, Gateway]) -> tuple[GatewayLinks, ...]:
        self._remove_expired_links()
        return tuple(self._describe_gateway(name, gateway) for name, gateway in sorted(gateways.items()))

    def _divide_holds(self, held_count: int, even_count: int) -> int:
        """Half of the holds' window is divided evenly, and half by the links' holds, which a new model ends at once."""
        if self._held_count <= 0:
            return even_count
        return math.ceil((even_count + MAX_FORWARDED_HOLD_COUNT * held_count / self._held_count) / 2)

    def _describe_gateway(self, name: str, gateway: Gateway) -> GatewayLinks:
        checks = [check for _, check in self._checks.values() if check.token_hash == gateway.token_hash]
        if not checks:
            return GatewayLinks(name, gateway.url)
        held_count = sum(check.load.held_count for check in checks)
        version, expiry_s = checks[0].version, checks[0].certificate_expiry_s
        replica_hosts = min((check.replica_hosts for check in checks), key=len)
        stalled_count = sum(check.load.is_stalled for check in checks)
        return GatewayLinks(
            name, gateway.url, len(checks), held_count, version, expiry_s, replica_hosts, stalled_count=stalled_count
        )

    def _remove_expired_links(self) -> None:
        expiry_s = time.monotonic() - LINK_EXPIRY_S
        while self._checks and self._checks[link_id := next(iter(self._checks))][0] < expiry_s:
            self._remove_link(link_id)

    def _remove_link(self, link_id: bytes) -> None:
        if (entry := self._checks.pop(link_id, None)) is not None:
            self._held_count -= entry[1].load.held_count
        self._busy_ids.discard(link_id)
