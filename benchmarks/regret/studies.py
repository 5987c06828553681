"""Each study's workloads, the ratios that it reports, and their targets."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from benchmarks.regret.peers import PEERS
from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.random_chains import get_checkouts_and_days
from fedbandit.simulation.scenarios import RANDOM_CHAIN_NAME, SMALL_CHAIN_NAME, STANDARD_SCENARIOS, STRESS_SCENARIOS

CONDITIONS = {
    "default": {},
    "keyless": {"keyed_share": 0.0},
    "2-day delay": {"redemption_delay_s": 2 * DAY_S},
    "local, ε = 0.1": {"epsilon": 0.1},
    "distributed, ε = 0.1": {"epsilon": 0.1, "privacy": "distributed"},
}
"""Arguments of `Settings`, by name."""
RELEASE = "release"
"""The condition of the figures in release.csv, which are never simulated again."""
MAX_REAL_CHECKOUTS_PER_DAY = 3_000


class Variant(NamedTuple):
    learner: str
    condition: str = "default"

    def __str__(self) -> str:
        return self.learner if self.condition == "default" else f"{self.learner} ({self.condition})"


@dataclass(frozen=True)
class Ratio:
    numerator: Variant
    denominator: Variant
    targets: dict[str, float] = field(default_factory=dict)
    """Upper limits on the `mean`, `median` or `worst` of the ratio over the study's workloads."""
    figure: str = "regret"


@dataclass(frozen=True)
class Study:
    workloads: Sequence[str]
    ratios: Sequence[Ratio]
    includes_seed: Callable[[int], bool] = lambda seed: True

    def list_cases(self, chain_seeds: range, scenario_seeds: range) -> Iterator[tuple[str, int]]:
        for workload in self.workloads:
            seeds = chain_seeds if workload in (RANDOM_CHAIN_NAME, SMALL_CHAIN_NAME) else scenario_seeds
            yield from ((workload, seed) for seed in seeds if self.includes_seed(seed))

    def list_variants(self) -> list[Variant]:
        variants = (variant for ratio in self.ratios for variant in (ratio.numerator, ratio.denominator))
        return [variant for variant in dict.fromkeys(variants) if variant.condition != RELEASE]


FEDERATED, CENTRALIZED, LOCAL_ONLY = Variant("federated"), Variant("centralized"), Variant("local-only")
RELEASE_FEDERATED = Variant("federated", RELEASE)

TARGET_STUDIES = {
    "random-chains": Study(
        [RANDOM_CHAIN_NAME],
        [
            Ratio(FEDERATED, RELEASE_FEDERATED, {"mean": 0.7}),
            Ratio(FEDERATED, LOCAL_ONLY, {"worst": 1.05}),
            Ratio(FEDERATED, LOCAL_ONLY, {"worst": 1.15}, "worst decile"),
            Ratio(FEDERATED, CENTRALIZED, {"mean": 1.2, "worst": 2.0}),
            Ratio(CENTRALIZED, Variant("centralized", RELEASE), {"mean": 1.0}),
            Ratio(CENTRALIZED, LOCAL_ONLY, {"worst": 1.05}),
            Ratio(LOCAL_ONLY, Variant("local-only", RELEASE)),
        ],
    ),
    "standard": Study(
        list(STANDARD_SCENARIOS),
        [
            Ratio(FEDERATED, RELEASE_FEDERATED, {"mean": 0.95}),
            Ratio(FEDERATED, CENTRALIZED),
            Ratio(FEDERATED, LOCAL_ONLY),
        ],
    ),
    "keyless": Study([RANDOM_CHAIN_NAME], [Ratio(Variant("federated", "keyless"), RELEASE_FEDERATED, {"mean": 0.85})]),
    "delay": Study(
        [RANDOM_CHAIN_NAME],
        [
            Ratio(Variant("federated", "2-day delay"), Variant("centralized", "2-day delay"), {"mean": 1.4}),
            Ratio(Variant("federated", "2-day delay"), Variant("local-only", "2-day delay"), {"mean": 0.6}),
        ],
        includes_seed=lambda seed: get_checkouts_and_days(seed)[0] <= MAX_REAL_CHECKOUTS_PER_DAY,
    ),
    "half-year": Study(
        ["half-year"],
        [Ratio(FEDERATED, CENTRALIZED, {"mean": 1.5}, "last month"), Ratio(FEDERATED, LOCAL_ONLY, {}, "last month")],
    ),
    "small-chains": Study([SMALL_CHAIN_NAME], [Ratio(FEDERATED, LOCAL_ONLY, {"median": 1.05})]),
    "distributed": Study(
        [RANDOM_CHAIN_NAME],
        [Ratio(Variant("federated", "distributed, ε = 0.1"), Variant("federated", "local, ε = 0.1"), {"mean": 0.8})],
    ),
}
STUDIES = TARGET_STUDIES | {
    "stress": Study(list(STRESS_SCENARIOS), [Ratio(FEDERATED, CENTRALIZED), Ratio(FEDERATED, LOCAL_ONLY)]),
    "published": Study(
        list(STANDARD_SCENARIOS),
        [Ratio(FEDERATED, Variant(name)) for name in ("pooled-ucb", "fedlinucb", "async-linucb")],
    ),
    "libraries": Study(
        list(STANDARD_SCENARIOS), [Ratio(FEDERATED, Variant(peer), {}, "first stores") for peer in PEERS]
    ),
}
