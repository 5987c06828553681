"""CPU time of `estimate_models` on a full evidence table that spans two weeks of hourly panels."""

import statistics
import time

import click
import numpy as np

from fedbandit.learning.estimation.evidence import ChainDescription, EvidenceTable, create_evidence_table
from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.store.sharing import split_cost
from fedbandit.learning.view import demand as lottery
from fedbandit.learning.view.model import encode_model
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.coordinator_model import draw_noise

BUDGET = convert_to_nanoepsilon(1.0)
START_S = 20_000 * DAY_S
HOUR_COUNT = 336
WARM_CALL_COUNT = 12
SEGMENT_COUNT = 8
RUN_COUNT = 8
RUN_LENGTH = 200
SLOT_EXPONENT = 12


def draw_panel_rows(keys, rates, time_s, probability, rng) -> EvidenceTable:
    """Return the rows of the stores that the lottery puts on the panel at `time_s`."""
    slot_ids = lottery.get_slot_ids(keys, time_s, SLOT_EXPONENT)
    members = np.flatnonzero(lottery.draw_panel_numbers(keys, slot_ids) < probability)
    draws = lottery.draw_offer_numbers(keys[members, None], slot_ids[members, None], np.arange(len(rates)))
    stores, offers = members.repeat(RUN_COUNT), np.argsort(draws)[:, :RUN_COUNT].ravel()
    count_cost, sum_cost = (np.full(len(stores), cost) for cost in split_cost(BUDGET))
    redeemed = rng.binomial(RUN_LENGTH, rates[offers] * rng.lognormal(0, 0.2, len(offers)))
    return create_evidence_table(
        store_index=stores,
        slot_id=slot_ids[stores],
        segment_index=stores % SEGMENT_COUNT,
        offer_number=offers,
        time_s=time_s,
        wait_s=HOUR_S,
        decision_count=RUN_LENGTH,
        noised_count=RUN_LENGTH + draw_noise(count_cost, rng),
        noised_sum=redeemed + draw_noise(sum_cost, rng),
        count_cost=count_cost,
        sum_cost=sum_cost,
        checkouts_per_day=3000,
    )


@click.command(help=__doc__)
@click.option("--stores", "store_count", default=120_000, show_default=True)
@click.option("--offers", "offer_count", default=600, show_default=True)
@click.option("--rows", "row_count", default=400_000, show_default=True)
def main(store_count: int, offer_count: int, row_count: int) -> None:
    rng = np.random.default_rng(0)
    keys = np.array([lottery.compute_store_key(str(store)) for store in range(store_count)], np.uint64)
    catalogue = Catalogue(tuple(Offer(str(number), number) for number in range(offer_count)), START_S)
    rates = 0.04 * rng.lognormal(0, 0.4, offer_count)
    probability = row_count / (HOUR_COUNT * RUN_COUNT * store_count)
    panels = [draw_panel_rows(keys, rates, START_S + hour * HOUR_S, probability, rng) for hour in range(HOUR_COUNT)]
    table, ends = np.concatenate(panels), np.cumsum([len(panel) for panel in panels])
    segment_store_counts = np.bincount(np.arange(store_count) % SEGMENT_COUNT)

    fit, times_s = None, []
    for hour in range(HOUR_COUNT - WARM_CALL_COUNT - 1, HOUR_COUNT):
        chain = ChainDescription(START_S + (hour + 1) * HOUR_S, catalogue, segment_store_counts, keys, BUDGET)
        start_s = time.process_time()
        estimate = estimate_models(table[: ends[hour]], chain, fit)
        times_s.append(time.process_time() - start_s)
        fit = estimate.fit
    error = np.std(estimate.models[0].prior.log_path[-1] - np.log(rates))
    print(
        f"{len(table):,} rows; a model of {len(encode_model(estimate.models[0])):,} bytes; log rate error {error:.3f}"
    )
    print(f"cold {times_s[0]:.2f} s; warm median {statistics.median(times_s[1:]):.2f} s, max {max(times_s[1:]):.2f} s")


if __name__ == "__main__":
    main()
