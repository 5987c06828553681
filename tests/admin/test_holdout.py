"""The holdout's draw, its interval against simulated truth, and its commands on a running cluster."""

import json
import random
from collections import Counter

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from scipy import stats

from benchmarks.holdout_coverage import measure_coverage
from fedbandit import StoreClient
from fedbandit.admin.holdout import draw_blocks, load_assignment
from fedbandit.coordinator.holdout.assignment import Block
from fedbandit.coordinator.holdout.comparison import compare_groups, compute_t_quantile, describe_omitted_stores
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.messages import VIEW_PATH, ViewRequest
from fedbandit.protocol.quotas import QuotaCursor, ReportedHolder
from fedbandit.protocol.version import VERSION
from fedbandit.protocol.view import KnownSections
from fedbandit.spreadsheets.readers import CsvOptions
from fedbandit.spreadsheets.store_totals import read_store_totals
from tests.admin.harness import open_terminal, run_chain, wait_for_sync
from tests.coordinator.live import ReplicaClient
from tests.expected_failures import guard_setup
from tests.waiting import wait_until


@given(st.lists(st.integers(1, 60), min_size=1, max_size=6), st.sampled_from([0.05, 0.2, 0.45, 0.5]))
def test_blocks_partition_the_stores_with_two_of_each_in_the_holdout(segment_sizes, share):
    segments = {f"{name}-{index}": name for name, size in enumerate(segment_sizes) for index in range(size)}
    traffic = {store_id: int(store_id.partition("-")[2]) for store_id in segments}
    if len(segments) < round(2 / share):
        with pytest.raises(InputError, match="needs at least"):
            draw_blocks(traffic, segments, share, random.Random(0))
        return
    blocks = draw_blocks(traffic, segments, share, random.Random(0))
    assert sorted(each for block in blocks for each in block.holdout_ids + block.learning_ids) == sorted(segments)
    assert all(len(block.holdout_ids) == 2 <= len(block.learning_ids) for block in blocks)


