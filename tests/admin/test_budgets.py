"""The budget that head office reports is the one that the stores follow."""

import shutil

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.admin.store_budgets import plan_budget
from fedbandit.coordinator.operator_changes.changes import SetBudgets, SetDefaultBudget
from fedbandit.coordinator.state.accounts import Budget
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.refusals import RefusedError
from fedbandit.protocol.store_config import PrivacyConfig, StoreConfig
from tests.admin.harness import STORES, run_chain, wait_for_sync


@pytest.fixture
def chain(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        yield chain


def read_budget(chain, store_id):
    privacy = load_toml(chain.get_store_path(store_id), StoreConfig).privacy
    return privacy.epsilon, privacy.renew_every_days


def import_store(chain, store_id, *options):
    path = chain.write_file("stores.csv", f"store_id,segment\n{store_id},city\n")
    return chain.run_command("stores", "import", path, *options)


def test_new_store_gets_the_chains_current_budget(chain):
    chain.run_command("stores", "set-budget", "--epsilon", "0.5", "--max-increments", "9")
    chain.run_command("stores", "set-budget", "--renew-every-days", "28")
    chain.run_command("stores", "set-budget", "001", "002", "--epsilon", "3")
    assert "epsilon 0.5 every 28 d" in import_store(chain, "004")
    record = chain.admin.get_store("004")
    assert (record.period_limit, record.renew_every_days, record.max_increment_count) == (500_000_000, 28, 9)
    assert read_budget(chain, "004") == (0.5, 28)


def test_new_store_gets_a_budget_that_was_lowered_from_another_directory(chain, tmp_path):
    shutil.copy(chain.directory / "admin.toml", tmp_path)
    output = chain.run_command("stores", "set-budget", "--epsilon", "0.5", "--config", tmp_path)
    assert "their files were not written" in output
    import_store(chain, "004")
    chain.run_command("stores", "write-configs")
    assert read_budget(chain, "004") == read_budget(chain, "001") == (0.5, None)


def test_status_announces_a_renewal_only_once_the_stores_have_it(chain):
    def list_differing_ids():
        return [record.store_id for record in chain.admin.get_stores(condition="budget-differs")]

    assert "3 have not reported" in chain.run_command("status")
    with chain.open_store("001") as first, chain.open_store("002") as second:
        chain.run_command("stores", "set-budget", "--renew-every-days", "28", "--epsilon", "2000")
        wait_for_sync(first, lambda _: "001" in list_differing_ids())
        wait_for_sync(second, lambda _: "002" in list_differing_ids())
        assert first.get_status().epsilon_limit == 1000
    output = chain.run_command("status")
    assert "not in force in 2 stores" in output and "2 stores have another limit" in output
    assert "renews in" not in output
    assert "epsilon 1000 without renewal" in chain.run_command("stores", "list", "--condition", "budget-differs")

    shutil.rmtree(chain.get_store_path("003").parent)
    assert "Warning" not in chain.run_command("stores", "write-configs")
    assert {read_budget(chain, store_id) for store_id in STORES} == {(2000, 28)}
    for store_id in ("001", "002"):
        with chain.open_store(store_id) as store:
            wait_for_sync(store, lambda _, store_id=store_id: store_id not in list_differing_ids())
            assert store.get_status().epsilon_limit == 2000
    output = chain.run_command("status")
    assert "renews in 28 d" in output and "Warning" not in output


def test_coordinator_alone_raises_the_budget_of_no_file(chain):
    chain.admin.submit_change(SetBudgets(tuple(STORES), 2000 * 10**9, 86_400_000))
    chain.admin.submit_change(SetDefaultBudget(Budget(2000 * 10**9, 86_400_000)))
    assert "3 files have another budget" in chain.run_command("stores", "write-configs")
    assert "1 files have another budget" in import_store(chain, "004")
    chain.run_command("stores", "rotate-tokens")
    assert {read_budget(chain, store_id) for store_id in (*STORES, "004")} == {(1000, None)}
    chain.run_command("stores", "set-budget", "--epsilon", "2000", "--renew-every-days", "1")
    assert {read_budget(chain, store_id) for store_id in (*STORES, "004")} == {(2000, 1)}


def test_edited_limit_stays_and_a_revoked_store_follows(chain):
    path = chain.get_store_path("001")
    path.write_text(path.read_text().replace("epsilon = 1000.0", "epsilon = 0.3"))
    chain.run_command("stores", "revoke-token", "002")
    output = chain.run_command("stores", "set-budget", "--epsilon", "2000", "--renew-every-days", "28")
    assert "such as that of '001': epsilon 0.3 every 28 d" in output
    chain.run_command("stores", "rotate-token", "002")
    assert [read_budget(chain, store_id) for store_id in STORES] == [(0.3, 28), (2000, 28), (2000, 28)]


def test_limit_below_the_range_of_a_file_is_refused(chain):
    for change in (SetBudgets(("001",), 0), SetDefaultBudget(Budget(1))):
        with pytest.raises(RefusedError, match="period_limit"):
            chain.admin.submit_change(change)


def test_init_offers_a_renewal_period(chain, tmp_path):
    assert "--renew-every-days" in chain.run_command("init", tmp_path / "first", "--replicas", "1")
    for days, expected in [("0", "without renewal"), ("91", "every 91 d")]:
        output = chain.run_command("init", tmp_path / days, "--replicas", "1", "--renew-every-days", days)
        assert f"epsilon 1 {expected}" in output and "--renew-every-days" not in output


budgets = st.builds(
    PrivacyConfig, epsilon=st.sampled_from([0.1, 1 / 3, 1.0]), renew_every_days=st.sampled_from([None, 0.1, 28.0])
)


def is_at_most(first, second):
    return first.epsilon <= second.epsilon and (first.renew_every_days or 1e9) >= (second.renew_every_days or 1e9)


@given(budgets, budgets, budgets)
def test_writing_files_again_is_idempotent_and_raises_nothing(recorded, written, limit):
    arguments = {"previous_limit": limit, "limit": limit, "requested": ()}
    new_recorded, new_written = plan_budget(recorded=recorded, written=written, **arguments)
    assert is_at_most(new_written, written)
    assert plan_budget(recorded=new_recorded, written=new_written, **arguments) == (new_recorded, new_written)


@given(budgets, budgets, budgets)
def test_requested_epsilon_bounds_every_file(recorded, written, previous_limit):
    limit, requested = replace(previous_limit, epsilon=0.2), (("epsilon", 0.2),)
    new_recorded, new_written = plan_budget(
        recorded=recorded, written=written, previous_limit=previous_limit, limit=limit, requested=requested
    )
    assert new_written.epsilon <= new_recorded.epsilon == 0.2
