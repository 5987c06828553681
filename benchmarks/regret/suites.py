"""The cases of the regret benchmark. A group is a set of workloads under one condition, and a suite names its seeds."""

import functools
import hashlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from benchmarks.regret.campaigns import CAMPAIGN_NAME, generate_campaign
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.demo.campaign import generate_peak_workload, plan_campaign
from fedbandit.simulation.random_chains import get_checkouts_and_days
from fedbandit.simulation.scenarios import (
    DEFAULT_STORE_COUNT,
    RANDOM_CHAIN_NAME,
    SMALL_CHAIN_NAME,
    STANDARD_SCENARIOS,
    STRESS_SCENARIOS,
    generate_workload,
)
from fedbandit.simulation.workload import Workload, load_workload

LAUNCH_NAME = "launch"
"""The campaign of `fedbandit demo --stores 12000 --real-time --duration 900`."""
LAUNCH_DURATION_S = 900.0
MAX_REAL_CHECKOUTS_PER_DAY = 3_000
COMMON_SETTINGS = {"max_step_s": HOUR_S}
LATE = {"redemption_delay_s": 4 * DAY_S}


def has_real_traffic(chain_seed: int) -> bool:
    return get_checkouts_and_days(chain_seed)[0] <= MAX_REAL_CHECKOUTS_PER_DAY


@dataclass(frozen=True)
class Group:
    """
    Attributes:
        seeds: Those for tuning.
        settings: Arguments of the simulator's `Settings`.
        store_count: Replaces the workloads' own.
        targets: By column of the report, an upper limit on the geometric mean.
    """

    workloads: Sequence[str]
    seeds: Sequence[int]
    settings: dict[str, object] = field(default_factory=dict)
    store_count: int | None = None
    includes_seed: Callable[[int], bool] = lambda seed: True
    targets: dict[str, float] = field(default_factory=dict)


CHAINS, STANDARD = [RANDOM_CHAIN_NAME], list(STANDARD_SCENARIOS)
OTHER_MATCHES = [f"matches-{name}" for name in ("useless", "reversed", "weak", "by-offer", "labels", "weekly", "thin")]
CAPS = ["caps", "caps-small", "caps-weekly", "caps-no-contexts"]
GROUPS = {
    "standard": Group(STANDARD, range(3), targets={"federated@0.3.0": 0.9}),
    "chains": Group(CHAINS, range(48), targets={"federated@0.3.0": 0.9}),
    "retail": Group(["retail"], range(1, 7), LATE, targets={"best centralized": 1.1}),
    "long": Group(["retail-long"], range(1, 7), LATE, targets={"best centralized": 1.1}),
    "hard": Group(["retail-hard"], range(1, 7), LATE, targets={"best centralized": 1.35}),
    "119-days": Group(["retail-119-days"], range(1, 5), LATE, targets={"best centralized": 1.25}),
    "weekly": Group(["retail-weekly"], range(1, 5), LATE | {"eligibility": 0.1}),
    "thin": Group(["retail-thin"], range(1, 5)),
    "eligibility": Group(["retail"], range(1, 5), {"eligibility": 0.3}),
    "late-chains": Group(CHAINS, range(18), {"redemption_delay_s": 2 * DAY_S}, 2000, has_real_traffic),
    "busy-niches": Group(CHAINS, [7012]),
    "four-types": Group(["four-types"], range(6)),
    "small-chains": Group([SMALL_CHAIN_NAME], range(16)),
    "launch": Group([LAUNCH_NAME], range(4), targets={"best centralized": 1.4}),
    # The groups below are not in the suite `tuning`.
    "contexts": Group(["retail-contexts"], range(1, 5)),
    "matches": Group(["matches"], range(1, 7), store_count=3000),
    "late-matches": Group(["matches"], range(1, 7), LATE, 3000),
    "other-matches": Group(OTHER_MATCHES, range(1, 3), store_count=3000),
    "late-other-matches": Group(OTHER_MATCHES, range(1, 3), LATE, 3000),
    "all-stores-matches": Group(["matches"], range(1, 3)),
    "600-matches": Group(["matches-600"], range(1, 3), store_count=3000),
    "eight-stores-matches": Group(["matches"], range(1, 7), store_count=8),
    "campaigns": Group([CAMPAIGN_NAME], range(8)),
    "late-campaigns": Group([CAMPAIGN_NAME], range(8), LATE),
    "large-campaigns": Group([CAMPAIGN_NAME], range(4), store_count=12_000),
    "large-late-campaigns": Group([CAMPAIGN_NAME], range(4), LATE, 12_000),
    "caps": Group(CAPS, range(1, 4), store_count=600),
    "late-caps": Group(CAPS, range(1, 4), LATE, 600),
    "stress": Group(list(STRESS_SCENARIOS), range(1)),
    "half-year": Group(["half-year"], range(1)),
    "keyless": Group(CHAINS, range(48), {"keyed_share": 0.0}),
    "low-budget": Group(CHAINS, range(6), {"epsilon": 0.1}),
    "distributed": Group(CHAINS, range(6), {"epsilon": 0.1, "privacy": "distributed"}),
    "eight-stores": Group(STANDARD, range(3), store_count=8),
    # For files that are named on the command line.
    "files": Group([], [0]),
    "late-files": Group([], [0], LATE),
}


