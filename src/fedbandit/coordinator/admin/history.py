"""Records past estimates on the leader, and lays them out as the dashboard's chart."""

import asyncio
import itertools
import logging
from collections.abc import Sequence
from dataclasses import dataclass

from fedbandit.coordinator.admin.rankings import Ranking, Rankings
from fedbandit.coordinator.state.commands import RecordEstimates
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.catalogue import Offer
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.replication.log import LogUnavailableError

logger = logging.getLogger(__name__)

RECORDED_OFFER_COUNT = 12
CHARTED_OFFER_COUNT = 5
POLL_INTERVAL_S = 1.0
AXIS_MARGIN = 1.1


async def record_history(group_commit: GroupCommit[CoordinatorMachine]) -> None:
    machine = group_commit.replicated.machine
    while True:
        await group_commit.wait_for_leadership()
        state = machine.state
        if (
            state.evidence
            and state.estimates_revision
            and state.history.is_due(state.time_ms)
            and _has_active_offer(state)
        ):
            try:
                rankings = Rankings(state)
                point = build_point(rankings, await rankings.build_all_rankings())
                # A restore changes the offers' numbers.
                if machine.state is state:
                    await group_commit.commit(point)
            except LogUnavailableError:
                pass
            except Exception:  # A chart must not stop the replica.
                logger.exception("recording the estimates failed")
        await asyncio.sleep(POLL_INTERVAL_S)


def _has_active_offer(state: CoordinatorState) -> bool:
    """Points after a campaign's end would displace its own."""
    return any(offer.is_active(state.time_ms / 1000) for offer in state.catalogue.limit_to_campaign().offers)


def build_point(rankings: Rankings, by_name: dict[str, Ranking]) -> RecordEstimates:
    values = {
        name: {
            rankings.offers[index].number: float(rankings.compute_values(ranking)[index])
            for index in rankings.sort_offers(ranking)[:RECORDED_OFFER_COUNT]
        }
        for name, ranking in by_name.items()
    }
    return RecordEstimates(round(rankings.time_s * 1000), values)


@dataclass(frozen=True)
class Chart:
    start_s: float
    max_value: float
    lines: list[tuple[Offer, str]]
    """Each offer's SVG path in a square of side 100. It breaks where the offer was not among the recorded ones."""


def build_chart(points: Sequence[RecordEstimates], name: str, offers: Sequence[Offer]) -> Chart | None:
    """Chart the offers that lead ranking `name` at the last of `points`. Return None without an earlier point."""
    series = [(point.time_ms, point.values.get(name, {})) for point in points]
    series = list(itertools.dropwhile(lambda item: not item[1], series))
    if not series or not series[-1][1] or series[0][0] >= series[-1][0]:
        return None
    (start_ms, _), (end_ms, latest) = series[0], series[-1]
    numbers, offers_by_number = list(latest)[:CHARTED_OFFER_COUNT], {offer.number: offer for offer in offers}
    max_value = AXIS_MARGIN * max(values.get(number, 0) for _, values in series for number in numbers)
    lines = []
    for number in numbers:
        path, is_connected = "", False
        for time_ms, values in series:
            if number in values:
                x, y = 100 * (time_ms - start_ms) / (end_ms - start_ms), 100 * (1 - values[number] / max_value)
                path += f"L{x:.1f} {y:.1f}" if is_connected else f"M{x:.1f} {y:.1f}h0"
            is_connected = number in values
        lines.append((offers_by_number[number], path))
    return Chart(start_ms / 1000, max_value, lines)
