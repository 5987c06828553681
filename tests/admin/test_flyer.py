"""A flyer from its spreadsheet to its bill, on a running cluster with real stores."""

import contextlib
import json
from datetime import datetime, timedelta
from types import SimpleNamespace
from zoneinfo import ZoneInfo

import pytest

from fedbandit import StoreClient
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.store_profile import StoreProfile
from tests.admin.harness import OFFERS, STORES, Chain, open_terminal, run_chain, wait_for_sync
from tests.admin.test_recovery import restore_after_loss
from tests.client.test_matched_decisions import sum_counts
from tests.client.test_totals import run_totals
from tests.gateway.harness import redirect_deployment, run_gateways
from tests.waiting import wait_until

PAYLOAD = '=  "Caf\u00e9", 20% off\n\n8110\x1d0123'
STORES_CSV = """Store ID;Segment;Time Zone;Tags
001;city;Pacific/Kiritimati;Deli, Fuel
002;city;Pacific/Pago_Pago;
003;rural;Pacific/Pago_Pago;fuel
"""


def write_flyer(chain):
    """`early` has begun in store 001, and begins 25 hours later in the others."""
    start = datetime.now(ZoneInfo("Pacific/Kiritimati")) - timedelta(hours=1)
    quoted = PAYLOAD.replace('"', '""')
    rows = ["offer_id,name,value,start,tags,store_ids,payload", f'cheese,Cheese,1,,DELI,003,"{quoted}"']
    return chain.write_file(
        "flyer.csv", "\r\n".join([*rows, f"early,Early,1,{start:%Y-%m-%d %H:%M},,,", "all,All,1,,,,"])
    )


def wait_for_offers(stores, *expected):
    """No store is asked to synchronize, so a change must end its held download."""
    wait_until(lambda: tuple({each.offer_id for each in store.get_ranking()} for store in stores.values()) == expected)


def test_initial_lifts_and_match_levels_decide_online_and_while_the_cluster_is_down(tmp_path):
    def select_offer_ids(client):
        return [client.select_offer(match_levels={each: 1}, is_private=True).offer_id for each in ("apple", "bread")]

    with run_chain(tmp_path) as chain:
        assert "lift -2 of level 1" in chain.run_command("offers", "set-level-lifts", 1, -2, exit_code=1)
        chain.run_command("offers", "set-level-lifts", 1, 50)
        with chain.open_store("001", is_sealing=False) as store, open_terminal(store) as terminal:
            wait_for_sync(store, lambda status: status.view_version)
            assert select_offer_ids(terminal) == ["apple", "bread"]
            coupon_code = terminal.select_offer(match_levels={"bread": 1}, is_private=True).coupon_code
    with chain.open_store("001", is_sealing=False) as store:
        assert select_offer_ids(store) == ["apple", "bread"]
        assert store.record_outcome(coupon_code, True) == "recorded"
        assert sum_counts(SimpleNamespace(client=store))[:, :2].round().tolist() == [[0, 5], [0, 1]]


@pytest.mark.slow
def test_new_tags_reach_stores_behind_a_gateway_also_right_after_a_recall(tmp_path):
    offers = (*OFFERS, Offer("cheese", tags=("deli",)))
    chain = Chain(tmp_path, 1, offers, profiles={"001": StoreProfile(tags=("deli",))})
    with chain.cluster, run_gateways(chain.deployment) as gateways, contextlib.ExitStack() as stack:
        configs = redirect_deployment(chain.deployment, gateways.configs[0].url).store_configs
        stores = {key: stack.enter_context(StoreClient(configs[key], tmp_path / key)) for key in ("001", "002")}
        wait_for_offers(stores, {"apple", "bread", "cheese"}, {"apple", "bread"})
        moved = chain.write_file("moved.csv", "store_id,segment,tags\n001,city,\n002,city,deli\n")
        chain.run_command("offers", "pause", "bread")
        chain.run_command("stores", "import", moved)
        wait_for_offers(stores, {"apple"}, {"apple", "cheese"})
        wait_until(lambda: all(chain.admin.get_store(each).has_current_catalogue for each in stores))


@pytest.mark.slow
def test_flyer_is_filtered_printed_billed_and_restored(tmp_path):
    with run_chain(tmp_path / "chain") as chain, contextlib.ExitStack() as stack:
        chain.run_command("backup", "create", backup_path := tmp_path / "backup")
        stores = {each: stack.enter_context(chain.open_store(each, is_sealing=False)) for each in STORES}
        flyer = ("offers", "import", write_flyer(chain), "--retire-missing", "--time-zone=local")
        assert "no store has the tag 'deli'" in chain.run_command(*flyer, exit_code=1)
        assert "new tags: 3." in chain.run_command("stores", "import", chain.write_file("stores.csv", STORES_CSV))
        chain.run_command(*flyer)
        assert "1 2.5 4" in chain.run_command("offers", "set-level-lifts", 1, 2.5, 4)
        wait_for_offers(stores, {"cheese", "early", "all"}, {"all"}, {"cheese", "all"})
        assert "0 updated, 0 retired, 3 unchanged" in chain.run_command(*flyer)

        with open_terminal(stores["001"]) as terminal:
            printed = [terminal.select_offer(["cheese"]), stores["003"].select_offer(["cheese"])]
            terminal.record_outcome(printed[0].coupon_code, True)
        assert [each.payload for each in printed] == [PAYLOAD] * 2
        assert stores["002"].select_offer(["cheese", "all"]).offer_id == "all"

        moved = chain.write_file("moved.csv", "store_id,segment,tags\n001,city,\n002,city,deli\n")
        chain.run_command("stores", "import", moved)
        wait_for_offers(stores, {"early", "all"}, {"cheese", "all"}, {"cheese", "all"})
        wait_until(lambda: all(each.has_current_catalogue for each in chain.admin.get_stores()))

        catalogue, epoch = chain.admin.get_catalogue(), chain.admin.get_status().epoch
        for lost_patterns in (["data"], ["data", "settings.*"]):  # From settings.backup, and from changes.sqlite.
            restore_after_loss(chain, backup_path, lost_patterns)
            assert chain.admin.get_catalogue() == catalogue
            assert [(each.time_zone[8:], each.tags) for each in chain.admin.get_stores()] == [
                ("Kiritimati", ""),
                ("Pago_Pago", "deli"),
                ("Pago_Pago", "fuel"),
            ]
        wait_for_sync(stores["002"], lambda status: status.view_version.epoch > epoch)
        wait_for_offers(stores, {"early", "all"}, {"cheese", "all"}, {"cheese", "all"})
        view = stores["002"]._decider.view
        assert (view.catalogue.level_lifts, view.profile) == ((1, 2.5, 4), StoreProfile("Pacific/Pago_Pago", ("deli",)))
        chain.run_command("offers", "list", "--json", tmp_path / "offers.json")
        assert json.loads((tmp_path / "offers.json").read_text())["offers"][0]["payload"] == PAYLOAD
    for store_id in STORES:
        rows = run_totals(chain.get_store_path(store_id))
        (tmp_path / f"{store_id}.csv").write_text("\n".join(map(",".join, rows)))
    assert run_totals(*tmp_path.glob("00*.csv"), "--by=offer_id")[1:] == [["all", "1", "0"], ["cheese", "2", "1"]]
