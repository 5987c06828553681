"""The store API without I/O: parses a request into a command, and answers it from the state."""

import functools
import itertools
import math
from typing import Any, NamedTuple

import msgspec

from fedbandit.coordinator.caps.records import ClaimGeneration, ClaimQuotas
from fedbandit.coordinator.caps.serving import build_quota_grant, has_current_quotas, report_newer_generation
from fedbandit.coordinator.caps.transitions import check_claim
from fedbandit.coordinator.serving.sections import (
    EMPTY_SECTION,
    MAX_HELD_RECALL_BYTES,
    ReplySections,
    SectionCache,
    get_catalogue_tag,
)
from fedbandit.coordinator.serving.witnesses import build_witness
from fedbandit.coordinator.state.accounts import Account, RetainedGrant
from fedbandit.coordinator.state.commands import ContactUpdate, Merge, Resend, Reserve
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.logged_time import to_milliseconds
from fedbandit.coordinator.state.store_catalogues import StoreCatalogue
from fedbandit.coordinator.state.uploads import (
    UNAUTHENTICATED,
    CheckResult,
    authenticate_store,
    check_merge,
    check_resend,
    check_reserve,
)
from fedbandit.protocol import messages
from fedbandit.protocol.catalogue_formats import WHOLE_CATALOGUE_FORMAT
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.increment import Increment, compute_digest
from fedbandit.protocol.own_budget import OwnBudget
from fedbandit.protocol.quotas import QuotaGrant, QuotaHolder
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.protocol.store_profile import EMPTY_PROFILE, StoreProfile, compute_profile_tag
from fedbandit.protocol.view import (
    MAX_PART_BYTES,
    Checksum,
    KnownSections,
    Section,
    View,
    Witness,
    compute_checksum,
    compute_urls_tag,
)
from fedbandit.server.http import UNAVAILABLE, RequestParser, Response, encode_refusal
from fedbandit.server.shared_ranges import mark_larger_section

UNAVAILABLE_RESPONSE = encode_refusal(UNAVAILABLE)

_section_cache = SectionCache()
"""Its keys are hashes of its inputs, so every state in this process can share it."""


class Audience(NamedTuple):
    """What decides a store's sections. An `Account` has these fields too."""

    segment: str
    is_holdout: bool


class StoreRequest(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=1):
    store_id: str
    token_hash: bytes
    command: Reserve | Merge | Resend | ClaimQuotas | None
    """None for a download that names no holder of quotas."""
    known: KnownSections | None
    """None for a reservation, whose reply has no view."""
    client_version: str | None = None
    """Only a download states it."""
    hold: messages.Hold | None = None
    held_s: float = 0.0
    """From the request's arrival until the ingress forwarded it."""
    is_held: bool = False
    """Whether the store sent `hold`, which is None if the ingress has ended the hold early."""
    estimates_delay_s: float = 0.0
    """While `held_s` is less, the reply has a new model only together with a new catalogue."""
    is_budget_exhausted: bool | None = None
    """Only a download states it."""
    own_budget: OwnBudget | None = None
    """The same."""
    has_waited: bool = False
    """Whether the ingress has held it with a ticket. Its store may have abandoned it, and sent newer requests."""


def parse_view_request(token_hash: bytes, body: bytes) -> StoreRequest:
    request = decode_message(body, messages.ViewRequest)
    reported, cursor = request.known.quota_holder, request.known.quota_cursor
    holder = None if reported is None else QuotaHolder(reported.holder_id, reported.rate_class, reported.is_settled)
    return StoreRequest(
        request.store_id,
        token_hash,
        None if holder is None or cursor is None else ClaimQuotas(request.store_id, token_hash, holder, cursor),
        request.known,
        client_version=request.client_version,
        hold=request.hold,
        is_held=request.hold is not None,
        estimates_delay_s=_get_estimates_delay_s(request),
        is_budget_exhausted=request.is_budget_exhausted,
        own_budget=request.own_budget,
    )


def _get_estimates_delay_s(request: messages.ViewRequest) -> float:
    if (hold := request.hold) is None:
        return 0.0
    if hold.estimates_delay_s > hold.timeout_s:
        return math.inf
    # A store of 0.3.0 takes any other reply for a complete view, even one that ends its hold early.
    return 0.0 if request.known.catalogue_format == WHOLE_CATALOGUE_FORMAT else hold.estimates_delay_s


