"""Regret with polling against regret with held downloads (journal/design/held-downloads.md).

python -m experiments.download_modes WORKLOAD.npz... [--seeds N...] [--processes N]

`polling` draws the client's download delays. `held` delivers each model in the step that publishes it, which no
transport can beat.
"""

import functools

import numpy as np

from experiments.comparison import compare_variants, create_parser, measure_regret
from fedbandit.learning.store.downloads import DownloadIntervals
from fedbandit.simulation.learners.federated import FederatedLearner


class HeldLearner(FederatedLearner):
    def _download_views(self, step, acknowledged) -> None:
        self._next_download_s[:] = 0.0
        super()._download_views(step, acknowledged)


class PollingLearner(FederatedLearner):
    def __init__(self, campaign, settings) -> None:
        super().__init__(campaign, settings)
        random_source = np.random.default_rng([settings.seed, 3])
        self._intervals = [DownloadIntervals(random_source, 0.0) for _ in range(campaign.store_count)]

    def _download_views(self, step, acknowledged) -> None:
        due_s = self._next_download_s.copy()
        super()._download_views(step, acknowledged)
        for store in np.flatnonzero(self._next_download_s != due_s).tolist():
            interval_s = self.coordinator.estimate.models[0].download_interval_s
            self._next_download_s[store] = step.start_s + self._intervals[store].draw_delay_s(interval_s, np.inf)


def measure_learner(learner_class, workload, settings, sample_size: int) -> dict[str, float]:
    return measure_regret(workload, learner_class, settings, sample_size)


def main() -> None:
    learners = {"polling": PollingLearner, "held": HeldLearner}
    variants = {name: functools.partial(measure_learner, each) for name, each in learners.items()}
    compare_variants(variants, create_parser(__doc__).parse_args())


if __name__ == "__main__":
    main()
