"""What withdraws an offer arrives first and in small replies, and a change withholds nothing else."""

import itertools
import random
import zlib
from contextlib import suppress

import pytest
from msgspec.structs import replace

from fedbandit.client.offers.view_receiver import ViewReceiver
from fedbandit.client.offers.views import DecodedView, ReceivedCatalogue, ReceivedModel
from fedbandit.client.offers.withholding import restrict_catalogue
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.coordinator.serving.sections import EMPTY_SECTION, SectionCache
from fedbandit.coordinator.state.store_catalogues import CatalogueEncoder
from fedbandit.protocol import withdrawals
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.catalogue_formats import WHOLE_STATE_FORMAT
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.offer_state import apply_offer_state
from fedbandit.protocol.store_profile import EMPTY_PROFILE, StoreProfile
from fedbandit.protocol.view import MIN_PART_BYTES, View, ViewVersion
from tests.client.harness import START_S, STORE_ID
from tests.client.test_partial_views import create_store, draw_offers, list_offer_ids, record_sizes
from tests.client.test_store_profiles import set_profile

STORE_IDS = [f"店舗-{index}" * (1 + index % 8) for index in range(120)]
DAY_S = 86_400.0


class Link:
    """Joins a replica's sections to a store's receiver, which has `old` and takes the smallest parts."""

    def __init__(self, old, store_id=STORE_IDS[0], profile=EMPTY_PROFILE, knows_base=True, epoch=1):
        self.cache, self.encoder, self.epoch = SectionCache(), CatalogueEncoder(), epoch
        base = self.encoder.encode_for_store(old, "city", None, False)
        if knows_base:
            self.cache.retain_catalogue(base)
        received = ReceivedCatalogue.decode(base.encoded, store_id, profile)
        self.view = DecodedView(ViewVersion(1, 1), 0.0, received, ReceivedModel.decode(b""), None)
        self.receiver = ViewReceiver(Catalogue(), self.view, store_id)

    def build_view(self, new, uses_existing_system=False, **fields):
        catalogue = self.encoder.encode_for_store(
            new, "city", () if uses_existing_system else None, uses_existing_system
        )
        self.cache.retain_catalogue(catalogue)
        known = replace(self.receiver.build_known_sections(), max_part_bytes=MIN_PART_BYTES, **fields)
        sections = self.cache.select_sections(known, catalogue, EMPTY_SECTION, self.epoch, is_held=True)
        return View(ViewVersion(self.epoch, 2), 0.0, **sections._asdict())

    def receive_reply(self, new, **options):
        """Return the reply, and the catalogue that decisions then use."""
        view = self.build_view(new, **options)
        assert len(encode_message(view)) < MIN_PART_BYTES + 100
        allowed = self.receiver.receive_view(view, 0.0).allowed_catalogue
        return view, restrict_catalogue(self.view.catalogue, allowed or self.view.catalogue)


def draw_offer(source, number):
    options = {
        "is_paused": [True],
        "segments": [("city",), ("rural",)],
        "start_s": [2 * DAY_S, 2 * DAY_S + source.randrange(10_000)],
        "end_s": [5 * DAY_S, 6 * DAY_S],
        "local_start_s": [2 * DAY_S, 3 * DAY_S],
        "local_end_s": [5 * DAY_S, 6 * DAY_S],
        "max_view_age_s": [60.0, 90.0],
        "tags": [("deli",), ("fuel",), ("deli", "fuel")],
        "store_ids": [tuple(source.sample(STORE_IDS, count)) for count in (3, 60, 118)],
        "print_cap": [5],
    }
    fields = {name: source.choice(values) for name, values in options.items() if source.random() < 0.3}
    return Offer(f"offer-{number}", number, payload=source.randbytes(40).hex(), **fields)


def list_terms(catalogue):
    return [(x.offer_id, x.start_s, x.end_s, x.max_view_age_s) for x in catalogue.offers if not x.is_paused]


@pytest.mark.parametrize(("knows_base", "epoch"), [(True, 1), (True, 2), (False, 1), (False, 2)])
@pytest.mark.parametrize("seed", range(25))
def test_pages_withhold_exactly_what_the_new_catalogue_would(seed, knows_base, epoch):
    source = random.Random(seed)
    old = [draw_offer(source, number) for number in range(source.choice([1, 40, 300]))]
    new = []
    for offer in (each for each in old if source.random() < 0.9):
        other, names = draw_offer(source, offer.number), source.sample(Offer.__struct_fields__, 6)
        offer = replace(offer, **{name: getattr(other, name) for name in names})
        new.append(replace(offer, store_ids=offer.store_ids[source.randrange(2) :], number=offer.number * epoch))
    old, new = Catalogue(tuple(old)), Catalogue((*new, *(draw_offer(source, 1_000 + index) for index in range(40))))
    store_id, tags = source.choice(STORE_IDS), source.choice([(), ("deli",)])
    profile = StoreProfile(source.choice(["", "Asia/Tokyo", "America/Chicago"]), tags)
    link = Link(old, store_id, profile, knows_base, epoch)
    expected = restrict_catalogue(link.view.catalogue, new.specialize("city").limit_to_profile(store_id, profile))
    while True:
        view, served = link.receive_reply(new)
        assert list_terms(restrict_catalogue(expected, served)) == list_terms(expected)
        assert view.offer_state or list_terms(served) == list_terms(expected)
        if not view.lacks_catalogue:
            break


def create_listed_offers():
    id_lists = itertools.islice(itertools.combinations(STORE_IDS[1:], 2), 1_000)
    return [Offer(str(index), index, store_ids=(STORE_IDS[0], *ids)) for index, ids in enumerate(id_lists)]


