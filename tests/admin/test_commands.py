"""The offer, store and token commands against one running replica."""

import csv
import io
import json
import shutil
import stat

import pytest
from msgspec.structs import replace

from fedbandit import StoreClient
from fedbandit.admin.client import AdminClient
from fedbandit.admin.session import AdminSession
from fedbandit.aggregator.deployment import create_aggregator_deployment
from fedbandit.coordinator.operator_changes.changes import SetAdminToken
from fedbandit.protocol.refusals import RefusedError
from fedbandit.protocol.store_config import read_store_config
from fedbandit.server.deployment import ClusterOptions
from fedbandit.server.http import hash_token
from tests.admin.harness import open_terminal, run_chain, upload_evidence, upload_increments, wait_for_sync
from tests.waiting import wait_until


@pytest.fixture
def chain(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        yield chain


def get_offers(chain):
    return {offer.offer_id: offer for offer in chain.admin.get_catalogue().offers}


def wait_for_refusal(store):
    wait_for_sync(store, lambda status: "unauthenticated" in (status.last_error or ""))


def test_offer_import_shows_its_changes_and_is_atomic_and_repeatable(chain):
    path = chain.write_file("offers.csv", "Offer ID;Name;Value\napple;Apple;2,50\ntea;Thé;1\n")
    chain.run_command("offers", "pause", "apple")
    before = get_offers(chain)
    output = chain.run_command("offers", "import", path, "--dry-run", "--retire-missing")
    assert [line.split()[:2] for line in output.splitlines()[1:4]] == [
        ["update", "apple"],
        ["add", "tea"],
        ["retire", "bread"],
    ]
    assert "value 1.0 -> 2.5" in output
    bad_path = chain.write_file("bad.csv", "id,name,value\ntea,Tea,1\ncake,Cake,free\n")
    assert "line 3: value 'free'" in chain.run_command("offers", "import", bad_path, exit_code=1)
    assert "'pear' is unknown" in chain.run_command("offers", "retire", "apple", "pear", exit_code=1)
    assert get_offers(chain) == before

    assert "1 added, 1 updated, 1 retired" in chain.run_command("offers", "import", path, "--retire-missing")
    assert "0 added, 0 updated, 0 retired, 2 unchanged" in chain.run_command("offers", "import", path)
    assert [(offer.name, offer.value, offer.is_paused) for offer in get_offers(chain).values()] == [
        ("Apple", 2.5, True),
        ("Thé", 1, False),
    ]


def test_offer_changes_reach_a_running_store(chain):
    def wait_for_selection(offer_id, expected):
        wait_for_sync(store, lambda _: store.select_offer([offer_id]).offer_id == expected)

    with chain.open_store("001") as store:
        output = chain.run_command("offers", "add", "tea", "--name", "Tea", "--value", "1.250", "--end", "2999-12-31")
        assert "1 added" in output
        wait_for_selection("tea", "tea")
        wait_for_sync(store, lambda _: "2 stores have not confirmed" in chain.run_command("status"))
        outdated_lines = chain.run_command("stores", "list", "--outdated").splitlines()[1:]
        assert [line.split()[0] for line in outdated_lines] == ["002", "003"]
        for action, expected in [("pause", None), ("resume", "tea"), ("retire", None)]:
            chain.run_command("offers", action, "tea")
            wait_for_selection("tea", expected)
    chain.run_command("offers", "revalue", "bread", "3.10")
    assert get_offers(chain)["bread"].value == 3.1
    assert "must be above 0" in chain.run_command("offers", "revalue", "bread", "0", exit_code=1)
    assert "exists" in chain.run_command("offers", "add", "bread", "--name", "B", "--value", "1", exit_code=1)
    chain.run_command("offers", "set-campaign", "--end", "2099-12-31")
    assert chain.admin.get_catalogue().campaign_end_s == 4_102_444_800
    assert "not after" in chain.run_command("offers", "set-campaign", "--end", "2001-01-01", exit_code=1)
    assert "3.1" in chain.run_command("offers", "list")


def test_store_import_writes_ready_files_and_completes_after_an_interruption(chain):
    path = chain.write_file("stores.csv", "store_id,segment\n001,rural\n002,city\n../x,airport\n")
    output = chain.run_command("stores", "import", path, "--dry-run")
    assert "city -> rural" in output
    assert "1 added, 1 moved, 1 unchanged, 1 not in the file" in output
    assert len(chain.admin.get_stores()) == 3
    assert not chain.get_store_path("../x").exists()

    # A file at the path of the store's directory interrupts the command after the cluster has enrolled the store.
    chain.get_store_path("../x").parent.touch()
    chain.run_command("stores", "import", path, exit_code=1)
    enrolled = chain.admin.get_store("../x")
    chain.get_store_path("../x").parent.unlink()
    assert "0 added, 0 moved, 3 unchanged" in chain.run_command("stores", "import", path)
    assert chain.admin.get_store("../x") == enrolled
    assert stat.S_IMODE(chain.get_store_path("../x").stat().st_mode) == 0o600
    with chain.open_store("../x") as store:
        assert store.select_offer().offer_id is not None
        upload_increments(store)

    respelled_path = chain.write_file("respelled.csv", "store_id,segment\n1,city\n")
    assert "leading zeros" in chain.run_command("stores", "import", respelled_path, exit_code=1)


def test_store_files_can_be_written_again_only_from_recorded_tokens(chain):
    shutil.rmtree(chain.directory / "stores")
    assert "Wrote 3" in chain.run_command("stores", "write-configs")
    assert read_store_config(chain.get_store_path("002")) == chain.deployment.store_configs["002"]
    (chain.directory / "tokens.sqlite").unlink()
    assert "lacks the tokens of 1 stores" in chain.run_command("stores", "write-configs", "002", exit_code=1)


def test_rotation_and_revocation_keep_the_ledger(chain):
    with chain.open_store("001") as store:
        upload_increments(store)
        chain.run_command("stores", "rotate-token", "001")
        wait_for_refusal(store)
    with chain.open_store("001") as store:
        upload_increments(store)
        chain.run_command("stores", "revoke-token", "001")
        wait_for_refusal(store)
    chain.run_command("stores", "import", chain.write_file("stores.csv", "id,segment\n001,rural\n"))
    record = chain.admin.get_store("001")
    assert record.token_hash is None
    assert record.merged_count >= 2
    assert "'404' is unknown" in chain.run_command("stores", "rotate-token", "404", exit_code=1)


def test_excluded_store_leaves_the_estimates_and_stays_in_the_totals(chain):
    def get_apple():
        rows = json.loads(chain.run_command("offers", "rank", "--segment", "city", "--format", "json"))
        return next(row for row in rows if row["offer_id"] == "apple")

    upload_evidence(chain, "001", "002")
    wait_until(lambda: get_apple()["rank"] == 1)
    assert "% to " in chain.run_command("offers", "rank")
    chain.run_command("stores", "exclude", "001")
    wait_until(lambda: get_apple()["rate"] is None)
    assert "no usable evidence" in chain.run_command("offers", "rank")
    assert get_apple()["increment_count"] == chain.admin.get_totals().merged_count > 0
    rows = csv.DictReader(io.StringIO(chain.run_command("stores", "list", "--format", "csv")))
    assert [row["is_excluded"] for row in rows] == ["True", "False", "False"]
    chain.run_command("stores", "include", "001")
    wait_until(lambda: get_apple()["rank"] == 1)


def test_admin_token_rotation_completes_after_an_interruption(chain):
    old_client, config_path = chain.admin, chain.deployment.admin_config_path
    old_content = config_path.read_bytes()
    chain.run_command("token", "rotate")
    with pytest.raises(RefusedError, match="does not accept the token"):
        old_client.get_status()
    # The files as a crash leaves them between the cluster's answer and the rename.
    config_path.rename(config_path.with_name("admin.toml.pending"))
    config_path.write_bytes(old_content)
    assert "repeat `fedbandit token rotate`" in chain.run_command("status", exit_code=1)
    chain.run_command("token", "rotate")
    assert AdminClient.open(config_path).get_status().stores.enrolled_count == 3
    assert chain.run_command("token", "admin").strip() == chain.admin.config.token != old_client.config.token


def test_admin_token_rotation_is_recorded_for_a_restore_if_its_reply_was_lost(chain):
    """The cluster refuses the retry, which still carries the old token, and a refusal removes the record."""
    config_path, change = chain.deployment.admin_config_path, SetAdminToken(hash_token("0" * 48))
    chain.write_file("admin.toml.pending", config_path.read_text().replace(chain.admin.config.token, "0" * 48))
    chain.admin.submit_change(change)
    chain.run_command("token", "rotate")
    records = AdminSession(config_path).changes.list_changes()
    assert [(record.change, record.is_confirmed) for record in records] == [(change, True)]


def test_import_keeps_the_existing_spelling_of_a_segment(chain):
    chain.run_command("stores", "import", chain.write_file("stores.csv", "id,segment\n001,City\n004,City\n"))
    assert [record.segment for record in chain.admin.get_stores()] == ["city", "city", "rural", "city"]


def test_import_refuses_an_offer_id_that_lost_its_leading_zeros(chain):
    chain.run_command("offers", "add", "007", "--name", "Tea", "--value", "1")
    path = chain.write_file("offers.csv", "id,name,value\n7,Tea,1\n")
    assert "leading zeros" in chain.run_command("offers", "import", path, "--retire-missing", exit_code=1)
    assert set(get_offers(chain)) == {"apple", "bread", "007"}


def test_refusal_is_printed_without_its_code(chain):
    output = chain.run_command("offers", "pause", "aple", "--config", chain.directory, exit_code=1)
    assert output == "Error: offer_id 'aple' is unknown\n"


def test_rotation_cannot_finish_before_it_starts(chain):
    assert "no rotation to finish" in chain.run_command("certificates", "finish-rotation", exit_code=1)


def test_privacy_mode_survives_new_files_and_tokens(chain, tmp_path):
    def list_keys():
        configs = (read_store_config(chain.get_store_path(store_id)) for store_id in ("001", "002", "003"))
        return [config.privacy.aggregator_key for config in configs]

    assert "no aggregator" in chain.run_command("stores", "set-privacy", "distributed", exit_code=1)
    key = create_aggregator_deployment(tmp_path / "aggregator", ClusterOptions(replica_count=1)).link.public_key
    chain.run_command("aggregator", "connect", tmp_path / "aggregator" / "link.toml")
    chain.run_command("stores", "set-privacy", "distributed")
    chain.run_command("stores", "set-privacy", "local", "002")
    assert list_keys() == [key, None, key]
    chain.run_command("stores", "rotate-token", "001")
    chain.run_command("stores", "write-configs")
    assert list_keys() == [key, None, key]
    assert read_store_config(chain.get_store_path("002")) == chain.deployment.store_configs["002"]
    assert "002" in chain.run_command("stores", "set-privacy", "distributed")
    assert list_keys() == [key, None, key]
    chain.run_command("stores", "set-privacy", "distributed", "--all")
    assert list_keys() == [key] * 3


def test_budget_of_a_store_that_has_uploaded_can_change(chain):
    with chain.open_store("001") as store:
        upload_increments(store)
        chain.run_command("stores", "set-budget", "--renew-every-days", "28", "--max-increments", "9")
        chain.run_command("stores", "set-budget", "001", "--epsilon", "0.5")
        wait_for_sync(store, lambda status: status.epsilon_limit == 0.5)
    record = chain.admin.get_store("001")
    assert (record.renew_every_days, record.max_increment_count, record.period_cost > 0) == (28, 9, True)
    for option in ("--epsilon=nan", "--epsilon=0", "--renew-every-days=-1", "404"):
        chain.run_command("stores", "set-budget", "--max-increments", "1", option, exit_code=1)
    chain.run_command("stores", "set-budget", "--renew-every-days", "0")
    assert {(each.renew_every_days, each.max_increment_count) for each in chain.admin.get_stores()} == {(None, 9)}


def test_import_of_prices_changes_only_prices(chain):
    options = ("--end", "2999-12-31", "--outcome-window", "7d", "--segments", "rural", "--prior-rate", "4%")
    chain.run_command("offers", "add", "tea", "--name", "Tea", "--value", "1", *options)
    before = get_offers(chain)
    assert (before["tea"].segments, before["tea"].prior_rate) == (("rural",), 0.04)
    chain.run_command("offers", "import", chain.write_file("prices.csv", "offer_id,value\ntea,2.5\n"))
    assert get_offers(chain) == before | {"tea": replace(before["tea"], value=2.5)}


def test_labels_reach_the_catalogue_and_stores_serve_their_offers(chain):
    chain.run_command(
        "offers", "add", "tea", "--name", "Tea", "--value", "1", "--category", "Drinks", "--brand", "Leaf"
    )
    chain.run_command("offers", "import", chain.write_file("brands.csv", "offer_id,brand\ntea,Ming\n"))
    assert (get_offers(chain)["tea"].category, get_offers(chain)["tea"].brand) == ("Drinks", "Ming")
    with chain.open_store("001") as store:
        wait_for_sync(store, lambda _: store.select_offer(["tea"]).offer_id == "tea")


def test_segments_and_the_campaign_limit_what_stores_serve(chain):
    def list_ranking(store):
        return sorted(offer.offer_id for offer in store.get_ranking())

    limits_path = chain.write_file("limits.csv", "offer_id,segments\napple,rurl\n")
    assert "no store is in the segment 'rurl'" in chain.run_command("offers", "import", limits_path, exit_code=1)
    chain.run_command("offers", "import", chain.write_file("limits.csv", "offer_id,segments\napple,rural\n"))
    chain.run_command("stores", "write-configs", "002")
    with StoreClient.open(chain.get_store_path("002"), start_thread=False) as offline_store:
        assert list_ranking(offline_store) == ["bread"]
    with chain.open_store("001") as city_store, chain.open_store("003") as rural_store:
        wait_for_sync(city_store, lambda _: list_ranking(city_store) == ["bread"])
        wait_for_sync(rural_store, lambda status: status.view_version)
        assert [store.select_offer(["apple"]).offer_id for store in (city_store, rural_store)] == [None, "apple"]
        with open_terminal(city_store) as terminal:
            assert terminal.select_offer(["apple"]).offer_id is None
        chain.run_command("offers", "set-campaign", "--start", "2001-01-01", "--end", "2001-12-31", "--confirm")
        wait_for_sync(rural_store, lambda _: rural_store.select_offer().offer_id is None)
    assert chain.run_command("offers", "list").count("ended") == 2
    output = chain.run_command("stores", "import", chain.write_file("stores.csv", "id,segment\n003,country\n"))
    assert "'apple' is limited to segments without stores" in output


def test_new_store_files_keep_the_edited_settings(chain):
    path = chain.get_store_path("001")
    text = path.read_text().replace("epsilon = 1000.0", "epsilon = 0.3")
    path.write_text(f'state_directory = "/var/lib/store"\nmin_download_interval_s = 900.0\n{text}')
    edited = read_store_config(path)
    chain.get_store_path("002").write_text("token =")
    chain.run_command("offers", "pause", "apple")
    chain.run_command("stores", "write-configs")
    chain.run_command("stores", "rotate-token", "001")
    config = read_store_config(path)
    assert config.catalogue.offers[0].is_paused and config.token != edited.token
    assert replace(config, token=edited.token, catalogue=edited.catalogue) == edited
    assert read_store_config(chain.get_store_path("002")).privacy.epsilon == 1000
    assert chain.get_store_path("002").with_suffix(".toml.invalid").read_text() == "token ="


def test_no_store_misses_a_recall_while_all_tokens_rotate(chain):
    def list_waiting_ids():
        return [record.store_id for record in chain.admin.get_stores(condition="previous-token")]

    chain.run_command("stores", "revoke-token", "003")
    with chain.open_store("002") as late_store, open_terminal(late_store) as terminal:
        old_config = read_store_config(chain.get_store_path("001"))
        assert "Wrote 2 store.toml" in chain.run_command("stores", "rotate-tokens")
        new_config = read_store_config(chain.get_store_path("001"))
        assert "under way" in chain.run_command("stores", "rotate-tokens")
        assert read_store_config(chain.get_store_path("001")) == new_config
        assert new_config.token != old_config.token
        assert list_waiting_ids() == ["001", "002"]

        with chain.open_store("001") as store:
            wait_for_sync(store, lambda _: list_waiting_ids() == ["002"])
        with StoreClient(old_config, chain.directory / "stolen") as store:
            wait_for_refusal(store)

        chain.run_command("offers", "pause", "bread")
        wait_for_sync(late_store, lambda _: terminal.select_offer(["bread"]).offer_id is None)
        upload_increments(late_store)
        assert "1 stores have not used" in chain.run_command("stores", "finish-rotation", exit_code=1)
        chain.run_command("stores", "finish-rotation", "--force")
        wait_for_refusal(late_store)
    with chain.open_store("002") as store:
        upload_increments(store)
    assert chain.admin.get_store("003").token_hash is None


def test_prior_rate_decides_until_evidence_overrules_it(chain):
    def get_best_offer_id():
        return store.get_ranking()[0].offer_id

    chain.run_command("offers", "import", chain.write_file("rates.csv", "id,prior_rate\napple,2%\nbread,20%\n"))
    with StoreClient.open(chain.get_store_path("001")) as store:
        wait_for_sync(store, lambda _: get_best_offer_id() == "bread")
        for offer_id in ["apple", "bread"] * 500:
            decision = store.select_offer([offer_id], is_private=True)
            store.record_outcome(decision.decision_id, redeemed=offer_id == "apple")
        wait_until(lambda: get_best_offer_id() == "apple")
