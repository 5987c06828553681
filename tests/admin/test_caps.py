"""Caps from the spreadsheet to stores and terminals, on a running cluster."""

import contextlib
import json
import threading
import time

import pytest

from fedbandit import StoreClient, TerminalClient
from fedbandit.client.agent.server import AgentServer
from fedbandit.learning.store import pacing
from fedbandit.protocol.store_profile import StoreProfile
from tests.admin.harness import STORES, Chain, run_chain
from tests.admin.test_recovery import restore_after_loss
from tests.gateway.harness import redirect_deployment, run_gateways
from tests.waiting import wait_until


def import_cap(chain, cap, exit_code=0):
    path = chain.write_file("flyer.csv", f'offer_id,name,value,print_cap\ncheese,Cheese,9,"{cap:,}"\n')
    return chain.run_command("offers", "import", path, exit_code=exit_code)


def print_coupons(clients, expected_count):
    """No store is asked to synchronize, so a round must end its held download. Nothing is printed after the last."""
    decisions = []

    def serve_checkouts():
        new = [client.select_offer(["cheese"], is_private=True) for client in clients for _ in range(20)]
        decisions.extend(each for each in new if each.offer_id)
        return len(decisions) >= expected_count

    wait_until(serve_checkouts)
    for _ in range(4):
        time.sleep(0.5)
        serve_checkouts()
    assert len(decisions) == expected_count


@pytest.mark.slow
def test_cap_reaches_connected_stores_and_holds_through_a_change_and_two_restores(tmp_path, monkeypatch):
    monkeypatch.setattr(pacing, "OPEN_SHARED_SHARE", 0.0)  # The private checkouts below cannot use a reserve.
    with run_chain(tmp_path / "chain") as chain, contextlib.ExitStack() as stack:
        stores = [stack.enter_context(chain.open_store(each, is_sealing=False)) for each in STORES]
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        import_cap(chain, 60)
        print_coupons(stores, 60)
        assert "print_cap 59 is below the 60" in import_cap(chain, 59, exit_code=1)

        assert "offers resume-caps" in restore_after_loss(chain, backup_path, ["data"])
        assert "offers resume-caps" in import_cap(chain, 75)
        assert "offers resume-caps" in chain.run_command("status")
        assert "Warning" not in chain.run_command("offers", "resume-caps")
        print_coupons(stores, 15)

        restore_after_loss(chain, backup_path, ["data", "settings.*"])
        assert "add --forfeit" in chain.run_command("offers", "resume-caps", exit_code=1)
        chain.run_command("offers", "resume-caps", "--forfeit")
        assert "offers confirm-caps" in import_cap(chain, 81)
        assert "Warning" not in chain.run_command("offers", "confirm-caps", "--new", "cheese")
        print_coupons(stores, 6)
        chain.run_command("offers", "caps", "--json", json_path := tmp_path / "caps.json")
        (offer,) = json.loads(json_path.read_text())["offers"]
        assert (offer["print_cap"], offer["granted_print_count"], offer["granted_redemption_count"]) == (81, 81, None)


@pytest.mark.slow
def test_terminal_prints_a_capped_offer_only_through_its_agent_behind_a_gateway(tmp_path):
    chain = Chain(tmp_path, 3, stores={"001": "city"})
    with chain.cluster, run_gateways(chain.deployment) as gateways:
        config = redirect_deployment(chain.deployment, gateways.configs[0].url).store_configs["001"]
        with StoreClient(config, tmp_path / "001") as store, contextlib.ExitStack() as stack:
            state_path = tmp_path / "terminal.sqlite3"
            with AgentServer(store, "127.0.0.1", 0, None, None) as server:
                threading.Thread(target=server.serve_forever, daemon=True).start()
                terminal = TerminalClient(url := server.url, state_path=state_path, timeout_s=30)
                import_cap(chain, 10)
                print_coupons([terminal], 10)
                import_cap(chain, 30)
                wait_until(lambda: terminal.select_offer(["cheese"]).offer_id)
                terminal.close()
                server.shutdown()
            offline = stack.enter_context(TerminalClient(url, state_path=state_path))
            assert {each.offer_id for each in offline.select_offers(3)} == {"apple", "bread"}
            print_coupons([store], 19)


def test_import_warns_of_an_offer_whose_limits_leave_it_no_store(tmp_path):
    with run_chain(tmp_path, profiles={"001": StoreProfile(tags=("deli",))}) as chain:
        chain.run_command("stores", "revoke-token", "002")
        rows = ["a,A,1,rural,deli,", "b,B,1,city,deli,", "c,C,1,,,002", "d,D,1,rural,deli,003", "e,E,1,rural,,"]
        path = chain.write_file("flyer.csv", "\n".join(["offer_id,name,value,segments,tags,store_ids", *rows]))
        for options in (["--dry-run"], ["--confirm"]):
            output = chain.run_command("offers", "import", path, *options)
            assert "no store serves" in output and "their tags or store_ids: 'a', 'c'. " in output
            assert "segments ['rural'] and tags ['deli']" in output
