"""The warnings on the page that follows a change.

Its consequences travel in the redirect's URL, so that any replica can show them. They are signed with the browser's
cookie, so that a link cannot put other text on the page.
"""

import base64
import hmac
from collections.abc import Sequence

from fedbandit.coordinator.console.cookies import get_cookie
from fedbandit.coordinator.operator_changes.changes import ChangePosition
from fedbandit.coordinator.reporting.messages import ReportContext
from fedbandit.coordinator.restore.settings_mirror import is_mirrored
from fedbandit.server.http import HttpRequest

MAX_WARNING_BYTES = 2_000
"""A proxy can limit a response's headers to 4 KiB."""

_MIRROR_WARNING = (
    "A restore can lose this change, because most replicas' settings.backup lack it. Ask an admin to run "
    "fedbandit status."
)


def encode_warnings(request: HttpRequest, command_id: str, messages: Sequence[str]) -> str:
    content = "\n".join(messages).encode()
    if len(content) > MAX_WARNING_BYTES:
        content = f"{content[:MAX_WARNING_BYTES].decode(errors='ignore')}…".encode()
    text = base64.urlsafe_b64encode(content).decode()
    return f"{text}.{_compute_signature(request, command_id, text)}"


def decode_warnings(request: HttpRequest, command_id: str, encoded: str) -> list[str]:
    """Return none unless `encode_warnings` wrote `encoded` for this browser and `command_id`."""
    text, _, signature = encoded.partition(".")
    expected = _compute_signature(request, command_id, text)
    if not (get_cookie(request) and hmac.compare_digest(signature.encode(), expected.encode())):
        return []
    return base64.urlsafe_b64decode(text).decode().splitlines()


def list_mirror_warnings(context: ReportContext, position: ChangePosition) -> list[str]:
    """The change at `position` is in effect either way."""
    state = context.state
    reported_counts = (report.replica_count for report in state.logged_time.reports.values())
    replica_count = max([len(context.config.replication.members), *reported_counts])
    return [] if is_mirrored(state, position, replica_count) else [_MIRROR_WARNING]


def _compute_signature(request: HttpRequest, command_id: str, text: str) -> str:
    return hmac.new(get_cookie(request).encode(), f"warnings {command_id} {text}".encode(), "sha256").hexdigest()[:32]