def parse_reserve_request(token_hash: bytes, body: bytes) -> StoreRequest:
    request = decode_message(body, messages.ReserveRequest)
    command = Reserve(
        request.store_id,
        token_hash,
        request.sequence,
        request.digest,
        request.cost,
        request.period_index,
        request.granted_epoch,
        request.has_keyless,
        waives_resend_limits=True,
        limits_sequence=True,
    )
    return StoreRequest(request.store_id, token_hash, command, None)


def parse_upload_request(token_hash: bytes, body: bytes) -> StoreRequest:
    request = decode_message(body, messages.UploadRequest)
    command = _parse_increment(request.store_id, token_hash, request.sealed_bytes, was_acknowledged=False)
    return StoreRequest(request.store_id, token_hash, command, request.known)


def parse_resend_request(token_hash: bytes, body: bytes) -> StoreRequest:
    request = decode_message(body, messages.ResendRequest)
    store_id, commands = request.store_id, []
    for resent in request.increments:
        merge = _parse_increment(
            store_id, token_hash, resent.sealed_bytes, was_acknowledged=True, granted_epoch=resent.granted_epoch
        )
        reserve = Reserve(
            store_id,
            token_hash,
            merge.sequence,
            merge.digest,
            merge.count_cost + merge.sum_cost,
            resent.period_index,
            resent.granted_epoch,
            merge.keyless_count != 0,
            waives_resend_limits=True,
            limits_sequence=True,
        )
        commands.append((reserve, merge))
    if any(earlier.sequence >= later.sequence for (earlier, _), (later, _) in itertools.pairwise(commands)):
        raise ProtocolError("the sequence numbers of the increments are not ascending")
    return StoreRequest(store_id, token_hash, Resend(tuple(commands), stops_at_conflict=True), request.known)


def _parse_increment(
    store_id: str, token_hash: bytes, sealed_bytes: bytes, *, was_acknowledged: bool, granted_epoch: int = 0
) -> Merge:
    increment = decode_message(sealed_bytes, Increment)
    if increment.store_id != store_id:
        raise ProtocolError(f"the increment's store_id {increment.store_id!r} differs from {store_id!r}")
    return Merge(
        store_id,
        token_hash,
        increment.sequence,
        compute_digest(sealed_bytes),
        increment.count_cost,
        increment.sum_cost,
        to_milliseconds(increment.evidence_start_s),
        to_milliseconds(increment.evidence_end_s),
        increment.checkouts_per_day,
        increment.offer_ids,
        increment.decision_counts,
        increment.noised_values,
        increment.envelope,
        increment.keyless_count,
        to_milliseconds(increment.wait_s),
        increment.slot_id,
        was_acknowledged,
        None if increment.envelope else compute_checksum(increment.list_rows()).fingerprint,
        granted_epoch,
        corrects_time=was_acknowledged,
    )


PARSERS: dict[str, RequestParser] = {
    messages.VIEW_PATH: parse_view_request,
    messages.RESERVE_PATH: parse_reserve_request,
    messages.UPLOAD_PATH: parse_upload_request,
    messages.RESEND_PATH: parse_resend_request,
}
PARSERS |= {path.replace(messages.PATH_PREFIX, messages.PREVIOUS_PATH_PREFIX): each for path, each in PARSERS.items()}


def add_generation(state: CoordinatorState, request: StoreRequest) -> StoreRequest:
    """Add it to a claim, once every replica can read it in the log."""
    if type(request.command) is not ClaimQuotas or state.cluster_version < 6:
        return request
    return msgspec.structs.replace(request, command=build_claim_with_generation(request))


def build_claim_with_generation(request: StoreRequest) -> ClaimGeneration:
    claim, known = request.command, request.known
    assert type(claim) is ClaimQuotas and known is not None and known.quota_holder is not None
    return ClaimGeneration(claim.store_id, claim.token_hash, claim.holder, claim.cursor, known.quota_holder.generation)


def check_request(state: CoordinatorState, request: StoreRequest) -> CheckResult | None:
    """Check the request's command, as in `uploads`. Return None for a download or a resend that gets a reply."""
    command = request.command
    if type(command) is Reserve:
        return check_reserve(state, command)
    if type(command) is Merge:
        return check_merge(state, command)
    if isinstance(command, ClaimQuotas) and not request.has_waited:  # A wiped store's earlier state can have sent it.
        return check_claim(state, command)
    if isinstance(command, Resend):
        results = check_resend(state, command)
        if account := next((each for each in results if isinstance(each, Account)), None):
            return account
        return None if any(isinstance(each, RetainedGrant) or _is_superseded(each) for each in results) else results[0]
    return None if authenticate_store(state, request.store_id, request.token_hash) else UNAUTHENTICATED


