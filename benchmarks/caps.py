"""Measures the CPU time of each step by which capped offers reach the stores of a large chain."""

import random
import time

import click
from msgspec.structs import replace

from benchmarks.command_limits import START_S, TOKEN_HASH, Chain, measure_cpu_s
from fedbandit.coordinator.caps.planning import plan_grants
from fedbandit.coordinator.caps.records import ClaimQuotas
from fedbandit.coordinator.caps.serving import build_quota_grant
from fedbandit.coordinator.operator_changes.changes import Enrolment, UpsertOffers, UpsertStores
from fedbandit.coordinator.state.commands import ReportMirroredChange
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.quotas import QuotaCursor, QuotaHolder, classify_rate
from fedbandit.protocol.view import KnownSections

PRINT_CAPS = (1_000, 50_000, 2_000_000, 100_000_000)


def measure_caps(store_count: int, offer_count: int, limit_count: int) -> dict[str, float]:
    """Every offer has both caps. The offers have `limit_count` different pairs of segments, or no limit."""
    chain, random_source = Chain(store_count, offer_count), random.Random(0)
    state, segments = chain.machine.state, chain.segments
    enrolments = (Enrolment(x, segments[i % len(segments)], TOKEN_HASH, 10**9) for i, x in enumerate(chain.store_ids))
    chain.measure_change("", UpsertStores(tuple(enrolments)))
    limits = [tuple(random_source.sample(segments, 2)) for _ in range(limit_count)] or [()]
    offers = []
    for index, offer_id in enumerate(chain.offer_ids):
        cap, end_s = PRINT_CAPS[index % len(PRINT_CAPS)], START_S + 7 * DAY_S
        offer = Offer(offer_id, end_s=end_s, print_cap=cap, redemption_cap=cap // 50)
        offers.append(replace(offer, segments=limits[index % len(limits)]))
    chain.measure_change("", UpsertOffers(tuple(offers)))
    chain.apply_commands([chain.build_tick(1)])
    holders = [
        QuotaHolder(random_source.randbytes(8), classify_rate(random_source.lognormvariate(6.5, 0.7)), True)
        for _ in chain.store_ids
    ]
    claims = [ClaimQuotas(x, TOKEN_HASH, y, QuotaCursor()) for x, y in zip(chain.store_ids, holders, strict=True)]
    claim_s = measure_cpu_s(lambda: chain.machine.apply_commands(state.version.position + 1, claims))
    steps_s, apply_s, round_bytes = [], [], []
    while True:
        command, start_s = None, time.thread_time()
        for command in plan_grants(state):  # noqa: B007
            steps_s.append(time.thread_time() - start_s)
            start_s = time.thread_time()
        if command is None:
            idle_s = time.thread_time() - start_s
            break
        apply_s.append(chain.apply_commands([command]))
        round_bytes.append(len(encode_message(command)))
    chain.apply_commands([ReportMirroredChange("replica", state.change_position, state.quotas.round_count)])
    print_count = grant_s = grant_bytes = 0
    for index, holder in enumerate(holders):
        known, start_s = KnownSections(quota_cursor=QuotaCursor(), quota_holder=holder), time.thread_time()
        encoded = encode_message(grant := build_quota_grant(state, index, known))
        grant_s, grant_bytes = grant_s + time.thread_time() - start_s, grant_bytes + len(encoded)
        print_count += sum(grant.print_counts)
    return {
        "claim_us": 1e6 * claim_s / store_count,
        "idle_check_ms": 1e3 * idle_s,
        "planning_s": sum(steps_s),
        "longest_planning_step_ms": 1e3 * max(steps_s),
        "round_count": len(apply_s),
        "longest_apply_ms": 1e3 * max(apply_s),
        "largest_round_bytes": max(round_bytes),
        "grant_us_per_store": 1e6 * grant_s / store_count,
        "grant_bytes_per_store": grant_bytes / store_count,
        "served_over_granted": print_count / sum(each.print_count for each in state.offer_grants.values()),
    }


@click.command(context_settings={"show_default": True})
@click.option("--stores", "store_count", default=120_000)
@click.option("--offers", "offer_count", default=600)
@click.option("--limits", "limit_count", default=0, help="Different limits to segments among the offers.")
def main(store_count: int, offer_count: int, limit_count: int) -> None:
    for name, value in measure_caps(store_count, offer_count, limit_count).items():
        click.echo(f"{name:<26}{value:>14,.6g}")


if __name__ == "__main__":
    main()
