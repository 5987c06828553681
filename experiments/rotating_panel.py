"""The rejected way of gathering evidence: a rotating panel of stores that share the decisions they would make anyway.

    python -m experiments.rotating_panel WORKLOAD.npz... [--variants share=0.05,demand_count=1 ...] [--processes 4]

A panel store chooses runs with the store learner, from the view and its own noised runs only, and uploads all of them.
The per-customer filter, the upload interval, latency and outages apply as in `federated`. A checkout that cannot
contribute is served privately. Two of the product's protections are removed: the limit on a store's share of shared
decisions, and the lottery's check of a row, because it cannot verify an offer that the store chose.
journal/design/evidence-gathering.md has the results.
"""

import functools
from typing import NamedTuple
from unittest import mock

import numpy as np

from experiments.comparison import compare_variants, create_parser, measure_regret
from fedbandit.learning import constants
from fedbandit.learning.estimation import fit, rows
from fedbandit.learning.estimation.trust import compute_trust
from fedbandit.learning.store import parameters, sharing
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.index import compute_index
from fedbandit.learning.store.posterior import refresh_posterior
from fedbandit.learning.view import demand as lottery
from fedbandit.privacy.budget import compute_noise_variance
from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.learners.federated import FederatedLearner

MAX_PLAN_RUN_COUNT = 8
PANEL_KEY_MASK = np.uint64(0x5555_5555_5555_5555)
"""Makes the panel's lottery independent of the demands'."""


class PanelSettings(NamedTuple):
    """The defaults are the best panel without the product's demands.

    Attributes:
        share: The probability that a store is on the panel in a slot.
        slot_exponent: A store stays on the panel for 2 ** slot_exponent seconds.
        run_scale: A run's length over a probe's.
        exploration: The standard deviation of a random factor on each index, over that of the view's error.
        repeat_weight: For the means, the weight of a store's later runs of an offer, which its earlier ones selected.
        demand_count: The product's demands that are served too: 0 for none, 1 for the probes, 2 for the survey too.
    """

    share: float = 0.1
    slot_exponent: int = 20
    run_scale: float = 0.5
    exploration: float = 3.0
    repeat_weight: float = 0.2
    demand_count: int = 0