def build_contact_update(
    state: CoordinatorState, account: Account, request: StoreRequest, *, is_served: bool
) -> ContactUpdate | None:
    """A reply can be lost, so only the store's next request confirms the catalogue in it."""
    if (known := request.known) is None or request.has_waited:
        return None
    is_current = has_current_catalogue(state, account, known) and has_current_profile(account, known.profile_tag)
    tag = state.get_store_catalogue(account).tag if is_current else b""
    if not is_served:
        return ContactUpdate(False, tag, request.is_budget_exhausted)
    return ContactUpdate(True, tag, request.is_budget_exhausted, request.client_version, request.own_budget)


def has_current_profile(account: Account, profile_tag: bytes | None) -> bool:
    return profile_tag is None or profile_tag == compute_profile_tag(account.profile)


def is_hold_valid(state: CoordinatorState, audience: Audience | Account, known: KnownSections) -> bool:
    """Return whether the store lacks at most the model."""
    is_time_current = known.time_correction_number in (None, state.logged_time.correction_number)
    is_current = is_time_current and has_current_quotas(state, known)
    return is_current and has_current_catalogue(state, audience, known)


def build_notice(
    state: CoordinatorState, audience: Audience, known: KnownSections, witness_key: bytes = b""
) -> messages.ViewReply | None:
    """Return the reply that brings a recall to every held download with `audience` and `known`, if there is one."""
    catalogue = state.get_segment_catalogue(audience.segment, audience.is_holdout)
    sections = _section_cache.select_notice_without_patch(known, catalogue, len(state.list_populated_segments()))
    if sections is None and not has_current_catalogue(state, audience, known):
        sections = _section_cache.select_notice(known, catalogue, state.version.epoch)
    if sections is None:
        return None
    return messages.ViewReply(
        _assemble_view(state, sections, Checksum(), build_witness(state, None, witness_key)), None
    )


def answer_request(state: CoordinatorState, request: StoreRequest, witness_key: bytes = b"") -> Response | None:
    """Return the response, or None if the request's command must be applied first."""
    result = check_request(state, request)
    if type(result) is Account:
        return None
    if type(result) is Refusal:
        return encode_refusal(result)
    account = state.accounts[request.store_id]
    ledger = state.build_ledger(account)
    reply: messages.Message
    view: View | None = None
    if isinstance(result, RetainedGrant):
        if request.known is None:
            reply = messages.Grant(result.sequence, result.digest, state.version, ledger)
        else:
            view = build_view(state, account, request, witness_key)
            reply = messages.UploadReply(_build_acknowledgement(result), view, ledger)
    elif isinstance(request.command, Resend):
        results = check_resend(state, request.command)
        acknowledgements = tuple(_build_acknowledgement(each) for each in results if isinstance(each, RetainedGrant))
        digests = [merge.digest for _, merge in request.command.commands]
        superseded_digests = tuple(itertools.compress(digests, map(_is_superseded, results)))
        view = build_view(state, account, request, witness_key)
        reply = messages.ResendReply(acknowledgements, superseded_digests, view, ledger)
    else:
        view = build_view(state, account, request, witness_key)
        reply = messages.ViewReply(view, ledger, request.held_s)
    response = Response(200, encode_message(reply))
    if view is None:
        return response
    model = state.segments[account.segment].estimates
    return mark_larger_section(response, model if view.estimates is model.encoded else None, view.patch_part)


def _is_superseded(result: CheckResult) -> bool:
    return isinstance(result, Refusal) and result.code is RefusalCode.SUPERSEDED


def _build_acknowledgement(grant: RetainedGrant) -> messages.Acknowledgement:
    assert grant.merged_version is not None
    return messages.Acknowledgement(grant.sequence, grant.digest, grant.merged_version)


def get_catalogue(state: CoordinatorState, audience: Audience | Account) -> StoreCatalogue:
    catalogue = state.get_segment_catalogue(audience.segment, audience.is_holdout)
    _section_cache.retain_catalogue(catalogue)
    return catalogue


