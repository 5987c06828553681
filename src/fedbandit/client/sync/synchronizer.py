"""The store's side of the protocol with the coordinator, without I/O: what to send when, and what a reply means.

Invariants:
- Requests and their times depend only on replies, the clock, the random source and the sealed bytes.
- A reply is used only if its version is at least that of every earlier reply.
- A view is accepted only if it is complete, and includes every acknowledged increment. It withholds offers in any case.
  If the coordinator keeps resends waiting, the store serves its offers too, under the last accepted version and age.
- An acknowledgement counts only with a complete view. Until then, the same request fetches the remaining sections.
- Uploads delay a download that is due by at most `MAX_DOWNLOAD_DELAY_REAL_S`, two requests and a backoff.
  An acknowledgement's view replaces that download, unless it lacks quotas.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from http import HTTPStatus

from fedbandit.client.budget.accountant import Accountant
from fedbandit.client.budget.sealed_increments import IncrementState, SealedIncrement
from fedbandit.client.offers.view_receiver import ViewReceiver
from fedbandit.client.offers.views import DecodedView, LatestCatalogue, save_view
from fedbandit.client.offers.withholding import is_restriction
from fedbandit.client.quotas.store_quotas import StoreQuotas
from fedbandit.client.storage.records import Records, Section
from fedbandit.client.sync.download_schedule import DownloadSchedule
from fedbandit.client.sync.failover import MAX_BACKOFF_S, Failover, FailureScope, select_learned_urls
from fedbandit.client.sync.uploader import Uploader
from fedbandit.client.timeline import Timeline
from fedbandit.protocol import messages
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.clock import HOUR_S
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError, StorageError
from fedbandit.protocol.limits import MAX_INCREMENTS_PER_RESEND
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.protocol.version import VERSION
from fedbandit.protocol.view import View, ViewVersion

MAX_RETRY_AFTER_S = HOUR_S
MIN_PENDING_POLL_INTERVAL_S = 1.0
MAX_DOWNLOAD_DELAY_REAL_S = 10.0
MAX_ERROR_LENGTH = 500
MAX_RESEND_WAIT_REAL_S = 20.0
_FINAL_CODES = (
    RefusalCode.CONFLICT,
    RefusalCode.SUPERSEDED,
    RefusalCode.BUDGET_EXHAUSTED,
    RefusalCode.MALFORMED,
    RefusalCode.TOO_LARGE,
)
_PATHS = {
    messages.ReserveRequest: messages.RESERVE_PATH,
    messages.UploadRequest: messages.UPLOAD_PATH,
    messages.ResendRequest: messages.RESEND_PATH,
}


@dataclass(frozen=True, slots=True)
class Request:
    replica_url: str
    """Once it has a reply, the URL that answered, which may be that of a hedge."""
    path: str
    body: bytes
    timeout_s: float
    """In real seconds."""
    sent_s: float
    sealed: SealedIncrement | None
    hold_s: float
    """The part of `timeout_s` for which the replica may hold an upload."""
    download_hold: messages.Hold | None = None
    is_heartbeat: bool = False


@dataclass(slots=True)
class _UploadFailure:
    """Consecutive failures of the requests about one increment."""

    sequence: int
    start_s: float = math.inf
    """Of the first one that followed a successful download. Earlier ones may be an outage of the link."""
    error: str | None = None
    has_download_succeeded: bool = False
    """Since the last of them."""


class Synchronizer:
    """Times are elapsed times. The caller commits `unsaved` durably before it uses `view` or sends sealed bytes."""

    def __init__(
        self,
        store_id: str,
        *,
        is_masking: bool,
        uploader: Uploader,
        accountant: Accountant,
        failover: Failover,
        schedule: DownloadSchedule,
        timeline: Timeline,
        initial_catalogue: Catalogue,
        view: DecodedView | None,
        latest_catalogue: LatestCatalogue | None,
        unsaved: Records,
        discard_evidence: Callable[[], None],
        is_budget_exhausted: Callable[[], bool],
        quotas: StoreQuotas,
    ) -> None:
        self._store_id = store_id
        self._is_masking = is_masking
        self._uploader = uploader
        self._accountant = accountant
        self._failover = failover
        self._timeline = timeline
        self._unsaved = unsaved
        self._discard_evidence = discard_evidence
        self._is_budget_exhausted = is_budget_exhausted
        self._quotas = quotas
        self.view = view
        self._resend_deadline_s = math.inf
        """From then on, waiting resends no longer hold back new offers."""
        allowed_catalogue = None if latest_catalogue is None else latest_catalogue.catalogue
        self.receiver = ViewReceiver(initial_catalogue, view, store_id, allowed_catalogue)
        self.latest_catalogue = latest_catalogue
        self.last_error: str | None = None
        self.is_online = False
        """True if this process has accepted a view, and no request has failed since."""
        self.schedule = schedule
        self.pause_end_s = -math.inf
        """The last held reply has asked for no download before it. The caller must limit it to a snapshot."""
        self._next_upload_s = self._backoff_end_s = -math.inf
        self._download_deadline_s = math.inf
        """From then on, a download that is due goes before an upload, except directly after its grant."""
        self._is_grant_unused = False
        self._upload_failure: _UploadFailure | None = None
        if view is not None:
            failover.set_learned_urls(select_learned_urls(view.store_urls, store_id), view.source_url)

    @property
    def next_upload_request_s(self) -> float:
        return math.inf if self._uploader.current is None else max(self._backoff_end_s, self._next_upload_s)

    @property
    def next_view_request_s(self) -> float:
        return max(self._backoff_end_s, self.pause_end_s, self.schedule.next_request_s)

    def list_spare_urls(self) -> list[str]:
        return self._failover.list_spare_urls()

    def adopt_catalogue(self, latest: LatestCatalogue) -> bool:
        """Return False if `latest_catalogue` is newer.

        Like the decider and the recall file, it takes each other object for a new catalogue, and saves it.
        """
        previous = self.latest_catalogue
        if previous is not None and latest.version < previous.version:
            return False
        self.latest_catalogue = latest
        if previous is None or latest.catalogue is not previous.catalogue:
            self._unsaved.put_section(Section.LATEST_CATALOGUE, latest)
        return True

    def cancel_waits(self) -> None:
        self._failover.reset_backoff()
        self._backoff_end_s = self.pause_end_s = -math.inf
        self.schedule.request_download()

    def build_request(self, now_s: float, *, can_upload: bool) -> Request:
        self.schedule.start_request()
        known = self.receiver.build_known_sections(self._timeline.correction_number)
        sealed = self._uploader.current if can_upload and now_s >= self._next_upload_s else None
        hold = self.schedule.build_hold(now_s) if sealed is None and self.is_online else None
        if not self._is_grant_unused and now_s >= max(self._download_deadline_s, self.schedule.next_request_s):
            sealed = None
        self._is_grant_unused = False
        known = self._quotas.add_cursor(known, is_download=sealed is None)
        message: messages.Message
        if sealed is None:
            self._download_deadline_s = math.inf
            path, is_exhausted = messages.VIEW_PATH, self._is_budget_exhausted()
            own_budget = self._accountant.own_budget
            message = messages.ViewRequest(self._store_id, known, VERSION, hold, is_exhausted, own_budget)
        else:
            deadline_s = now_s + MAX_DOWNLOAD_DELAY_REAL_S * self._timeline.clock.scale
            self._download_deadline_s = min(self._download_deadline_s, deadline_s)
            message = self._uploader.build_request(sealed, known)
            path = _PATHS[type(message)]
        failover, can_be_held = self._failover, self._is_masking and path == messages.UPLOAD_PATH
        hold_s = self._timeline.clock.to_real_s(messages.PENDING_HOLD_S) if can_be_held else 0.0
        body = encode_message(message)
        is_heartbeat = hold is not None and sealed is None and self.schedule.is_heartbeat(hold.timeout_s, now_s)
        timeout_s = failover.timeout_s + hold_s
        return Request(failover.replica_url, path, body, timeout_s, now_s, sealed, hold_s, hold, is_heartbeat)

    def handle_reply(self, request: Request, status: int, body: bytes, now_s: float) -> None:
        held_s = 0.0
        try:
            if status != HTTPStatus.OK:
                self._handle_refusal(request, _decode_refusal(status, body), now_s)
                return
            if request.sealed is None:
                reply = decode_message(body, messages.HeldViewReply)
                if request.download_hold is not None:
                    self.pause_end_s = request.sent_s + reply.next_request_s * self._timeline.clock.scale
                    held_s = min(reply.held_s * self._timeline.clock.scale, now_s - request.sent_s)
                self._handle_view_reply(request, reply, len(body), held_s, now_s)
            elif request.path == messages.RESERVE_PATH:
                self._handle_grant(request.sealed, decode_message(body, messages.Grant), now_s)
            elif request.path == messages.RESEND_PATH:
                self._handle_resend_reply(request, decode_message(body, messages.ResendReply), now_s)
            else:
                self._handle_upload_reply(request, request.sealed, decode_message(body, messages.UploadReply), now_s)
        except (ProtocolError, StorageError) as error:
            # A malformed refusal comes from a proxy, or from another service at an old URL.
            scope = FailureScope.CLUSTER if status == HTTPStatus.OK else FailureScope.SERVER
            self.handle_failure(request, str(error), now_s, scope)
        else:
            self._failover.record_success(
                self._timeline.clock.to_real_s(now_s - request.sent_s - held_s) - request.hold_s
            )

    def handle_failure(
        self, request: Request, reason: str, now_s: float, scope: FailureScope, retry_after_real_s: float = 0.0
    ) -> None:
        clock = self._timeline.clock
        if request.download_hold is not None:
            self.schedule.record_lost_hold(clock.to_real_s(now_s - request.sent_s))
        delay_real_s = self._failover.record_failure(
            self._measure_duration_s(request, now_s), retry_after_real_s, scope
        )
        self._backoff_end_s = now_s + delay_real_s * clock.scale
        self.is_online = False
        self._report_error(request, reason)
        if request.sealed is not None:
            self._record_upload_failure(request.sealed, now_s, retry_after_real_s)

    def _record_upload_failure(self, sealed: SealedIncrement, now_s: float, retry_after_real_s: float) -> None:
        """If only uploads fail, they need a backoff of their own, because each download resets the common one."""
        clock = self._timeline.clock
        failure = self._upload_failure = self._get_upload_failure() or _UploadFailure(sealed.sequence)
        if failure.has_download_succeeded:
            failure.start_s = min(failure.start_s, now_s)
            delay_real_s = self._failover.get_backoff_limit_s(clock.to_real_s(now_s - failure.start_s))
            self._next_upload_s = now_s + max(delay_real_s, retry_after_real_s) * clock.scale
        failure.error, failure.has_download_succeeded = self.last_error, False

    def _get_upload_failure(self) -> _UploadFailure | None:
        failure, sealed = self._upload_failure, self._uploader.current
        return failure if failure and sealed and failure.sequence == sealed.sequence else None

    def _receive_view(
        self, request: Request, view: View, held_s: float = 0.0, *, is_notice: bool = False
    ) -> DecodedView | None:
        """Call it before anything else that can reject the reply, so that its recalls apply regardless."""
        decoded_view, allowed = self.receiver.receive_view(view, request.sent_s + held_s, is_notice=is_notice)
        if allowed is not None and self.adopt_catalogue(LatestCatalogue(view.version, allowed)):
            self._download_deadline_s = math.inf
        if decoded_view is None:
            self._check_version(view.version)
        elif not self._failover.is_configured(request.replica_url):
            return replace(decoded_view, source_url=request.replica_url)
        return decoded_view

    def _measure_duration_s(self, request: Request, now_s: float) -> float:
        """Return real seconds. The time until a held download fails says nothing about the link."""
        return 0.0 if request.download_hold else self._timeline.clock.to_real_s(now_s - request.sent_s)

    def _handle_view_reply(
        self, request: Request, reply: messages.ViewReply, reply_byte_count: int, held_s: float, now_s: float
    ) -> None:
        previous, hold = self.view, request.download_hold
        view = self._receive_view(request, reply.view, held_s, is_notice=reply.ledger is None)
        if self._upload_failure is not None:
            self._upload_failure.has_download_succeeded = True
        is_early = request.is_heartbeat or (hold is not None and reply.held_s < hold.timeout_s - 1)
        if hold is not None and is_early and not reply.view.has_sections:
            self._check_version(reply.view.version)
            self.receiver.postpone_estimates()
            self.schedule.record_unchanged_view(hold, request.sent_s, was_held=reply.held_s > 0)
            is_time_corrected = reply.view.time_correction_number != self._timeline.correction_number
            if reply.view.version.epoch > self._uploader.epoch or is_time_corrected:
                self.schedule.request_download()
            return
        if view is None or reply.ledger is None:
            self._handle_incomplete_view(request, reply.view, now_s)
            return
        is_unchanged = previous is not None and view.tags == previous.tags and reply.view.quota_grant is None
        self._observe_ledger(reply.view.version, reply.ledger)
        self._accept_view(
            reply.view, view, reply.ledger, now_s, len(request.body) + reply_byte_count, is_held=hold is not None
        )
        if hold is not None and self.view is view and is_unchanged and not reply.view.lacks_quotas:
            self.schedule.record_unchanged_view(hold, request.sent_s, was_held=reply.held_s > 0)

    def _handle_incomplete_view(self, request: Request, view: View, now_s: float) -> None:
        """After a recall alone, the rest of the view can wait until its download is due."""
        if not view.has_sections:
            raise ProtocolError(f"the view {view.version} is incomplete, and has no section")
        served, latest = self.view, self.latest_catalogue
        is_continued = view.lacks_catalogue or view.profile or (view.patch_part and view.patch_part.is_model)
        is_comparable = not is_continued and view.version.epoch == self._uploader.epoch
        if is_comparable and served and latest and is_restriction(served.catalogue, latest.catalogue):
            self.schedule.record_recall(now_s)
            self.receiver.postpone_estimates()
        elif request.download_hold is not None:
            self.schedule.continue_download()
        else:
            self.schedule.request_download()

    def _handle_grant(self, sealed: SealedIncrement, grant: messages.Grant, now_s: float) -> None:
        sealed.check_answer(grant)
        self._observe_ledger(grant.version, grant.ledger)
        self._uploader.clear_deferred_cost()
        if sealed.state is IncrementState.SEALED and self._accountant.is_overdrawn:
            self._refuse_increment(sealed, "the charges exceed a customer's budget", now_s)
        elif not self._uploader.resends:  # Otherwise the ledger shows a copy's charges only after them.
            self._uploader.accept_grant(sealed, now_s)
            self._is_grant_unused = True

    def _handle_upload_reply(
        self, request: Request, sealed: SealedIncrement, reply: messages.UploadReply, now_s: float
    ) -> None:
        if (view := self._receive_view(request, reply.view)) is None:
            return
        sealed.check_answer(reply.acknowledgement)
        _check_view_includes(reply.acknowledgement, reply.view, reply.ledger)
        self._observe_ledger(reply.view.version, reply.ledger)
        self._uploader.accept_acknowledgement(sealed, reply.acknowledgement)
        self._accept_view(reply.view, view, reply.ledger, now_s, byte_count=0)
        if reply.view.lacks_quotas:  # Only a download claims them, so it goes before the next upload.
            self._download_deadline_s = now_s

    def _handle_resend_reply(self, request: Request, reply: messages.ResendReply, now_s: float) -> None:
        if (view := self._receive_view(request, reply.view)) is None:
            return
        acknowledgements = {each.digest: each for each in reply.acknowledgements}
        digests = {*acknowledgements, *reply.superseded_digests}
        for acknowledgement in reply.acknowledgements:
            _check_view_includes(acknowledgement, reply.view, reply.ledger)
        increments = [each for each in self._uploader.resends[:MAX_INCREMENTS_PER_RESEND] if each.digest in digests]
        if not increments:
            raise ProtocolError("the reply is about none of the increments that were sent again")
        self._observe_ledger(reply.view.version, reply.ledger)
        for sealed in increments:
            if sealed.digest in acknowledgements:
                sealed.check_answer(acknowledgements[sealed.digest])
                self._uploader.accept_acknowledgement(sealed, acknowledgements[sealed.digest])
            else:  # The backup that the new epoch started from already had it.
                self._uploader.settle_increment(sealed)
        self._accept_view(reply.view, view, reply.ledger, now_s, byte_count=0)

    def _handle_refusal(self, request: Request, refusal: Refusal, now_s: float) -> None:
        sealed, reason = request.sealed, f"{refusal.code.value}: {refusal.message}"
        retry_after_s = min(refusal.retry_after_s or 0.0, MAX_RETRY_AFTER_S)
        if sealed is None or refusal.version is None or refusal.ledger is None:
            self.schedule.record_heartbeat()  # Like one, a refusal shows that no proxy has ended the hold.
            is_local = refusal.code.http_status == HTTPStatus.SERVICE_UNAVAILABLE
            scope = FailureScope.SERVER if is_local else FailureScope.CLUSTER
            self.handle_failure(request, reason, now_s, scope, retry_after_s)
            return
        self._observe_ledger(refusal.version, refusal.ledger)
        if refusal.code in _FINAL_CODES:
            self._refuse_increment(sealed, reason, now_s)
        elif refusal.code is RefusalCode.PENDING:
            self._failover.reset_backoff()
            retry_after_s = min(retry_after_s, MAX_BACKOFF_S * self._timeline.clock.scale)
            self._next_upload_s = now_s + max(retry_after_s, MIN_PENDING_POLL_INTERVAL_S)
            self._upload_failure = None
            if self._uploader.resends:
                deadline_s = now_s + MAX_RESEND_WAIT_REAL_S * self._timeline.clock.scale
                self._resend_deadline_s = min(self._resend_deadline_s, deadline_s)
            self.last_error = (
                f"acknowledged increments are being sent again; {reason[:MAX_ERROR_LENGTH]}"
                if self._uploader.resends
                else None
            )
        elif refusal.code is RefusalCode.TOO_EARLY:
            self.handle_failure(request, reason, now_s, FailureScope.CLUSTER)
            self._next_upload_s = now_s + retry_after_s
        else:
            self._uploader.revoke_grant()
            self.handle_failure(request, reason, now_s, FailureScope.CLUSTER, retry_after_s)

    def _refuse_increment(self, sealed: SealedIncrement, reason: str, now_s: float) -> None:
        self._uploader.refuse_increment(sealed, reason[:MAX_ERROR_LENGTH], now_s)
        self.last_error = f"sequence {sealed.sequence} was refused: {sealed.refusal}"
        # Another copy of this store may hold the same shared decisions, and seal them under this sequence.
        self._discard_evidence()

    def _check_version(self, version: ViewVersion) -> None:
        if version < self._uploader.version:
            raise ProtocolError(f"the reply's {version} is older than {self._uploader.version}")

    def _observe_ledger(self, version: ViewVersion, ledger: messages.Ledger) -> None:
        self._check_version(version)
        is_same_epoch = version.epoch == self._uploader.epoch
        if self._uploader.observe_ledger(version, ledger):
            self._discard_evidence()
            if is_same_epoch:  # The copy detector misses a snapshot of the whole machine.
                self._quotas.forfeit_quotas()

    def _accept_view(
        self,
        view: View,
        decoded_view: DecodedView,
        ledger: messages.Ledger,
        now_s: float,
        byte_count: int,
        *,
        is_held: bool = False,
    ) -> None:
        confirmed_s, resend_error = decoded_view.confirmed_s, None
        if self._uploader.resends:
            resend_error = f"epoch {view.version.epoch} lacks acknowledged increments, which are being sent again"
            if self.view is None or now_s < self._resend_deadline_s:
                self.last_error = resend_error
                self.schedule.postpone_download(now_s)
                return
            decoded_view = replace(decoded_view, version=self.view.version, confirmed_s=self.view.confirmed_s)
        else:
            self._resend_deadline_s = math.inf
        if ledger.merged_sequence < self._uploader.confirmed_sequence:
            sequence = self._uploader.confirmed_sequence
            raise ProtocolError(f"the view {view.version} lacks the acknowledged sequence {sequence}")
        self.latest_catalogue = LatestCatalogue(view.version, decoded_view.catalogue)
        save_view(decoded_view, self.view, self._unsaved)
        self.receiver.accept_view(decoded_view)
        store_urls, source_url = decoded_view.store_urls, decoded_view.source_url
        if self.view is None or (store_urls, source_url) != (self.view.store_urls, self.view.source_url):
            self._failover.set_learned_urls(select_learned_urls(store_urls, self._store_id), source_url)
        is_unchanged = self.view is not None and decoded_view.tags == self.view.tags
        self.schedule.record_view(byte_count, now_s, is_unchanged=is_unchanged)
        self._timeline.set_coordinator_time(
            view.time_s, confirmed_s, now_s, view.disputed_lag_s, view.time_correction_number
        )
        self._quotas.accept_view(decoded_view.catalogue, view, now_s)
        if view.lacks_quotas:
            self.schedule.request_claim(is_held=is_held)
        failure = self._get_upload_failure()
        self.view, self.is_online, self.last_error = decoded_view, True, None if failure is None else failure.error
        if resend_error is not None:
            self.last_error = resend_error
        elif (lost_count := self._uploader.acknowledgement_count - ledger.merged_count) > 0:
            self.last_error = f"the coordinator lacks {lost_count} acknowledged increments, and refused them again"

    def _report_error(self, request: Request, reason: str) -> None:
        self.last_error = f"POST {request.replica_url.rstrip('/')}{request.path}: {reason[:MAX_ERROR_LENGTH]}"


def _check_view_includes(acknowledgement: messages.Acknowledgement, view: View, ledger: messages.Ledger) -> None:
    if view.version < acknowledgement.merged_version or ledger.merged_sequence < acknowledgement.sequence:
        raise ProtocolError(f"the view {view.version} lacks the acknowledged sequence {acknowledgement.sequence}")


def _decode_refusal(status: int, body: bytes) -> Refusal:
    try:
        return decode_message(body, Refusal)
    except ProtocolError:
        raise ProtocolError(f"unexpected HTTP status {status}") from None