def test_draw_is_balanced_by_segment_and_traffic():
    segments = {str(index): "city" if index < 800 else "rural" for index in range(1_200)}
    traffic = {store_id: int(store_id) % 400 for store_id in segments}
    holdout_ids = [
        each for block in draw_blocks(traffic, segments, 0.05, random.Random(0)) for each in block.holdout_ids
    ]
    counts = Counter((segments[store_id], traffic[store_id] // 200) for store_id in holdout_ids)
    assert counts == {("city", 0): 20, ("city", 1): 20, ("rural", 0): 10, ("rural", 1): 10}


@pytest.mark.parametrize("degrees", [1, 1.5, 4, 30, 1e5])
def test_t_quantile(degrees):
    assert compute_t_quantile(degrees) == pytest.approx(stats.t.ppf(0.975, degrees), rel=1e-3)


def test_one_block_of_equal_traffic_gives_welchs_error_with_the_smaller_groups_degrees_of_freedom():
    holdout, learning = np.array([9.0, 11, 13]), np.array([14.0, 15, 17, 22])
    totals = {str(value): (100, value) for value in [*holdout, *learning]}
    result = compare_groups([Block(list(totals)[:3], [*list(totals)[3:], "absent"])], totals)
    error = np.hypot(stats.sem(learning / learning.mean()), stats.sem(holdout / holdout.mean()))
    expected = learning.mean() / holdout.mean() * np.exp(stats.t.interval(0.95, 2, scale=error)) - 1
    assert (result.gain_lower, result.gain_upper) == pytest.approx(expected, rel=1e-3)
    assert result.gained_value == pytest.approx(4 * (17 - 11))


def test_block_without_variance_adds_no_degrees_of_freedom_to_welchs_interval():
    holdout, learning = np.array([9.0, 11, 13]), np.array([14.0, 15, 17, 22])
    totals = {str(value): (100, value) for value in [*holdout, *learning]}
    blocks = [Block(list(totals)[:3], list(totals)[3:]), Block(list("abcdefg"), list("hijklmn"))]
    totals |= dict.fromkeys("abcdefg", (100, holdout.mean())) | dict.fromkeys("hijklmn", (100, learning.mean()))
    result = compare_groups(blocks, totals)
    welch = stats.ttest_ind(learning / learning.mean(), holdout / holdout.mean(), equal_var=False)
    margins = np.array(welch.confidence_interval()) / 3  # The first block has a third of the stores.
    expected = learning.mean() / holdout.mean() * np.exp(margins) - 1
    assert (result.gain_lower, result.gain_upper) == pytest.approx(expected, rel=1e-3)


@pytest.mark.parametrize(("store_count", "share", "missing_share"), [(40, 0.2, 0), (1_000, 0.05, 0), (1_000, 0.1, 0.1)])
def test_interval_covers_the_true_gain(store_count, share, missing_share):
    """Three standard errors of 600 draws are 2.7%. An interval twice as wide as needed would cover all of them."""
    coverage, _ = measure_coverage(store_count, share, missing_share, 600)
    assert 0.95 - 0.027 <= coverage <= 0.995


@pytest.mark.parametrize("store_count", [40, 60])
def test_interval_of_two_or_four_stores_is_not_too_narrow(store_count):
    assert measure_coverage(store_count, 0.05, 0, 600)[0] >= 0.95 - 0.027


@pytest.mark.parametrize(("traffic_log_sd", "level_log_sd"), [(2, 1), (0.7, 1.5)])
def test_interval_covers_the_true_gain_of_very_skewed_stores(traffic_log_sd, level_log_sd):
    assert measure_coverage(400, 0.05, 0, 600, traffic_log_sd, level_log_sd)[0] >= 0.95 - 0.027


@pytest.mark.parametrize("seed", range(10))
def test_stores_that_printed_nothing_are_left_out_with_a_warning(seed):
    generator, store_ids = np.random.default_rng(seed), [str(index) for index in range(100)]
    checkouts = generator.integers(2_000, 20_000, 100)
    values = 2.5 * generator.binomial(checkouts, 0.04 * generator.lognormal(0, 0.25, 100))
    values[: 1 + seed] = 0
    blocks, totals = (
        [Block(store_ids[:20], store_ids[20:])],
        dict(zip(store_ids, zip(checkouts, values, strict=True), strict=True)),
    )
    result = compare_groups(blocks, totals)
    expected = compare_groups(blocks, {key: totals[key] for key in store_ids[1 + seed :]})
    assert (result.gain, result.gained_value) == (expected.gain, expected.gained_value)
    assert result.gain_lower <= expected.gain_lower and result.gain_upper >= expected.gain_upper
    (warning,) = describe_omitted_stores(blocks, totals)
    assert warning.startswith(f"{1 + seed} holdout stores ({', '.join(map(repr, store_ids[: 1 + seed]))}) have the")


def draw_totals(seed, log_sd, zero_shares):
    """Return the blocks and totals of equal groups. `zero_shares` has the holdout's and the learning stores'."""
    generator, store_ids = np.random.default_rng(seed), [str(index) for index in range(2_000)]
    checkouts = generator.integers(20_000, 60_000, 2_000)
    values = generator.binomial(checkouts, 0.04 * generator.lognormal(0, log_sd, 2_000))
    values[generator.random(2_000) < np.repeat(zero_shares, [500, 1_500])] = 0
    totals = dict(zip(store_ids, zip(checkouts, values, strict=True), strict=True))
    return [Block(store_ids[:500], store_ids[500:])], totals


@pytest.mark.parametrize(
    ("log_sd", "zero_shares"), [(0.35, (0.3, 0)), (0.5, (0.3, 0)), (0.15, (0.06, 0.06)), (0.5, (0.3, 0.3))]
)
def test_stores_without_value_cause_neither_a_gain_nor_a_loss(log_sd, zero_shares):
    results = [compare_groups(*draw_totals(seed, log_sd, zero_shares)) for seed in range(40)]
    assert np.mean([each.gain for each in results]) == pytest.approx(0, abs=0.02)
    assert np.mean([each.gain_lower <= 0 <= each.gain_upper for each in results]) >= 0.9


@pytest.mark.parametrize(("zero_shares", "true_gain"), [((0.2, 0), 0.25), ((0, 0.2), -0.2)])
def test_interval_covers_the_gain_if_the_values_of_zero_are_real_outcomes(zero_shares, true_gain):
    results = [compare_groups(*draw_totals(seed, 0.15, zero_shares)) for seed in range(40)]
    assert np.mean([each.gain_lower <= true_gain <= each.gain_upper for each in results]) >= 0.9


def test_comparison_is_refused_if_too_few_stores_have_a_value():
    totals = {"a": (900, 0), "b": (900, 30), "c": (900, 31), "d": (900, 32), "e": (900, 0)}
    with pytest.raises(InputError, match=r"1 holdout stores \('a'\) and 1 learning stores \('e'\) have the value 0"):
        compare_groups([Block(["a", "b"], ["c", "d", "e"])], totals)


@pytest.mark.parametrize("mean_count", [0.02, 0.2, 1.0, 3.0])
def test_stores_with_few_checkouts_and_no_value_count(mean_count):
    generator, store_ids = np.random.default_rng(0), [str(index) for index in range(400)]
    values = generator.poisson(mean_count * np.repeat([1, 2], 200))
    totals = {store_id: (100, value) for store_id, value in zip(store_ids, values, strict=True)}
    assert describe_omitted_stores([Block(store_ids[:200], store_ids[200:])], totals) == []


@pytest.mark.parametrize(
    ("rows", "message"),
    [("1,10,-1", "from 0 to"), ("1,0,5", "no checkouts"), ('1,"1,234",5', "ambiguous"), ("1,10,", "not a number")],
)
def test_invalid_totals_are_refused(tmp_path, rows, message):
    (path := tmp_path / "totals.csv").write_text(f"store_id,checkouts,value\n{rows}\n")
    with pytest.raises(InputError, match=message):
        read_store_totals(path, CsvOptions(), has_value=True)


def test_holdout_on_a_running_chain(tmp_path):
    """Only bread is redeemed, at a rate of 0.5. A learning store earns 0.5 per checkout, and the holdout 0.25."""
    stores = {f"{index:03}": "city" for index in range(8)}
    with run_chain(tmp_path / "chain", stores=stores) as chain:
        traffic_path = chain.write_file("traffic.csv", "store,checkouts\n" + "".join(f"{key},900\n" for key in stores))
        start = ("holdout", "start", traffic_path, "--share", 0.5)
        assert "'pear' is unknown" in chain.run_command(*start, "--offer", "pear", exit_code=1)
        chain.run_command(*start)
        holdout_ids = load_assignment(draw_path := chain.directory / "holdout.json").holdout_ids
        assert "Keeping the draw" in chain.run_command(*start)
        assert {record.store_id for record in chain.admin.get_stores(condition="holdout")} == set(holdout_ids)

        lines, generator = ["Store;Checkouts;Value"], random.Random(0)
        for store_id in stores:
            with StoreClient.open(chain.get_store_path(store_id)) as store:
                wait_for_sync(store, lambda status: status.view_version)
                lines.append(f"{store_id};2000;{serve_customers(store, generator)},00 €")
        totals_path = chain.write_file("totals.csv", "\n".join([*lines, "Total;16000;0"]))
        output = chain.run_command("holdout", "compare", totals_path, "--draw", draw_path, "--json", tmp_path / "json")
        result = json.loads((tmp_path / "json").read_text())
        assert result["holdout_value_per_checkout"] == pytest.approx(0.25, abs=0.025)
        assert 0 < result["gain_lower"] < result["gain"] < 1.3 and "Gain: +" in output
        assert chain.run_command("holdout", "compare", totals_path) == output

        chain.run_command("holdout", "stop")
        assert not chain.admin.get_stores(condition="holdout")
        assert "last holdout is now in" in chain.run_command(*start, "--offer", "apple")
        with chain.open_store(load_assignment(draw_path).holdout_ids[0]) as store, open_terminal(store) as terminal:
            wait_for_sync(store, lambda _: {store.select_offer().offer_id for _ in range(40)} == {"apple"})
            wait_until(lambda: terminal.get_status().is_connected)
            assert {terminal.select_offer().offer_id for _ in range(20)} == {"apple"}
            assert not terminal.select_offer().uses_existing_system

        chain.run_command("holdout", "stop")
        assert "exclude each other" in chain.run_command(*start, "--existing-system", "--offer", "apple", exit_code=1)
        assert "use the existing system" in chain.run_command(*start, "--existing-system")
        with chain.open_store(load_assignment(draw_path).holdout_ids[0]) as store, open_terminal(store) as terminal:
            wait_for_sync(store, lambda _: store.select_offer().uses_existing_system)
            wait_until(lambda: terminal.get_status().is_connected)
            assert (decision := terminal.select_offer()).uses_existing_system and decision.offer_id is None


def test_existing_system_is_refused_for_stores_that_would_print_nothing(tmp_path):
    stores = {f"{index:03}": "city" for index in range(5)}
    with run_chain(tmp_path / "chain", stores=stores) as chain:
        for store_id, version in (("003", VERSION), ("004", "0.3.0")):
            ReplicaClient(chain.deployment).call(VIEW_PATH, ViewRequest(store_id, KnownSections(), version))
            wait_until(lambda store_id=store_id: chain.admin.get_store(store_id).client_version)
        lines = ["store,checkouts", *(f"{store_id},900" for store_id in stores)]
        start = ("holdout", "start", chain.write_file("traffic.csv", "\n".join(lines)), "--share", 0.5)
        assert "1 stores, such as '004', run a" in chain.run_command(*start, "--existing-system", exit_code=1)
        assert not chain.admin.get_stores(condition="holdout")
        chain.write_file("traffic.csv", "\n".join(lines[:-1]))
        chain.admin.submit_change(UpsertOffers((Offer("tv", print_cap=100),)))
        known = KnownSections(quota_cursor=QuotaCursor(), quota_holder=ReportedHolder(bytes(8)))
        ReplicaClient(chain.deployment).call(VIEW_PATH, ViewRequest("003", known, VERSION))
        wait_until(lambda: chain.admin.get_caps().offers[0].granted_print_count)
        assert "would stay unused" in chain.run_command(*start, "--existing-system", exit_code=1)
        assert not (chain.directory / "holdout.json").exists()
        chain.run_command("offers", "retire", "tv")
        assert "use the existing system" in chain.run_command(*start, "--existing-system")


def serve_customers(store, generator):
    value = 0
    for _ in range(2_000):
        decision = store.select_offer()
        is_redeemed = decision.offer_id == "bread" and generator.random() < 0.5
        store.record_outcome(decision.decision_id, is_redeemed)
        value += is_redeemed
    return value


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a store without any value is detected")
def test_terminals_that_ignore_uses_existing_system_cause_no_gain_without_a_warning():
    """Both groups have the same rate, but one terminal of four in each holdout store prints nothing."""
    with guard_setup():
        generator, store_ids = np.random.default_rng(0), [str(index) for index in range(100)]
        values = generator.binomial(np.repeat([7_500, 10_000], [20, 80]), 0.04)
        totals = {store_id: (10_000, value) for store_id, value in zip(store_ids, values, strict=True)}
        blocks = [Block(store_ids[:20], store_ids[20:])]
        result, warnings = compare_groups(blocks, totals), describe_omitted_stores(blocks, totals)
    assert warnings or result.gain_lower <= 0
