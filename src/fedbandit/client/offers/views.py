"""The latest accepted view, with the sections that conditional requests leave out."""

from dataclasses import dataclass

import msgspec

from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.published import decode_published_model
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.view import KnownSections, View, ViewVersion, compute_tag, extract_released_model


class _ViewRecord(msgspec.Struct, frozen=True, array_like=True):
    version: ViewVersion
    released_totals: object
    """Only release 0.1.0 saved them."""
    confirmed_s: float


@dataclass(frozen=True, slots=True)
class DecodedView:
    version: ViewVersion
    confirmed_s: float
    """When the store sent the request that this view answered, in elapsed time, plus how long the replica held it."""
    known: KnownSections
    catalogue: Catalogue
    model: SegmentModel | None
    """None while the segment has no model, or one that does not decode."""
    model_error: str | None = None


class LatestCatalogue(msgspec.Struct, frozen=True, array_like=True):
    """The catalogue of the newest reply. It withholds offers even if decisions cannot use that reply's view."""

    version: ViewVersion
    catalogue: Catalogue


def decode_view(view: View, previous: DecodedView | None, confirmed_s: float) -> DecodedView:
    """Complete `view` from `previous`, or raise `ProtocolError`."""
    if view.catalogue is not None:
        catalogue_tag, catalogue = compute_tag(view.catalogue), decode_message(view.catalogue, Catalogue)
    elif previous is not None:
        catalogue_tag, catalogue = previous.known.catalogue_tag, previous.catalogue
    else:
        raise ProtocolError("the first view has no catalogue")
    if view.estimates is not None:
        estimates_tag, (model, model_error) = compute_tag(view.estimates), _decode_model(view.estimates)
    elif previous is not None:
        estimates_tag, model, model_error = previous.known.estimates_tag, previous.model, previous.model_error
    else:
        raise ProtocolError("the first view has no estimates")
    known = KnownSections(catalogue_tag, estimates_tag)
    return DecodedView(view.version, confirmed_s, known, catalogue, model, model_error)


def _decode_model(estimates: bytes) -> tuple[SegmentModel | None, str | None]:
    try:
        return decode_published_model(estimates), None
    except ProtocolError as error:
        return None, f"the view's model does not decode, so the store learns alone: {error!s:.200}"


def save_view(view: View, confirmed_s: float, unsaved: Records) -> None:
    unsaved.put_section(Section.VIEW, _ViewRecord(view.version, None, confirmed_s))
    unsaved.delete_row(Table.SECTIONS, Section.LATEST_CATALOGUE)
    if view.catalogue is not None:
        unsaved.put_section(Section.CATALOGUE, view.catalogue)
    if view.estimates is not None:
        unsaved.put_section(Section.MODEL, view.estimates)


def load_view(saved: Records) -> DecodedView | None:
    record = saved.decode_section(Section.VIEW, _ViewRecord)
    if record is None:
        return None
    catalogue, estimates = (saved.decode_section(each, bytes) for each in (Section.CATALOGUE, Section.MODEL))
    if estimates is None and (released := saved.decode_section(Section.ESTIMATES, bytes)):
        estimates = extract_released_model(released)
    return decode_view(View(record.version, 0.0, catalogue, estimates), None, record.confirmed_s)


def load_latest_catalogue(
    saved: Records, view: DecodedView | None, uncommitted: LatestCatalogue | None
) -> LatestCatalogue | None:
    candidates = (
        None if view is None else LatestCatalogue(view.version, view.catalogue),
        saved.decode_section(Section.LATEST_CATALOGUE, LatestCatalogue),
        uncommitted,
    )
    return max(filter(None, candidates), key=lambda each: each.version, default=None)
