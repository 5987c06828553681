"""P2: what a view means, and the order in which a client sees views."""

import functools
import itertools
import zlib
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, fields

from fedbandit.protocol.catalogue_formats import WHOLE_CATALOGUE_FORMAT, convert_catalogue
from fedbandit.protocol.messages import UploadReply, ViewReply
from fedbandit.protocol.patches import apply_patch
from fedbandit.protocol.view import Checksum, ViewVersion, compute_tag
from tests.faults.history import Exchange, History, Notice, group_by

MAX_TIME_LEAD_S = 5.0
"""In real seconds: the clock error between machines plus the delay of a tick."""


@dataclass(frozen=True, slots=True)
class CompleteView:
    """A view with the sections filled in that the reply omitted."""

    time_s: float
    catalogue: bytes | None
    estimates: bytes | None
    checksum: Checksum
    disputed_lag_s: int
    lacking_sections: frozenset[str]
    """The names of the fields that the reply has deferred, and that therefore say nothing."""


def complete_views(history: History) -> Iterator[tuple[Exchange, CompleteView]]:
    exchanges = history.get_exchanges(ViewReply | Notice | UploadReply)
    views = [exchange.reply.view for exchange in exchanges]
    sections = {section for view in views for section in (view.catalogue, view.estimates) if section is not None}
    sections_by_tag, patches = {compute_tag(section): section for section in sections}, defaultdict(bytearray)
    for exchange, view in zip(exchanges, views, strict=True):
        known = exchange.request.known
        catalogue = sections_by_tag.get(known.catalogue_tag) if view.catalogue is None else view.catalogue
        estimates = sections_by_tag.get(known.estimates_tag) if view.estimates is None else view.estimates
        if part := view.patch_part:
            patches[part.patch_tag][part.offset : part.offset + len(part.data)] = part.data
            if part.offset + len(part.data) == part.patch_bytes and part.is_model:
                estimates = bytes(patches[part.patch_tag])
                sections_by_tag[compute_tag(estimates)] = estimates
            elif part.offset + len(part.data) == part.patch_bytes:
                catalogue = apply_patch(catalogue or b"", zlib.decompress(patches[part.patch_tag]))
                sections_by_tag[compute_tag(catalogue)] = catalogue
        has_precursor, hold = bool(part or view.offer_state), getattr(exchange.request, "hold", None)
        is_deferred = hold and hold.estimates_delay_s > min(hold.timeout_s, exchange.held_s) and not view.has_sections
        is_lacking = {
            "catalogue": has_precursor and view.lacks_catalogue,
            "estimates": is_deferred or ((has_precursor or view.profile is not None) and view.lacks_estimates),
            "checksum": isinstance(exchange.reply, Notice),
        }
        lacking = frozenset(filter(is_lacking.get, is_lacking))
        yield exchange, CompleteView(view.time_s, catalogue, estimates, view.checksum, view.disputed_lag_s, lacking)


def check_view_versions_never_decrease(history: History) -> Iterator[str]:
    """The view version of a store's decisions never decreases, also across restarts of the process."""
    for processes in history.lineages.values():
        decisions = [decision for process in processes for decision in process.decisions]
        for earlier, later in itertools.pairwise(decisions):
            if (later.view_version or ()) < (earlier.view_version or ()):
                yield (
                    f"{processes[0].header.store_id} decided from {later.view_version} at {later.time_s:.3f}, "
                    f"after {earlier.view_version}"
                )


def check_views_include_acknowledged_increments(history: History) -> Iterator[str]:
    """A store never decides from, or is acknowledged with, a view that lacks one of its acknowledged increments."""
    merged_versions: dict[tuple[str, int], ViewVersion] = {}
    for exchange in history.get_exchanges(UploadReply):
        acknowledgement = exchange.reply.acknowledgement
        merged_versions.setdefault((exchange.store_id, acknowledgement.sequence), acknowledgement.merged_version)
        if exchange.version < acknowledgement.merged_version:
            yield f"{exchange} returned view {exchange.version} for a merge at {acknowledgement.merged_version}"
    for process in history.processes:
        for decision in process.decisions:
            merged_version = merged_versions.get((process.header.store_id, decision.acknowledged_sequence), ())
            if (decision.view_version or ()) < merged_version:
                yield (
                    f"{process.header.store_id} decided from {decision.view_version} at {decision.time_s:.3f}, but "
                    f"its increment {decision.acknowledged_sequence} was acknowledged at {merged_version}"
                )


def check_replies_are_current(history: History) -> Iterator[str]:
    """No replica answers with a version older than one that any store had received before the request was sent.

    For a held request, the end of the hold that the reply claims counts instead.
    """
    answered = (exchange for exchange in history.exchanges if exchange.version is not None)
    for exchanges in group_by(answered, lambda exchange: exchange.header.host).values():
        by_reply_time = sorted(exchanges, key=lambda exchange: exchange.received_s)
        newest = list(itertools.accumulate(by_reply_time, lambda *pair: max(pair, key=lambda e: e.version)))
        received_count = 0
        for exchange in sorted(exchanges, key=lambda exchange: exchange.sent.time_s + exchange.held_s):
            current_s = exchange.sent.time_s + exchange.held_s
            if current_s > exchange.received_s:
                yield f"{exchange} claims a hold of {exchange.held_s:.3f} s, which ends after its reply"
                continue
            while by_reply_time[received_count].received_s < current_s:
                received_count += 1
            if received_count and exchange.version < (earlier := newest[received_count - 1]).version:
                yield f"{exchange} returned {exchange.version}, after {earlier} had returned {earlier.version}"


def check_one_version_has_one_view(history: History) -> Iterator[str]:
    """A version and a segment determine the bytes of the view on every replica.

    A store of 0.3.0 gets a conversion of the catalogue, so every catalogue is compared in that form too.
    """
    first_seen = {}
    convert = functools.cache(lambda catalogue: catalogue and convert_catalogue(catalogue, WHOLE_CATALOGUE_FORMAT))
    for exchange, view in complete_views(history):
        key = (history.stores[exchange.store_id].segment, exchange.version)
        names = {field.name for field in fields(view)} - view.lacking_sections - {"lacking_sections"}
        values = {name: getattr(view, name) for name in names}
        if "catalogue" in values:
            is_converted = exchange.request.known.catalogue_format == WHOLE_CATALOGUE_FORMAT
            values["converted catalogue"] = values.pop("catalogue") if is_converted else convert(view.catalogue)
        for name, value in values.items():
            first_exchange, first_value = first_seen.setdefault((key, name), (exchange, value))
            if value != first_value:
                yield f"{exchange} and {first_exchange} returned different views for {exchange.version}: {name}"


def check_coordinator_time(history: History) -> Iterator[str]:
    """Within an epoch the logged time never decreases, and one wrong replica clock never moves it ahead."""
    exchanges = sorted(history.get_exchanges(ViewReply | Notice | UploadReply), key=lambda exchange: exchange.version)
    for exchange in exchanges:
        if exchange.reply.view.time_s > history.to_campaign_time_s(exchange.received_s + MAX_TIME_LEAD_S):
            lead_s = exchange.reply.view.time_s - history.to_campaign_time_s(exchange.received_s)
            yield f"{exchange} returned a time that is {lead_s:.0f} s ahead"
    for earlier, later in itertools.pairwise(exchanges):
        if earlier.version.epoch == later.version.epoch and later.reply.view.time_s < earlier.reply.view.time_s:
            yield f"the time decreased between {earlier.version} and {later.version}"
