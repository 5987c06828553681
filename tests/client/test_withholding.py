"""A store does not serve an offer that is blocked, recalled, or not confirmed recently enough."""

import os
from unicodedata import normalize

import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st

from fedbandit.client.offers.blocklist import FILE_NAME, MAX_FILE_BYTES, Blocklist
from fedbandit.coordinator.operator_changes.changes import RetireOffers, UpdateOffers
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.client.harness import OFFER_IDS, SYNC_DURATION_S, Coordinator, ManualClock, Store, create_config, fail_writes


def list_served_ids(store):
    return [offer_id for offer_id in OFFER_IDS if store.client.select_offer([offer_id]).offer_id]


def create_limited_store(directory, max_view_age_s, *, is_offline=False):
    catalogue = Catalogue((Offer("apple", 0, max_view_age_s=max_view_age_s), Offer("bread", 1)))
    store = Store(Coordinator(ManualClock(), catalogue=catalogue), directory, config=create_config(catalogue=catalogue))
    if is_offline:
        store.client.close()
        (directory / "store.sqlite3").unlink()
        store.link.is_down = True
        store.start_client()
    return store


def test_blocklist_applies_while_running_and_to_shared_decisions(store):
    (store.directory / FILE_NAME).write_bytes(b"\xef\xbb\xbfapple\r\n\r\n bread \r\n")
    store.run_for(1)
    assert {decision.offer_id for decision in store.serve_customers(10)} == {"cheese"}
    (store.directory / FILE_NAME).unlink()
    store.run_for(1)
    assert list_served_ids(store) == list(OFFER_IDS)


@pytest.mark.parametrize("line", ["Apple", '"apple"', "apple,bread", "apple # recalled"])
def test_blocklist_line_that_names_no_offer_is_reported(store, line):
    (store.directory / FILE_NAME).write_text(f"cheese\n{line}\n")
    store.run_for(1)
    assert list_served_ids(store) == ["apple", "bread"]
    assert repr(line) in store.status.last_error
    (store.directory / FILE_NAME).write_text("cheese\n")
    store.run_for(1)
    assert store.status.last_error is None


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16", "mac-roman"])
def test_blocklist_in_another_encoding_holds_after_a_restart(tmp_path, encoding):
    catalogue = Catalogue((Offer("apple", 0), Offer("bread", 1), Offer("crème", 2)))
    (tmp_path / FILE_NAME).write_bytes("apple\r\ncrème\r\n".encode(encoding))
    store = Store(Coordinator(ManualClock(), catalogue=catalogue), tmp_path)
    assert [offer.offer_id for offer in store.client.get_ranking()] == ["bread"]
    assert "not UTF-8" in store.status.last_error


@pytest.mark.parametrize(
    "create_file",
    [
        os.mkdir,
        os.mkfifo,
        lambda path: path.symlink_to("missing"),
        lambda path: path.write_bytes(bytes(MAX_FILE_BYTES + 1)),
    ],
)
def test_unreadable_blocklist_withholds_every_offer(store, create_file):
    create_file(store.directory / FILE_NAME)
    store.restart_after_crash()
    assert list_served_ids(store) == []
    assert "every offer is withheld" in store.status.last_error


def test_recall_reaches_a_store_whose_disk_is_full(store, coordinator):
    version = store.status.view_version
    coordinator.apply_change(RetireOffers(("apple",)))
    with fail_writes():
        store.run_for(61)
        coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
        store.run_for(61)
        served_ids, status = list_served_ids(store), store.status
    assert (served_ids, status.view_version) == (["cheese"], version)


def test_offer_is_withheld_while_the_view_is_too_old(tmp_path):
    store = create_limited_store(tmp_path, HOUR_S)
    store.link.is_down = True
    store.clock.advance_time(HOUR_S - 10)
    assert {each.offer_id: each.ends_in_s for each in store.client.get_ranking()} == {
        "apple": pytest.approx(10 - SYNC_DURATION_S, abs=0.1),
        "bread": None,
    }
    assert list_served_ids(store) == ["apple", "bread"]
    store.clock.advance_time(11)
    assert list_served_ids(store) == ["bread"]
    assert "max_view_age_s" in store.status.last_error
    store.link.is_down = False
    store.run_for(1)
    assert (list_served_ids(store), store.status.last_error) == (["apple", "bread"], None)


@pytest.mark.parametrize("downtime_s", [2 * HOUR_S, 30 * DAY_S])
def test_downtime_counts_towards_the_age_limit(tmp_path, downtime_s):
    store = create_limited_store(tmp_path, HOUR_S)
    store.link.is_down = True
    store.reboot_machine(downtime_s)
    assert list_served_ids(store) == ["bread"]


def test_offer_with_an_age_limit_is_not_served_from_store_toml(tmp_path):
    assert list_served_ids(create_limited_store(tmp_path, 365 * DAY_S, is_offline=True)) == ["bread"]


def test_connected_store_downloads_within_the_age_limit(tmp_path):
    store = create_limited_store(tmp_path, 60.0)
    for _ in range(30):
        store.run_for(7)
        assert store.status.view_age_s < 31


LINE_ENCODINGS = ["utf-8", "utf-8-sig", "utf-16", "utf-16-le", "utf-16-be", "utf-32"]


@settings(derandomize=True, deadline=None)
@given(
    st.lists(
        st.tuples(
            st.sampled_from(["apple", "crème", "чай", "a b"]),
            st.sampled_from(["NFC", "NFD"]),
            st.sampled_from(["\n", "\r\n", "\u200b\n"]),
            st.sampled_from(LINE_ENCODINGS),
        ),
        min_size=1,
        max_size=3,
    )
)
def test_appended_line_blocks_its_offer_in_any_unicode_form(tmp_path_factory, lines):
    path = tmp_path_factory.mktemp("blocklist") / FILE_NAME
    assume(not any("\u200b" in end and not encoding.startswith("utf-8") for _, _, end, encoding in lines))
    path.write_bytes(b"".join((normalize(form, text) + end).encode(encoding) for text, form, end, encoding in lines))
    (blocklist := Blocklist(path)).reload_file()
    blocked_ids, _ = blocklist.match_offers(["apple", "bread", "crème", "чай", "a b"])
    assert {offer_id for offer_id, *_ in lines} <= blocked_ids and "bread" not in blocked_ids


@pytest.mark.parametrize("link_name", [FILE_NAME, "directory"])
def test_blocklist_on_a_share_that_disappears_withholds_every_offer(tmp_path, link_name):
    (share := tmp_path / "share").mkdir()
    (share / FILE_NAME).write_text("apple\n")
    (link := tmp_path / link_name).symlink_to(share / FILE_NAME if link_name == FILE_NAME else share)
    (blocklist := Blocklist(link if link_name == FILE_NAME else link / FILE_NAME)).reload_file()
    share.rename(tmp_path / "unmounted")
    for _ in range(2):
        blocklist.reload_file()
        assert blocklist.match_offers(OFFER_IDS)[0] == set(OFFER_IDS)
    assert "symbolic link" in blocklist.error
