"""A revoked gateway serves nothing. Every other promise holds through a gateway as it does without one."""

from collections.abc import Iterator

from tests.faults import events
from tests.faults.history import History

REVOCATION_DELAY_S = 1.0


def check_revoked_gateways_serve_nothing(history: History) -> Iterator[str]:
    """From 1 s after its confirmed revocation, a gateway answers no request from the state, also after a restore."""
    probes = [each for each in history.exchanges if each.header.store_id == "probes" and each.version is not None]
    for revocation in history.get_events(events.GatewayRevoked):
        start_s = revocation.start_s + REVOCATION_DELAY_S
        served = [
            each
            for each in probes
            if each.sent.replica_url == revocation.url
            and start_s < each.sent.time_s
            and each.received_s < revocation.time_s
        ]
        if served:
            yield f"{len(served)} requests were served after the revocation at {revocation.start_s:.3f}: {served[-1]}"
