"""One history across an upgrade. Release 0.1.0 has other paths, and totals in the place of a view's checksum."""

from collections.abc import Iterable
from functools import cached_property
from pathlib import Path

from msgspec.structs import replace

from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import UploadReply, ViewReply
from fedbandit.protocol.view import View, compute_checksum, compute_tag
from tests.faults import events
from tests.faults.history import Exchange, History, Release, list_event_files
from tests.faults.planner import BASE_COST

CHECKSUM_INDEX = View.__struct_fields__.index("checksum")


class ReleasedHistory(History):
    """After `upgrade_s`, a store of 0.1.0 gets no totals, so the checksums of its views are None."""

    def __init__(self, directories: Iterable[Path], upgrade_s: float) -> None:
        self._upgrade_s, self._outdated_views = upgrade_s, []
        super().__init__(events.read_events(path) for path in list_event_files(*directories))
        self._add_checksums()
        for process in self.processes:
            if any(exchange.is_outdated for exchange in process.exchanges):
                # The least cost of that release depends on its model, so its `is_budget_exhausted` has another rule.
                process.decisions = [replace(each, status_view_version=None) for each in process.decisions]

    @cached_property
    def releases(self) -> dict[bytes, Release]:
        releases = History.releases.func(self)
        for release in releases.values():
            if release.increment.format_version == 2:  # That harness adds the plan's ID to the cost.
                release.increment = replace(release.increment, slot_id=release.increment.count_cost - BASE_COST)
        return releases

    def _decode_reply(self, exchange: Exchange, body: bytes, reply_type: type):
        if not (exchange.is_outdated and reply_type in (ViewReply, UploadReply)):
            return super()._decode_reply(exchange, body, reply_type)
        fields = decode_message(body, list)
        view = fields[reply_type.__struct_fields__.index("view")]
        self._outdated_views.append((exchange, view[CHECKSUM_INDEX]))
        del view[CHECKSUM_INDEX:]
        return decode_message(encode_message(fields), reply_type)

    def _add_checksums(self) -> None:
        """A view's totals are those in its estimates, plus the recent ones."""
        catalogues = {exchange.reply.view.catalogue for exchange, _ in self._outdated_views} - {None}
        offer_ids = {o.number: o.offer_id for each in catalogues for o in decode_message(each, Catalogue).offers}
        sections = {exchange.reply.view.estimates for exchange, _ in self._outdated_views} - {None}
        totals_by_tag = {compute_tag(section): decode_message(section, list)[1] for section in sections}
        for exchange, recent in self._outdated_views:
            view = exchange.reply.view
            if exchange.received_s > self._upgrade_s:
                view = replace(view, checksum=None)
            else:
                tag = exchange.request.known.estimates_tag if view.estimates is None else compute_tag(view.estimates)
                rows = (row for columns in (totals_by_tag[tag], recent) for row in zip(*columns, strict=True))
                view = replace(view, checksum=compute_checksum((offer_ids[number], *sums) for number, *sums in rows))
            exchange.reply = replace(exchange.reply, view=view)
