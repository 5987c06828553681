"""A store does not serve an offer that is blocked, recalled, or not confirmed recently enough."""

import pytest

from fedbandit.client.blocklist import FILE_NAME, MAX_FILE_BYTES
from fedbandit.coordinator.changes import RetireOffers, UpdateOffers
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.client.harness import OFFER_IDS, Coordinator, ManualClock, Store, create_config, fail_writes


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
    "create_file", [lambda path: path.mkdir(), lambda path: path.write_bytes(bytes(MAX_FILE_BYTES + 1))]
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
        "apple": pytest.approx(10, abs=0.1),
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