def has_current_catalogue(state: CoordinatorState, audience: Audience | Account, known: KnownSections) -> bool:
    return known.catalogue_tag == get_catalogue_tag(get_catalogue(state, audience), known)


def has_prepared_sections(state: CoordinatorState, account: Account, known: KnownSections) -> bool:
    return _section_cache.is_prepared(known, state.get_store_catalogue(account))


def get_model(state: CoordinatorState, audience: Audience | Account, known: KnownSections) -> Section:
    if audience.is_holdout:
        return EMPTY_SECTION
    return _section_cache.convert_model(state.segments[audience.segment].estimates, known)


def build_view(state: CoordinatorState, account: Account, request: StoreRequest, witness_key: bytes) -> View:
    view, fits_grant = build_view_without_grant(state, account, request, witness_key)
    if view.lacks_catalogue or view.lacks_estimates:
        return view
    assert request.known is not None
    grant = report_newer_generation(state, account.index, request.known)
    if grant is None and fits_grant and isinstance(request.command, ClaimQuotas):
        grant = build_quota_grant(state, account.index, request.known)
    return view if grant is None else add_quota_grant(view, grant)


def add_quota_grant(view: View, grant: QuotaGrant) -> View:
    return msgspec.structs.replace(view, quota_grant=grant, lacks_quotas=False)


def build_view_without_grant(
    state: CoordinatorState, account: Account, request: StoreRequest, witness_key: bytes
) -> tuple[View, bool]:
    """Also return whether it `lacks_quotas`, and has space for them."""
    known, segment = request.known, state.segments[account.segment]
    assert known is not None
    catalogue, model = get_catalogue(state, account), get_model(state, account, known)
    profile = None if has_current_profile(account, known.profile_tag) else account.profile or EMPTY_PROFILE
    needs_complete_view = profile is not None or not has_current_quotas(state, known)
    has_catalogue = known.catalogue_tag == get_catalogue_tag(catalogue, known)
    if request.held_s < request.estimates_delay_s and has_catalogue and not needs_complete_view:
        sections = ReplySections(lacks_estimates=known.estimates_tag != model.tag)
    else:
        sections = _section_cache.select_sections(known, catalogue, model, state.version.epoch, is_held=request.is_held)
    has_new_profile = profile is not None and bool(known.served_epoch)  # It can withdraw offers, like a patch.
    if has_new_profile and len(sections.estimates or b"") > MAX_HELD_RECALL_BYTES:
        sections = sections._replace(estimates=None, lacks_estimates=True)
    has_part = has_new_profile or not has_catalogue or sections.patch_part is not None
    must_be_small = has_part and known.max_part_bytes < MAX_PART_BYTES
    checksum: Any = (segment.row_count, segment.fingerprint)  # Encodes like a `Checksum`, which is slower to create.
    for name in account.past_segments:
        checksum = state.segments[name].checksum.add(Checksum(*checksum))
    urls, urls_tag = _encode_store_urls(state.list_store_urls())
    witness = build_witness(state, account, witness_key)
    omits_urls = known.urls_tag in (None, urls_tag) or (must_be_small and len(urls) > MAX_HELD_RECALL_BYTES)
    view = _assemble_view(state, sections, checksum, witness, None if omits_urls else urls, profile)
    if sections.lacks_catalogue or sections.lacks_estimates or has_current_quotas(state, known):
        return view, False
    return msgspec.structs.replace(view, lacks_quotas=True), not must_be_small


@functools.lru_cache(1)
def _encode_store_urls(urls: tuple[str, ...]) -> tuple[bytes, bytes]:
    encoded = encode_message(urls) if urls else b""
    return encoded, compute_urls_tag(encoded)


def _assemble_view(
    state: CoordinatorState,
    sections: ReplySections,
    checksum: Checksum,
    witness: Witness,
    store_urls: bytes | None = None,
    profile: StoreProfile | None = None,
) -> View:
    return View(
        state.version,
        state.logged_time.time_ms / 1000,
        sections.catalogue,
        sections.estimates,
        checksum,
        state.logged_time.compute_disputed_lag_s(),
        state.logged_time.correction_number,
        witness,
        sections.offer_state,
        sections.patch_part,
        sections.lacks_catalogue,
        sections.lacks_estimates,
        store_urls,
        profile,
        has_claims=bool(state.quotas.reports or state.offer_grants),
    )
