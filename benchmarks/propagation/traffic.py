"""The bytes of an idle store's day: the real client's schedule, with each kind of exchange measured on its socket."""

import contextlib
import math
import random
import socket
import struct
import time
from typing import NamedTuple

from benchmarks.propagation.stores import draw_interval_s
from fedbandit.client.http.https_connection import KEEP_ALIVE_IDLE_S
from fedbandit.client.http.transport import HttpsTransport
from fedbandit.client.sync.download_schedule import EXCHANGE_OVERHEAD_BYTES, DownloadSchedule
from fedbandit.protocol.clock import DAY_S, Clock
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.limits import MAX_HOLD_S
from fedbandit.protocol.messages import VIEW_PATH, Hold, ViewReply, ViewRequest
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import KnownSections, compute_tag

PACKET_HEADER_BYTES = 52
"""IPv4, and TCP with timestamps."""
SEGMENT_BYTES = 1_448
CLOSING_PACKET_COUNT = 3
DELAYED_ACK_S = 0.3
STEADY_INTERVAL_S = 600.0
DAY_COUNT = 10
_TCP_INFO = struct.Struct("120xQQII")  # Linux's bytes_acked, bytes_received, segs_out and segs_in.


class ExchangeBytes(NamedTuple):
    """On the wire, in both directions."""

    connection: int
    download: int
    """Without any section."""
    model: int


def measure_exchanges(config: StoreConfig) -> ExchangeBytes:
    def download_view(known: KnownSections) -> tuple[ViewReply, int]:
        """Return the reply, and the connection's bytes so far. The pauses make every acknowledgement its own packet."""
        body = encode_message(ViewRequest(config.store_id, known, hold=Hold(1, 0)))
        _, reply = transport.post(config.replica_urls[0], VIEW_PATH, body, MAX_HOLD_S, lambda: None)
        time.sleep(DELAYED_ACK_S)
        with socket.fromfd(transport.get_descriptor(), socket.AF_INET, socket.SOCK_STREAM) as connection:
            sent, received, *counts = _TCP_INFO.unpack(
                connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            )
        return decode_message(reply, ViewReply), sent + received + PACKET_HEADER_BYTES * sum(counts)

    with contextlib.closing(HttpsTransport(config)) as transport:
        view = download_view(KnownSections())[0].view
        known = KnownSections(compute_tag(view.catalogue), compute_tag(view.estimates))
        transport.close()
        (first, first_bytes), (second, second_bytes) = download_view(known), download_view(known)
    download_bytes = second_bytes - first_bytes - len(second.view.estimates or b"")
    connection_bytes = first_bytes - len(first.view.estimates or b"") - download_bytes
    # Loopback does not split a reply into segments, each of which can be acknowledged.
    model_bytes = len(view.estimates) + 2 * PACKET_HEADER_BYTES * (len(view.estimates) // SEGMENT_BYTES)
    return ExchangeBytes(connection_bytes + CLOSING_PACKET_COUNT * PACKET_HEADER_BYTES, download_bytes, model_bytes)


def compute_daily_bytes(sizes: ExchangeBytes, publication_interval_s: float, *, can_hold: bool) -> float:
    """Return the mean over `DAY_COUNT` days on which no offer starts."""
    schedule, random_source = DownloadSchedule(Clock(), 0.0, can_hold=can_hold), random.Random(0)
    now_s, publication_s, byte_count = 0.0, 0.0, 0
    while now_s < DAY_COUNT * DAY_S:
        now_s = sent_s = max(now_s + 1, schedule.next_request_s)
        if hold := schedule.build_hold(sent_s):
            now_s = min(sent_s + hold.timeout_s, max(sent_s + hold.estimates_delay_s, publication_s))
            byte_count += 2 * PACKET_HEADER_BYTES * int((now_s - sent_s) // KEEP_ALIVE_IDLE_S)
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
