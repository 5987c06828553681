"""Writes a store's history from the bytes on its link."""

import threading

from fedbandit.client.http.transport import TransportError
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.messages import (
    RESERVE_PATH,
    UPLOAD_PATH,
    Grant,
    UploadReply,
    UploadRequest,
    ViewReply,
)
from fedbandit.protocol.refusals import Refusal
from fedbandit.protocol.view import View
from fedbandit.simulation.fleet.granted_quotas import GrantedQuotas
from fedbandit.simulation.fleet.history import StoreHistory, UploadRecord, ViewRecord
from fedbandit.simulation.fleet.timings import ActivityMeter, Exchange, Milestone


class Recorder:
    def __init__(self, history: StoreHistory, start_s: float) -> None:
        self.history = history
        self.acknowledged_sequences: set[int] = set()
        self.meter = ActivityMeter()
        self.quotas = GrantedQuotas()
        self._start_s = start_s
        self._granted_digests: set[bytes] = set()
        self._lock = threading.Lock()
        self._upload_start_s: float | None = None
        self._is_stopped = False

    def stop_if_idle(self) -> bool:
        """Fail all later requests and return True, unless a reservation or an upload awaits its final answer."""
        with self._lock:
            self._is_stopped = self._upload_start_s is None
            return self._is_stopped

    def record_milestone(self, milestone: Milestone, time_s: float) -> None:
        self.history.timings.milestones_s.setdefault(milestone, time_s - self._start_s)

    def record_model(self, time_s: float, estimated_s: float | None) -> None:
        estimated_s = None if estimated_s is None else estimated_s - self._start_s
        self.history.timings.models.append((time_s - self._start_s, estimated_s))

    def record_exchange(self, path: str, start_s: float, end_s: float, status: int, *, is_held: bool) -> None:
        exchange = Exchange(path, start_s - self._start_s, end_s - self._start_s, status, is_held)
        self.history.timings.exchanges.append(exchange)

    def record_request(self, path: str, body: bytes, time_s: float) -> None:
        with self._lock:
            if self._is_stopped:
                raise TransportError("the campaign has ended")
            if path in (RESERVE_PATH, UPLOAD_PATH) and self._upload_start_s is None:
                self._upload_start_s = time_s
        if path == UPLOAD_PATH:
            sealed_bytes = decode_message(body, UploadRequest).sealed_bytes
            self.history.uploads.append(UploadRecord(time_s - self._start_s, sealed_bytes, (*self._granted_digests,)))

    def record_refusal(self, path: str, body: bytes, time_s: float) -> None:
        if path == RESERVE_PATH and decode_message(body, Refusal).ledger is not None:
            self._close_upload(time_s)

    def record_reply(self, path: str, body: bytes, is_lost: bool, time_s: float) -> None:
        if path == UPLOAD_PATH:
            reply, upload = decode_message(body, UploadReply), self.history.uploads[-1]
            upload.acknowledgement, upload.is_reply_lost = reply.acknowledgement, is_lost
            if not is_lost:
                self.acknowledged_sequences.add(reply.acknowledgement.sequence)
                self._record_view(reply.view)
                self._close_upload(time_s)
        elif is_lost:
            return
        elif path == RESERVE_PATH:
            self._granted_digests.add(decode_message(body, Grant).digest)
        elif (download := decode_message(body, ViewReply)).ledger is not None:
            self._record_view(download.view)

    def _close_upload(self, time_s: float) -> None:
        assert self._upload_start_s is not None
        self.history.upload_intervals.append((self._upload_start_s - self._start_s, time_s - self._start_s))
        self._upload_start_s = None

    def _record_view(self, view: View) -> None:
        self.history.views.append(ViewRecord(view.version, view.checksum, max(self.acknowledged_sequences, default=0)))
        if view.quota_grant is not None:
            self.quotas.record_grant(view.version, view.quota_grant)
