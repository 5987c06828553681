"""Turns a submitted form into a command.

Invariant: a form's command ID is a hash of all its fields, one of which is random. The same submission therefore
applies once, on any replica, and a form that is edited and submitted again is a new command.
"""

import hashlib
import re
import secrets
from collections.abc import Callable, Sequence
from typing import NamedTuple
from urllib.parse import parse_qsl, urlencode

import msgspec

from fedbandit.coordinator.admin.handlers import submit_command
from fedbandit.coordinator.console import paths
from fedbandit.coordinator.console.change_warnings import encode_warnings
from fedbandit.coordinator.console.forms import CSRF_FIELD, Form
from fedbandit.coordinator.console.rendering import build_redirect
from fedbandit.coordinator.operator_changes.changes import Change, ChangePosition, Consequence, UpdateOffers, is_recall
from fedbandit.coordinator.operator_changes.consequences import UnconfirmedChangeError, compute_consequence_digest
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.state.commands import ApplyChange
from fedbandit.protocol.errors import InputError, ProtocolError
from fedbandit.protocol.limits import Count
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.server.http import HttpRequest, Response

MAX_LIST_QUERY_LENGTH = 4_000

_DATE_ORDER_ADVICE = re.compile(r" \(--date-order \w+\)")
"""These forms have no such option."""


class RejectedFormError(RefusedError):
    """Nothing was changed, and the user can correct the form, or confirm `consequences`."""

    def __init__(self, refusal: Refusal, consequences: Sequence[Consequence] = ()) -> None:
        super().__init__(refusal)
        self.consequences = consequences

    @property
    def status(self) -> int:
        return self.refusal.code.http_status


class Basis(msgspec.Struct, frozen=True):
    """The hidden fields of every form that makes a change. The position is that of the state which its page showed."""

    base_epoch: Count
    base_number: Count
    nonce: str


class AppliedChange(NamedTuple):
    command_id: str
    consequences: Sequence[Consequence] = ()
    """Empty for a repeated submission."""


def build_basis_fields(position: ChangePosition) -> dict[str, object]:
    return msgspec.structs.asdict(Basis(*position, secrets.token_hex(16)))


def describe_consequences(consequences: Sequence[Consequence]) -> dict[str, object]:
    """Return the values of the macro `confirm_consequences`. Its box confirms only the consequences that it shows."""
    return {"consequences": consequences, "consequence_digest": compute_consequence_digest(consequences)}


async def submit_form(
    coordinator: Coordinator,
    request: HttpRequest,
    form: Form,
    build_change: Callable[[], Change],
    conflict_message: str,
) -> AppliedChange:
    """Raises `RejectedFormError` for invalid input, or if the form's page was out of date.

    `build_change` is not called for a repeated submission, whose own effect could make it fail.
    """
    try:
        basis = msgspec.convert(form.fields, Basis, strict=False)
    except msgspec.ValidationError as error:
        raise ProtocolError(f"invalid form: {error}") from error
    fields = sorted(item for item in form.fields.items() if item[0] != CSRF_FIELD)
    command_id = hashlib.sha256(msgspec.json.encode([request.path, fields])).hexdigest()[:32]
    if command_id in coordinator.state.change_receipts:
        return AppliedChange(command_id)
    try:
        change, base = build_change(), ChangePosition(basis.base_epoch, basis.base_number)
        # A pause overwrites nothing, so only a reinstatement after the arrival of its request stops it.
        if is_pause := isinstance(change, UpdateOffers) and is_recall(change):
            base = coordinator.state.change_position
        command = ApplyChange(
            command_id,
            request.token_hash,
            change,
            keeps_period_start=True,
            base_position=base,
            is_retry=is_pause,
            interface="page",
        )
        reply = await submit_command(coordinator, command, form.fields.get("confirmation", False))
    except UnconfirmedChangeError as error:
        refusal = Refusal(RefusalCode.MALFORMED, "the change has consequences; check them, and tick the box to confirm")
        raise RejectedFormError(refusal, error.consequences) from error
    except InputError as error:
        raise RejectedFormError(Refusal(RefusalCode.MALFORMED, _DATE_ORDER_ADVICE.sub("", str(error)))) from error
    except RefusedError as error:
        if error.refusal.code is not RefusalCode.CONFLICT:
            raise
        raise RejectedFormError(Refusal(RefusalCode.CONFLICT, conflict_message)) from error
    return AppliedChange(command_id, reply.consequences)


def redirect_to_offers(request: HttpRequest, change: AppliedChange, list_query: str = "") -> Response:
    """`list_query` has the filters and the page number of the list from which the change was made."""
    parameters = dict(parse_qsl(list_query[:MAX_LIST_QUERY_LENGTH])) | {"applied": change.command_id}
    if messages := [each.message for each in change.consequences if not each.needs_confirmation]:
        parameters["warnings"] = encode_warnings(request, change.command_id, messages)
    return build_redirect(f"{paths.OFFERS}?{urlencode(parameters)}")