class PanelLearner(FederatedLearner):
    """A panel row has a negative `slot_id`, which is odd if the store has uploaded a panel run of that offer before."""

    def __init__(self, panel: PanelSettings, campaign, settings) -> None:
        if settings.privacy != "local":
            raise ValueError(f"settings.privacy must be 'local' for a panel, not {settings.privacy!r}")
        super().__init__(campaign, settings)
        self._panel, store_count = panel, campaign.store_count
        self._panel_keys = self.coordinator.store_keys ^ PANEL_KEY_MASK
        self._has_measured = np.zeros((store_count, campaign.offer_count), bool)
        # A second learner state for each store, which holds only noised runs. Its axes are store, offer and row.
        self._noised_evidence = layout.create_evidence(store_count, campaign.offer_count)
        self._noised_schedule = layout.create_schedule(store_count, 0.0)

    def _update_models(self, step) -> None:
        weigh_rows = fit.weigh_rows

        def weigh_repeated_rows(table_rows, *arguments):
            weighted = weigh_rows(table_rows, *arguments)
            is_repeated = (table_rows.slot_ids < 0) & (table_rows.slot_ids % 2 == 1)
            return weighted._replace(weight=weighted.weight * np.where(is_repeated, self._panel.repeat_weight, 1.0))

        with (
            mock.patch.object(rows, "compute_trust", compute_panel_trust),
            mock.patch.object(fit, "weigh_rows", weigh_repeated_rows),
        ):
            super()._update_models(step)

    def _seal_increments(self, step) -> None:
        previous_count = len(self._pending)
        super()._seal_increments(step)
        sealed = self._pending[previous_count:]
        is_panel = sealed["slot_id"] < 0
        cells = sealed["store_index"][is_panel], sealed["offer_number"][is_panel]
        sealed["slot_id"][is_panel] -= self._has_measured[cells]
        self._has_measured[cells] = True

    def _upload_increments(self, step):
        """Add the merged rows, which have their noise, to the noised history, as Poisson counts of equal precision."""
        previous_count = len(self._pending)
        stores = super()._upload_increments(step)
        if merged_count := previous_count - len(self._pending):
            merged, estimate = self.coordinator.table[-merged_count:], self.coordinator.estimate
            cells, count = (merged["store_index"], merged["offer_number"]), merged["decision_count"]
            expected = count * np.exp(estimate.fit.paths.log_rate[-1]).mean()
            weight = expected / (expected + compute_noise_variance(merged["sum_cost"]))
            self._noised_evidence[layout.EXPOSURE + layout.LAST, *cells] += weight * count
            self._noised_evidence[layout.REDEEMED + layout.LAST, *cells] += weight * np.clip(
                merged["noised_sum"], 0, count
            )
            np.add.at(self._noised_schedule[layout.NEW_CHECKOUT_COUNT], cells[0], count)
        return stores

    def _start_plans(self, step, stores) -> None:
        policy, now_s, offers = self._policy, step.start_s, np.flatnonzero(step.active)
        slot_ids = lottery.get_slot_ids(self._panel_keys[stores], now_s, self._panel.slot_exponent)
        is_member = lottery.draw_panel_numbers(self._panel_keys[stores], slot_ids) < self._panel.share
        numbers = self._view_number[stores]
        self._views = {number: view for number, view in self._views.items() if (self._view_number == number).any()}
        for number in np.unique(numbers).tolist():
            demands, group = self._views[number].get_demands(offers), stores[numbers == number]
            policy.start_plans(
                group, demands[: self._panel.demand_count], offers, self._has_keyless_budget[group], now_s
            )
            members = stores[(numbers == number) & is_member]
            self._start_panel_plans(step, members[~policy.has_plan[members]], demands[0])
        policy.allowance[policy.has_plan & (policy.slot_id < 0)] = sharing.MAX_PLAN_DECISION_COUNT

    def _start_panel_plans(self, step, stores, probes) -> None:
        policy = self._policy
        checkouts, duration_s, keyed, unspent = policy.traffic[:, stores]
        usable = unspent + self._has_keyless_budget[stores] * (checkouts - keyed)
        has_budget = usable >= constants.MIN_UNSPENT_SHARE * checkouts
        stores, usable_per_s = stores[has_budget], (usable / duration_s)[has_budget]
        if not len(stores):
            return
        run_length = np.ceil(self._panel.run_scale * probes.run_length).astype(np.int64)
        lengths = self._choose_run_lengths(step, stores, run_length, usable_per_s * 2 * probes.plan_duration_s)
        columns = np.argsort(-lengths)[:, :MAX_PLAN_RUN_COUNT]
        lengths, runs = np.take_along_axis(lengths, columns, 1), slice(columns.shape[1])
        policy.offers[stores, runs] = np.where(lengths > 0, self.population.offers[columns], sharing.NO_OFFER)
        policy.run_lengths[stores, runs], policy.remaining_count[stores] = lengths, lengths.sum(axis=1)
        timeout_s = constants.PLAN_OVERRUN * lengths.sum(axis=1) / usable_per_s
        policy.deadline_s[stores] = step.start_s + np.clip(timeout_s, sharing.MIN_DEADLINE_S, DAY_S)
        policy.wait_s[stores], policy.slot_id[stores] = probes.wait_s[columns[:, 0]], -2 * (int(step.start_s) + 1)

    def _choose_run_lengths(self, step, stores, run_length, capacity):
        """Return decisions by store and active offer: runs of the highest index, up to about `capacity` decisions."""
        tables = self._refresh_noised_tables(step, stores)
        offers, paths = self.population.offers, self.coordinator.estimate.fit.paths
        columns = np.searchsorted(self.coordinator.estimate.fit.offers.numbers[:-1], offers)
        log_factor_sd = self._panel.exploration * np.sqrt(paths.offer_variance[columns])
        lengths, open_rows = np.zeros((len(stores), len(offers)), np.int64), np.arange(len(stores))
        for _ in range(MAX_PLAN_RUN_COUNT):
            indexes = self._campaign.offer_value[offers] * compute_index(*tables[:, open_rows], parameters.STORE)
            best = (indexes * np.exp(log_factor_sd * self._rng.standard_normal(indexes.shape))).argmax(axis=1)
            lengths[open_rows, best] += run_length[best]
            tables[layout.PENDING, open_rows, best] += run_length[best]
            open_rows = open_rows[lengths[open_rows].sum(axis=1) + run_length[best] / 2 < capacity[open_rows]]
        return lengths

    def _refresh_noised_tables(self, step, stores):
        """Return the index table of `stores`, from their noised runs."""
        population, now_s = self.population, np.full(len(stores), step.start_s)
        population._assign_columns(step.active, step.start_s)
        population._pack_priors(stores)
        cells = slice(None), stores[:, None], population.offers
        evidence, schedule = self._noised_evidence[cells].copy(), self._noised_schedule.take(stores, axis=1)
        # The traffic comes from all checkouts, so the time that the refresh adds is subtracted in advance.
        elapsed_s = np.minimum(now_s - schedule[layout.REFRESH_TIME_S], DAY_S)
        schedule[layout.OBSERVED_S] = np.maximum(step.end_s - self._first_checkout_s[stores], elapsed_s) - elapsed_s
        schedule[layout.CHECKOUT_COUNT], schedule[layout.LAST_CHECKOUT_S] = self._checkout_count[stores], now_s
        arguments = population.priors, population.slots[stores], population._offer_facts, now_s, parameters.STORE
        refresh = refresh_posterior(evidence, schedule, *arguments)
        self._noised_evidence[cells], self._noised_schedule[:, stores] = evidence, schedule
        return refresh.index_table.astype(float)


def compute_panel_trust(table, *arguments):
    """Give each panel row the weight 1. The bounds on faulty stores do not hold with this."""
    trust, times_s = compute_trust(table, *arguments)
    return np.where(table["slot_id"] < 0, 1.0, trust), times_s


def parse_variant(text: str) -> PanelSettings:
    """Parse `name=value,...`, or `default`."""
    values = dict(item.split("=") for item in text.split(",") if item != "default")
    return PanelSettings(**{name: PanelSettings.__annotations__[name](value) for name, value in values.items()})


def measure_panel(panel: PanelSettings | None, workload, settings, sample_size: int) -> dict[str, float]:
    """Run `panel`, or `federated` if it is None."""
    create_learner = FederatedLearner if panel is None else functools.partial(PanelLearner, panel)
    return measure_regret(workload, create_learner, settings, sample_size)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--variants", nargs="+", default=["default"], help=f"of {', '.join(PanelSettings._fields)}")
    arguments = parser.parse_args()
    panels = {"federated": None} | {text: parse_variant(text) for text in arguments.variants}
    compare_variants({name: functools.partial(measure_panel, panel) for name, panel in panels.items()}, arguments)


if __name__ == "__main__":
    main()
