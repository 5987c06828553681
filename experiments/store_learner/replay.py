"""Compare store learners on recorded views, without running the chain again.

Views and shared decisions depend on no private decision. `record` saves both for a sample of a chain's stores, and
`replay` gives them to the stores. `local` leaves the views out.

    python -m experiments.store_learner.replay record DIRECTORY SELECTOR...
    python -m experiments.store_learner.replay replay DIRECTORY/CASE.pickle [local] [PARAMETER=VALUE]...

A selector is one of `benchmarks.regret`. journal/design/store-learner.md has results.
"""

import dataclasses
import functools
import json
import pickle
import sys
import time
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.regret.suites import select_cases
from fedbandit.learning.store import parameters
from fedbandit.learning.view.model import decode_model, encode_model
from fedbandit.simulation.engine import Customers, Settings, Step, run_learner
from fedbandit.simulation.learners import federated
from fedbandit.simulation.population import StorePopulation
from fedbandit.simulation.workload import Campaign, Workload

SAMPLE_SIZE = 250
NICHE_SAMPLE_SIZE = 600
MAX_SEGMENT_COUNT = 4
STORE_FIELDS = ("segment", "peak_decisions_per_s", "time_zone", "round_trip_ms", "bandwidth_kbit_s", "reply_loss")


def record_case(case, path):
    workload, settings = case.create_workload(), Settings(**case.settings)
    segments = np.argsort(-np.bincount(workload.segment))[:MAX_SEGMENT_COUNT]
    traffic = workload.peak_decisions_per_s * np.isin(workload.segment, segments)
    size = NICHE_SAMPLE_SIZE if case.group == "busy-niches" else SAMPLE_SIZE
    probability = np.minimum(size * traffic / traffic.sum() + (traffic > 0) * (np.count_nonzero(traffic) <= size), 1.0)
    sample = np.flatnonzero(np.random.default_rng(0).random(len(traffic)) < probability)
    indexes, steps, events = np.full(len(traffic), -1), [], []
    indexes[sample] = np.arange(len(sample))

    class RecordingPopulation:
        def __init__(self, campaign, settings):
            pass

        def set_model(self, stores, model):
            if len(members := indexes[stores][indexes[stores] >= 0]):
                events.append((members, encode_model(dataclasses.replace(model, demands=()))))

        def run_shared_decisions(self, step, stores, offers, counts, rate_factors=1.0, *context):
            is_sampled = indexes[stores] >= 0
            events.append((indexes[stores][is_sampled], offers[is_sampled], counts[is_sampled]))
            shown, redeemed = step.serve_offers(stores, offers, counts, rate_factors)
            np.add.at(step.shared_count, stores, shown)
            return shown, redeemed

        def run_private_decisions(self, step):
            steps.append((step.start_s, step.end_s, (step.decision_count + step.shared_count)[sample], events.copy()))
            events.clear()
            step.decision_count[:] = 0

    class RecordingLearner(federated.FederatedLearner):
        def run_step(self, step):
            step.shared_count = np.zeros_like(step.decision_count)
            super().run_step(step)

    with mock.patch.object(federated, "StorePopulation", RecordingPopulation):
        result = run_learner(workload, RecordingLearner, settings)
    fields = {field.name: getattr(workload, field.name) for field in dataclasses.fields(workload)}
    fields |= {name: fields[name][sample] for name in STORE_FIELDS}
    fields |= {"redemption_rate": workload.redemption_rate[:, sample], "outages": np.zeros((0, 3))}
    weight = 1 / probability[sample]
    shared_percent = 100 * result.regret.sum() / result.best_value.sum()
    path.write_bytes(pickle.dumps((fields, case.settings, weight, steps, shared_percent)))


def replay_case(path, is_local, seed=0):
    """Return the percent of the value that is lost, and the part of it that the chain's shared decisions lose."""
    fields, settings, weight, steps, shared_percent = pickle.loads(Path(path).read_bytes())
    workload, settings, rng = Workload(**fields), Settings(**settings | {"seed": seed}), np.random.default_rng(seed)
    offer_end_s = np.minimum(workload.offer_end_s, workload.duration_s)
    campaign = Campaign(
        workload.duration_s, workload.offer_value, workload.offer_start_s, offer_end_s, workload.segment
    )
    # The recorded classes of customers are drawn again, so that every replay has the same ones.
    customers = Customers(workload, settings, np.random.default_rng(seed).spawn(3)[1])
    stores, best_value = StorePopulation(campaign, settings), np.zeros(len(weight))
    get_model = functools.lru_cache(16)(decode_model)
    for start_s, end_s, counts, events in steps:
        customers.set_time((start_s + end_s) / 2)
        best_value += counts * customers.best_value.mean(axis=1)
        step = Step(start_s, end_s, counts.copy(), customers.active, counts >= 0, customers, workload, rng)
        regret = customers.regret.copy()
        for event in () if is_local else events:
            if len(event) == 2:
                stores.set_model(event[0], get_model(event[1]))
            else:
                step.decision_count += (spare := 10**9)  # Ineligible customers make `counts` differ from the record.
                stores.run_shared_decisions(step, *event)
                step.decision_count[:] = np.maximum(step.decision_count - spare, 0)
        customers.regret[:] = regret
        stores.run_private_decisions(step)
    shared_percent *= not is_local
    return float(100 * (weight @ customers.regret) / (weight @ best_value) + shared_percent), float(shared_percent)


def main(command, path, *arguments):
    if command == "record":
        for case in (case for selector in arguments for case in select_cases(selector)):
            record_case(case, Path(path) / f"{case}.pickle")
        return
    overrides = {name: float(value) for name, value in (each.split("=") for each in arguments if "=" in each)}
    seed, start_s = int(overrides.pop("seed", 0)), time.process_time()
    parameters.STORE = parameters.STORE._replace(**overrides)
    print(json.dumps([*replay_case(path, "local" in arguments, seed), time.process_time() - start_s]))


if __name__ == "__main__":
    main(*sys.argv[1:])