class Case(msgspec.Struct, frozen=True, order=True):
    group: str
    workload: str
    """A built-in workload's name, or the path of a file."""
    seed: int
    """Of a built-in workload. For a file it seeds the checkouts and the noise, which otherwise have seed 0."""

    def __str__(self) -> str:
        return f"{self.group}:{self.workload}:{self.seed}"

    @property
    def is_file(self) -> bool:
        return self.workload.endswith(".npz")

    @property
    def settings(self) -> dict[str, object]:
        return COMMON_SETTINGS | GROUPS[self.group].settings | ({"seed": self.seed} if self.is_file else {})

    def create_workload(self) -> Workload:
        if self.is_file:
            return load_workload(self.workload)
        if self.workload == CAMPAIGN_NAME:
            return generate_campaign(self.seed, GROUPS[self.group].store_count)
        if self.workload == LAUNCH_NAME:
            workload = generate_peak_workload(DEFAULT_STORE_COUNT, self.seed)
            return plan_campaign(LAUNCH_NAME, workload, LAUNCH_DURATION_S, 1.0).workload
        return generate_workload(self.workload, GROUPS[self.group].store_count, self.seed)


@functools.cache
def hash_file(path: str) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


_LATE_GROUPS = "retail long hard 119-days weekly late-chains"
SUITES = {
    "quick-late": "retail:1-2 long:1-2 hard:1-3 weekly:1 late-chains:1,3",
    "quick-immediate": "standard:launch-day:0 standard:similar-stores:1 standard:store-types:0 chains:3,4,15,16,45 "
    "thin:1 eligibility:1 busy-niches four-types:0-1 launch:0",
    "quick": "quick-late quick-immediate",
    "late": _LATE_GROUPS,
    "alone": "busy-niches four-types small-chains",
    "tuning": "standard:0-1 chains:0-23 late thin eligibility alone launch",
}
"""Each is a list of selectors."""


def _parse_seeds(text: str) -> list[int]:
    spans = [part.split("-") for part in text.split(",")]
    return [seed for span in spans for seed in range(int(span[0]), int(span[-1]) + 1)]


def select_cases(selector: str) -> Iterator[Case]:
    """`selector` is a suite, or `GROUP[:WORKLOAD][:SEEDS]` with seeds such as `0-5,9`. Raise `ValueError` if not."""
    if selector in SUITES:
        for part in SUITES[selector].split():
            yield from select_cases(part)
        return
    name, *parts = selector.split(":")
    if name not in GROUPS:
        raise ValueError(f"unknown suite or group {name!r}; expected one of {', '.join([*SUITES, *GROUPS])}")
    group = GROUPS[name]
    seeds = _parse_seeds(parts.pop()) if parts and parts[-1][:1].isdigit() and ".npz" not in parts[-1] else group.seeds
    for workload in parts or group.workloads:
        if not group.workloads and Path(workload).is_file():
            workload = str(Path(workload).resolve())
        elif workload not in group.workloads:
            raise ValueError(f"group {name} has no workload {workload!r}")
        yield from (Case(name, workload, seed) for seed in seeds if group.includes_seed(seed))
