"""The latest accepted view, with the sections that conditional requests leave out."""

from dataclasses import dataclass
from typing import Self

import msgspec

from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.published import decode_published_model
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.catalogue_formats import decode_catalogue
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.store_profile import EMPTY_PROFILE, StoreProfile, compute_profile_tag
from fedbandit.protocol.view import Section as ViewSection
from fedbandit.protocol.view import ViewVersion, Witness


class _ViewRecord(msgspec.Struct, frozen=True, array_like=True):
    version: ViewVersion
    released_totals: object
    """Only release 0.1.0 saved them."""
    confirmed_s: float
    witness: Witness | None = None
    store_urls: bytes = b""
    profile: StoreProfile = EMPTY_PROFILE
    source_url: str = ""


@dataclass(frozen=True, slots=True)
class ReceivedCatalogue:
    section: ViewSection
    catalogue: Catalogue
    """As this store serves it, with `profile`."""
    profile: StoreProfile = EMPTY_PROFILE

    @classmethod
    def decode(cls, encoded: bytes, store_id: str, profile: StoreProfile) -> Self:
        """Raises `ProtocolError`."""
        catalogue = decode_catalogue(encoded).limit_to_profile(store_id, profile)
        return cls(ViewSection.from_bytes(encoded), catalogue, profile)


@dataclass(frozen=True, slots=True)
class ReceivedModel:
    section: ViewSection
    model: SegmentModel | None
    """None while the segment has no model, or one that does not decode."""
    error: str | None = None

    @classmethod
    def decode(cls, encoded: bytes) -> Self:
        section = ViewSection.from_bytes(encoded)
        try:
            return cls(section, decode_published_model(encoded))
        except ProtocolError as error:
            return cls(section, None, f"the view's model does not decode, so the store learns alone: {error!s:.200}")


@dataclass(frozen=True, slots=True)
class DecodedView:
    version: ViewVersion
    confirmed_s: float
    """When the store sent the request that this view answered, in elapsed time, plus how long the replica held it."""
    received_catalogue: ReceivedCatalogue
    received_model: ReceivedModel
    witness: Witness | None
    store_urls: bytes = b""
    source_url: str = ""
    """The URL that delivered it, unless store.toml has that."""

    @property
    def tags(self) -> tuple[bytes, bytes, bytes]:
        return self.received_catalogue.section.tag, self.received_model.section.tag, compute_profile_tag(self.profile)

    @property
    def profile(self) -> StoreProfile:
        return self.received_catalogue.profile

    @property
    def catalogue(self) -> Catalogue:
        return self.received_catalogue.catalogue

    @property
    def model(self) -> SegmentModel | None:
        return self.received_model.model

    @property
    def model_error(self) -> str | None:
        return self.received_model.error


class LatestCatalogue(msgspec.Struct, frozen=True, array_like=True):
    """The catalogue of the newest reply. It withholds offers even if decisions cannot use that reply's view."""

    version: ViewVersion
    catalogue: Catalogue


def save_view(view: DecodedView, previous: DecodedView | None, unsaved: Records) -> None:
    """`previous` is the last view that was saved."""
    record = _ViewRecord(
        view.version, None, view.confirmed_s, view.witness, view.store_urls, view.profile, view.source_url
    )
    unsaved.put_section(Section.VIEW, record)
    unsaved.delete_row(Table.SECTIONS, Section.LATEST_CATALOGUE)
    if previous is None or view.received_catalogue is not previous.received_catalogue:
        unsaved.put_section(Section.CATALOGUE, view.received_catalogue.section.encoded)
    if previous is None or view.received_model is not previous.received_model:
        unsaved.put_section(Section.MODEL, view.received_model.section.encoded)


def load_view(saved: Records) -> DecodedView | None:
    record = saved.decode_section(Section.VIEW, _ViewRecord)
    if record is None:
        return None
    catalogue, estimates = (saved.decode_section(each, bytes) for each in (Section.CATALOGUE, Section.MODEL))
    if catalogue is None or estimates is None:
        raise ProtocolError("the saved view lacks its catalogue or its model")
    store_id = saved.decode_section(Section.STORE_ID, str) or ""
    sections = ReceivedCatalogue.decode(catalogue, store_id, record.profile), ReceivedModel.decode(estimates)
    return DecodedView(
        record.version, record.confirmed_s, *sections, record.witness, record.store_urls, record.source_url
    )


def load_latest_catalogue(
    saved: Records, view: DecodedView | None, uncommitted: LatestCatalogue | None
) -> LatestCatalogue | None:
    candidates = (
        None if view is None else LatestCatalogue(view.version, view.catalogue),
        saved.decode_section(Section.LATEST_CATALOGUE, LatestCatalogue),
        uncommitted,
    )
    return max(filter(None, candidates), key=lambda each: each.version, default=None)
