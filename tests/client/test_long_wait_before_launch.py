"""A real store and the real estimator, in a chain that is set up long before its campaign starts."""

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.estimates.estimation_job import JobBuilder
from fedbandit.coordinator.estimates.estimator_process import JobRunner
from fedbandit.coordinator.estimates.publication_policy import MAX_PUBLICATIONS_PER_DAY
from fedbandit.coordinator.estimates.publisher import is_estimation_due
from fedbandit.coordinator.state.commands import Tick
from fedbandit.coordinator.state.evidence import EVIDENCE_ROW
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.client.harness import CATALOGUE, START_S, STORE_ID, Coordinator, ManualClock, Store
from tests.client.holding_link import HoldingLink

STORE_COUNT = 100


class WaitingChain:
    def __init__(self, directory, wait_s, has_start):
        self.start_s = START_S + wait_s
        segments = dict.fromkeys([STORE_ID, *map(str, range(1, STORE_COUNT))], "all")
        catalogue = replace(CATALOGUE, campaign_start_s=self.start_s * has_start)
        self.coordinator = Coordinator(ManualClock(), catalogue=catalogue, segments=segments)
        self.state = self.coordinator.machine.state
        self.coordinator.apply_command(Tick("replica", 1, self.state.time_ms, tuple(segments)))
        self._builder, self._runner = JobBuilder(False), JobRunner()
        self._run_estimator()
        self.store = Store(self.coordinator, directory, create_planner=lambda: None, link_class=HoldingLink)

    def run_until(self, end_s, step_s):
        while (remaining_s := end_s - self.store.clock.true_s) > 1e-3:
            self.store.clock.advance_time(max(min(step_s, remaining_s) - 1, 0))
            self.store.run_for(1)
            self._run_estimator()

    def merge_panel(self):
        time_ms = self.state.time_ms
        slot_id = (2 * (time_ms // 1000 >> 12) + 1) << 12
        for index in range(STORE_COUNT):
            columns = (index, 1, 0, 6 * 10**7, 94 * 10**7, time_ms, 3000, 1.0, 1.0, 0.0, 30.0, slot_id, index)
            self.state.evidence.extend(EVIDENCE_ROW.pack(*columns, index % 3, 100, 100, 10 + 20 * (index % 3)))
        self.state.merged_count += STORE_COUNT

    def has_evidence(self):
        return self.store.client._decider.view.model.prior.log_path[-1].max() > -1.5

    def _run_estimator(self):
        self.coordinator.apply_command(Tick("replica", 1, round(1000 * self.coordinator.clock.true_s)))
        if is_estimation_due(self.state):
            self.coordinator.apply_command(self._runner.run_job(self._builder.build_job(self.state)).command)


@pytest.mark.parametrize(
    ("wait_s", "has_start", "evidence_delay_s"),
    [(60, True, 7), (60, True, 900), (900, True, 7), (1_800, True, 900), (3 * HOUR_S, True, 7), (1_800, False, 7)],
)
def test_first_evidence_reaches_a_store_at_once(tmp_path, wait_s, has_start, evidence_delay_s):
    chain = WaitingChain(tmp_path, wait_s, has_start)
    chain.run_until(chain.start_s + evidence_delay_s, step_s=15)
    assert not chain.has_evidence()
    assert chain.state.estimates_revision <= 4 + wait_s / DAY_S * MAX_PUBLICATIONS_PER_DAY
    chain.merge_panel()
    chain.run_until(chain.store.clock.true_s + 3, step_s=1)
    assert chain.has_evidence()
