"""The bytes of an idle store's day: the real client's schedule, with each kind of exchange measured on its socket."""

import contextlib
import math
import random
import socket
import struct
import time
from typing import NamedTuple

from msgspec.structs import replace

from benchmarks.propagation.stores import draw_interval_s
from fedbandit.client.http.transport import HEARTBEAT_REPLY, HttpsTransport
from fedbandit.client.sync.download_schedule import EXCHANGE_OVERHEAD_BYTES, DownloadSchedule
from fedbandit.privacy.budget import convert_to_own_budget
from fedbandit.protocol.catalogue_formats import CATALOGUE_FORMAT
from fedbandit.protocol.clock import DAY_S, Clock
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.limits import MAX_HOLD_S
from fedbandit.protocol.messages import VIEW_PATH, Hold, ViewReply, ViewRequest
from fedbandit.protocol.refusals import Refusal, RefusedError
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.version import VERSION
from fedbandit.protocol.view import KnownSections, compute_tag
from fedbandit.server.held_downloads import MAX_REPORT_INTERVAL_S

PACKET_HEADER_BYTES = 52
"""IPv4, and TCP with timestamps."""
SEGMENT_BYTES = 1_448
CLOSING_PACKET_COUNT = 3
DELAYED_ACK_S = 0.3
POLL_INTERVAL_S = 0.01
STEADY_INTERVAL_S = 600.0
DAY_COUNT = 10
_TCP_INFO = struct.Struct("120xQQII")  # Linux's bytes_acked, bytes_received, segs_out and segs_in.


class ExchangeBytes(NamedTuple):
    """On the wire, in both directions."""

    connection: int
    download: int
    """A hold without heartbeats and sections."""
    model: int
    heartbeat: int = 0
    stream: int = 0
    """What a hold's first heartbeat adds to that."""


def measure_exchanges(config: StoreConfig) -> ExchangeBytes:
    def download_view(hold: Hold | None) -> tuple[int, int]:
        """Return the heartbeats and the bytes, without the model. The pauses make each acknowledgement a packet."""
        nonlocal known, total_bytes, model_bytes
        own_budget = convert_to_own_budget(config.privacy)
        body = encode_message(ViewRequest(config.store_id, known, VERSION, hold, False, own_budget))
        transport.send_request(config.replica_urls[0], VIEW_PATH, body, MAX_HOLD_S, lambda: None)
        arrivals_s = set()
        while (reply := transport.poll_reply(MAX_HOLD_S, lambda: None)) in (None, HEARTBEAT_REPLY):
            if reply is not None and time.monotonic() > max(arrivals_s, default=0) + DELAYED_ACK_S:
                arrivals_s.add(time.monotonic())
            time.sleep(POLL_INTERVAL_S)
        time.sleep(DELAYED_ACK_S)
        with socket.fromfd(transport.get_descriptor(), socket.AF_INET, socket.SOCK_STREAM) as connection:
            sent, received, *counts = _TCP_INFO.unpack(
                connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            )
        previous_bytes, total_bytes = total_bytes, sent + received + PACKET_HEADER_BYTES * sum(counts)
        if reply[0] != 200:
            raise RefusedError(decode_message(reply[1], Refusal))
        view = decode_message(reply[1], ViewReply).view
        known = replace(known, witness=view.witness, time_correction_number=view.time_correction_number)
        if view.catalogue is not None:
            known = replace(known, catalogue_tag=compute_tag(view.catalogue), catalogue_format=CATALOGUE_FORMAT)
        if view.estimates is not None:
            known, model_bytes = replace(known, estimates_tag=compute_tag(view.estimates)), len(view.estimates)
        return len(arrivals_s), total_bytes - previous_bytes - len(view.estimates or b"")

    known, total_bytes, model_bytes = KnownSections(served_epoch=1), 0, 0
    with contextlib.closing(HttpsTransport(config)) as transport:
        download_view(None)
        transport.close()
        total_bytes = 0
        (_, first), (_, download) = download_view(Hold(1, 1)), download_view(Hold(1, 1))
        (short_count, short), (long_count, long) = download_view(Hold(2, 2, 1)), download_view(Hold(5, 5, 1))
    heartbeat = round((long - short) / (long_count - short_count))
    # Loopback does not split a reply into segments, each of which can be acknowledged.
    model_bytes += 2 * PACKET_HEADER_BYTES * (model_bytes // SEGMENT_BYTES)
    connection = first - download + CLOSING_PACKET_COUNT * PACKET_HEADER_BYTES
    return ExchangeBytes(connection, download, model_bytes, heartbeat, short - short_count * heartbeat - download)


def compute_daily_bytes(sizes: ExchangeBytes, publication_interval_s: float, *, can_hold: bool) -> float:
    """Return the mean over `DAY_COUNT` days on which no offer starts."""
    schedule, random_source = DownloadSchedule(Clock(), 0.0, can_hold=can_hold), random.Random(0)
    now_s, publication_s, byte_count = 0.0, 0.0, 0
    while now_s < DAY_COUNT * DAY_S:
        now_s = sent_s = max(now_s + 1, schedule.next_request_s)
        if hold := schedule.build_hold(sent_s):
            now_s = min(sent_s + hold.timeout_s, max(sent_s + hold.estimates_delay_s, publication_s))
            if hold.heartbeat_s and (count := int((now_s - sent_s) // (hold.heartbeat_s - MAX_REPORT_INTERVAL_S / 2))):
                byte_count += sizes.stream + count * sizes.heartbeat
            is_model_sent = max(sent_s + hold.estimates_delay_s, publication_s) <= now_s
            if schedule.is_heartbeat(hold.timeout_s, sent_s) and not is_model_sent:
                byte_count += sizes.download
                schedule.record_unchanged_view(hold, sent_s)
                continue
        else:
            byte_count += sizes.connection
        model_bytes = sizes.model if publication_s <= now_s else 0
        publication_s = (math.floor(now_s / publication_interval_s) + 1) * publication_interval_s
        byte_count += sizes.download + model_bytes
        schedule.record_view(sizes.download + model_bytes - EXCHANGE_OVERHEAD_BYTES, now_s)
        schedule.schedule_download(now_s, draw_interval_s(STEADY_INTERVAL_S, random_source), is_model_early=True)
    return byte_count / DAY_COUNT