@pytest.mark.parametrize("knows_base", [False, True])
def test_pause_is_in_the_first_reply_whatever_else_changes(knows_base):
    offers = create_listed_offers()
    link = Link(Catalogue(tuple(offers)), knows_base=knows_base)
    offers = [replace(each, end_s=1e9 + each.number**3, is_paused=each.number == 999) for each in offers]
    view, served = link.receive_reply(Catalogue(tuple(offers)))
    assert view.offer_state.page_count > 5 and len(list_terms(served)) == 999


def test_store_that_leaves_the_longest_list_learns_that_from_one_reply():
    store_ids = tuple(str(index * 2_654_435_761 % 10**9) for index in range(25_000))
    link = Link(Catalogue((Offer("tea", store_ids=store_ids),)), store_ids[-1])
    assert not list_terms(link.receive_reply(Catalogue((Offer("tea", store_ids=store_ids[:-1]),)))[1])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_first_page_of_another_offer_state_keeps_the_earlier_withdrawals(is_restarted):
    offers = create_listed_offers()
    link = Link(Catalogue(tuple(offers)))
    new = Catalogue(tuple(replace(each, store_ids=each.store_ids[1:]) for each in offers))
    while (reply := link.receive_reply(new))[0].offer_state:
        pass
    if is_restarted:
        link.receiver = ViewReceiver(Catalogue(), link.view, STORE_IDS[0], reply[1])
    view, served = link.receive_reply(replace(new, offers=new.offers[1:]))
    assert view.offer_state.first_index == 0 and not list_terms(served)


def test_received_rules_apply_to_a_later_profile():
    link = Link(Catalogue((Offer("tea", tags=("deli", "fuel")),)), profile=StoreProfile(tags=("deli", "fuel")))
    new = Catalogue((Offer("tea", tags=("fuel",)), *draw_offers(50)))
    assert list_terms(link.receive_reply(new)[1])
    view = replace(link.build_view(new), profile=StoreProfile(tags=("deli",)))
    assert not list_terms(link.receiver.receive_view(view, 0.0).allowed_catalogue)


@pytest.mark.parametrize("knows_base", [False, True])
def test_existing_system_starts_with_the_reply_that_withholds_the_offers(knows_base):
    catalogue = Catalogue(tuple(replace(each, number=index) for index, each in enumerate(draw_offers(50))))
    view, served = Link(catalogue, knows_base=knows_base).receive_reply(catalogue, uses_existing_system=True)
    assert view.lacks_catalogue and served.uses_existing_system and not list_terms(served)


@pytest.mark.parametrize("has_begun_patch", [False, True])
def test_store_of_format_2_gets_an_offer_state_above_its_part_size(has_begun_patch):
    offers = create_listed_offers()
    old, flyer = Catalogue(tuple(offers)), [replace(x, number=1_000 + n) for n, x in enumerate(draw_offers(50))]
    link, fields = Link(old), {"catalogue_format": WHOLE_STATE_FORMAT}
    if has_begun_patch:
        part = link.build_view(Catalogue((*offers, *flyer)), served_epoch=None, **fields).patch_part
        fields |= {"patch_tag": part.patch_tag, "patch_offset": len(part.data)}
    state = link.build_view(Catalogue((replace(offers[0], is_paused=True), *offers[1:], *flyer)), **fields).offer_state
    assert state is not None and len(state) > MIN_PART_BYTES
    assert list_terms(apply_offer_state(old, zlib.decompress(state))) == list_terms(old)[1:]


def test_damaged_pages_raise_only_protocol_errors():
    source = random.Random(0)
    catalogue = Catalogue(tuple(draw_offer(source, number) for number in range(8)))
    rules = withdrawals.list_limit_rules((each.number, Offer("tea"), each) for each in catalogue.offers)
    rules += withdrawals.list_served_rules([1, 2, 5], uses_existing_system=True)
    encoded, refused_count = encode_message([*rules[:2], *rules[-3:]]), 1_000
    for _ in range(1_000):
        damaged = bytearray(encoded)
        damaged[source.randrange(len(damaged))] = source.randrange(256)
        with suppress(ProtocolError):
            rules = withdrawals.decode_page(bytes(damaged))
            withdrawals.apply_rules(catalogue, rules, withdrawals.KeyType.NUMBER, "a", StoreProfile("Asia/Tokyo"))
            refused_count -= 1
    assert refused_count > 100


@pytest.mark.parametrize("fields", [{"local_end_s": START_S + 9 * DAY_S}, {"store_ids": (STORE_ID, "other")}])
def test_widened_offers_are_served_while_the_link_is_down(tmp_path, fields):
    offers = [replace(each, local_end_s=START_S + 2 * DAY_S, store_ids=(STORE_ID,)) for each in draw_offers(400)]
    store = create_store(tmp_path, Catalogue(tuple(offers)))
    store.run_for(20)
    store.coordinator.apply_change(UpsertOffers(tuple(replace(x, payload=x.name[::-1], **fields) for x in offers)))
    sizes = record_sizes(store, max_reply_count=1)
    store.run_for(30)
    assert sizes and len(list_offer_ids(store)) == 400


def test_removed_tag_arrives_on_a_link_that_is_too_poor_for_the_model(tmp_path):
    store = create_store(tmp_path, Catalogue((Offer("tea"),)))
    set_profile(store, tags=("alcohol",))
    store.coordinator.apply_change(UpsertOffers((Offer("wine", tags=("alcohol",)),)))
    store.run_for(30)
    assert list_offer_ids(store) == {"wine", "tea"}
    record_sizes(store, max_bytes=1_500)
    store.coordinator.publish_estimates(bytes(6_000))
    set_profile(store)
    store.run_for(5)
    assert list_offer_ids(store) == {"tea"}
