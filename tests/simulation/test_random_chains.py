import numpy as np
import pytest
from click.testing import CliRunner

from fedbandit.cli.commands.workload import command
from fedbandit.protocol.errors import InputError
from fedbandit.simulation.chain_effects import EFFECTS
from fedbandit.simulation.random_chains import generate_random_chain, get_checkouts_and_days
from fedbandit.simulation.scenarios import generate_workload
from fedbandit.simulation.workload import load_workload


def compute_checksum(workload):
    """Depends on every value and its index. Unlike a hash, it tolerates the rounding of `exp`, which varies by CPU."""
    arrays = [np.ravel(array).astype(float) for array in workload.get_arrays().values()]
    return sum(np.log1p(array @ np.sqrt(np.arange(1, len(array) + 1))) for array in arrays)


@pytest.mark.parametrize(
    ("seed", "store_count", "effect_names", "expected"),
    [
        (0, 200, None, 157.98281306),
        (1, 200, None, 173.71595144),
        (2, 200, None, 152.94354619),
        (3, 200, None, 148.64617538),
        (4, 200, None, 125.65334378),
        (5, 200, None, 186.49498368),
        (21, None, None, 147.40488707),
        (7, 200, [], 129.83736865),
        (8, 200, EFFECTS, 190.20320541),
        (9, 200, EFFECTS, 155.54500887),
    ],
)
def test_random_chain_is_the_one_whose_regret_was_recorded(seed, store_count, effect_names, expected):
    workload, _ = generate_random_chain(seed, store_count, effect_names)
    assert compute_checksum(workload) == pytest.approx(expected, abs=1e-7)
    assert workload.checkouts_per_day.mean() == pytest.approx(get_checkouts_and_days(seed)[0])


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("launch-day", 111.46690858),
        ("week", 119.49886388),
        ("rotation", 144.54509185),
        ("thin-traffic", 117.79872246),
        ("similar-stores", 115.70351678),
        ("store-types", 117.44319569),
        ("drift", 141.56452816),
        ("half-year", 189.10692129),
        ("four-types", 100.72940843),
        ("retail", 169.36383612),
        ("retail-hard", 176.39342700),
        ("retail-contexts", 215.90279601),
    ],
)
def test_scenario_is_the_one_whose_regret_was_recorded(name, expected):
    assert compute_checksum(generate_workload(name, 30, seed=31)) == pytest.approx(expected, abs=1e-7)


def test_small_chains_cover_their_stated_ranges():
    workloads = [generate_workload("small-chain", seed=seed) for seed in range(200)]
    store_counts = [workload.store_count for workload in workloads]
    assert 5 <= min(store_counts) < 8 and 90 < max(store_counts) <= 100
    assert {workload.offer_count for workload in workloads} == set(range(2, 11))
    assert max(workload.redemption_rate.max() for workload in workloads) == 1


def test_only_option_replaces_the_effects_and_keeps_the_chain(tmp_path):
    def write_chain(*options):
        result = CliRunner().invoke(command, ["random-chain", str(tmp_path / "chain.npz"), "--stores", "20", *options])
        return result.output, load_workload(tmp_path / "chain.npz")

    (plain_output, plain), (output, changed) = write_chain("--only", ""), write_chain("--only", "jumps,launch-outage")
    assert "Effects" not in plain_output and "Effects: jumps,launch-outage" in output
    assert (len(plain.phase_start_s), len(changed.phase_start_s), len(changed.coordinator_outages)) == (1, 3, 1)
    np.testing.assert_equal(changed.redemption_rate[0], plain.redemption_rate[0])


@pytest.mark.parametrize(("name", "message"), [("random-chain", "unknown effect 'jump'"), ("week", "--only applies")])
def test_invalid_only_option_is_refused(name, message, tmp_path):
    with pytest.raises(InputError, match=message):
        CliRunner().invoke(command, [name, str(tmp_path / "chain.npz"), "--only", "jump"], catch_exceptions=False)
