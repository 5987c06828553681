"""The offers that the catalogue no longer lists. Their evidence still shows the delays, the spreads and the level."""

from collections.abc import Mapping

from msgspec.structs import replace

from fedbandit.coordinator.results.inputs import ResultsInput
from fedbandit.coordinator.results.records import Run
from fedbandit.coordinator.results.runs import decode_runs
from fedbandit.protocol.catalogue import Catalogue, Offer


def create_offer(run: Run, number: int) -> Offer:
    """Return an offer with the terms of `run`, and without an end."""
    return Offer(
        run.offer_id,
        number,
        value=run.value,
        start_s=min(run.launch_s, run.start_ms / 1000),
        outcome_window_s=run.outcome_window_s,
        segments=run.segments,
        prior_rate=run.prior_rate,
        category=run.category,
        brand=run.brand,
    )


class RetiredOffers:
    """Reads their terms from the periods that are not final, in the successive jobs of one `InputBuilder`."""

    def __init__(self) -> None:
        self._last_runs: dict[str, Run] = {}
        self._offer_numbers: Mapping[str, int] = {}

    def extend_catalogue(self, catalogue: Catalogue, job: ResultsInput) -> Catalogue:
        """Return `catalogue` with each retired offer as one that has ended."""
        self._offer_numbers = self._offer_numbers if job.offer_numbers is None else job.offer_numbers
        runs, first_ms = self._last_runs, min(job.open_starts_ms, default=job.time_ms)
        for period in job.changed_periods:
            for run in decode_runs(period.runs):
                if run.end_ms >= runs.get(run.offer_id, run).end_ms:
                    runs[run.offer_id] = run
        self._last_runs = {offer_id: run for offer_id, run in runs.items() if run.end_ms > first_ms}
        retired_ids = (
            self._last_runs.keys() - {offer.offer_id for offer in catalogue.offers}
        ) & self._offer_numbers.keys()
        offers = (
            replace(create_offer(run, self._offer_numbers[run.offer_id]), end_s=min(run.end_ms, job.time_ms) / 1000)
            for run in map(runs.__getitem__, sorted(retired_ids))
            if run.start_ms < min(run.end_ms, job.time_ms)
        )
        return replace(catalogue, offers=(*catalogue.offers, *offers))
