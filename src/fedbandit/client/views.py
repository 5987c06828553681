"""The latest accepted view, with the sections that conditional requests leave out."""

from dataclasses import dataclass

import msgspec

from fedbandit.client.records import Records, Section
from fedbandit.learning.model import SegmentModel, decode_model
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.view import Estimates, KnownSections, Totals, View, ViewVersion, compute_tag


class _ViewRecord(msgspec.Struct, frozen=True, array_like=True):
    version: ViewVersion
    recent: Totals
    confirmed_s: float


@dataclass(frozen=True, slots=True)
class DecodedView:
    version: ViewVersion
    confirmed_s: float
    """The elapsed time at which the store sent the request that this view answered."""
    known: KnownSections
    catalogue: Catalogue
    estimated_model: SegmentModel | None
    """None while the segment has no model."""
    model: SegmentModel | None
    """`estimated_model` with the recent totals."""


def decode_view(view: View, previous: DecodedView | None, confirmed_s: float) -> DecodedView:
    """Complete `view` from `previous`, or raise `ProtocolError`."""
    if view.catalogue is not None:
        catalogue_tag, catalogue = compute_tag(view.catalogue), decode_message(view.catalogue, Catalogue)
    elif previous is not None:
        catalogue_tag, catalogue = previous.known.catalogue_tag, previous.catalogue
    else:
        raise ProtocolError("the first view has no catalogue")
    if view.estimates is not None:
        encoded_model = decode_message(view.estimates, Estimates).model
        estimates_tag, model = compute_tag(view.estimates), decode_model(encoded_model) if encoded_model else None
    elif previous is not None:
        estimates_tag, model = previous.known.estimates_tag, previous.estimated_model
    else:
        raise ProtocolError("the first view has no estimates")
    current_model = None if model is None else model.add_recent_totals(view.recent)
    known = KnownSections(catalogue_tag, estimates_tag)
    return DecodedView(view.version, confirmed_s, known, catalogue, model, current_model)


def save_view(view: View, confirmed_s: float, unsaved: Records) -> None:
    unsaved.put_section(Section.VIEW, _ViewRecord(view.version, view.recent, confirmed_s))
    if view.catalogue is not None:
        unsaved.put_section(Section.CATALOGUE, view.catalogue)
    if view.estimates is not None:
        unsaved.put_section(Section.ESTIMATES, view.estimates)


def load_view(saved: Records) -> DecodedView | None:
    record = saved.decode_section(Section.VIEW, _ViewRecord)
    if record is None:
        return None
    catalogue, estimates = (saved.decode_section(each, bytes) for each in (Section.CATALOGUE, Section.ESTIMATES))
    return decode_view(View(record.version, 0.0, catalogue, estimates, record.recent), None, record.confirmed_s)
