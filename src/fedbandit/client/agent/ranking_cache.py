"""The ranking that the agent gives its terminals, built once for all of them.

Invariants:
- Its offers and their ends are those of the current view and revision. Only their order can be outdated.
- When it is rebuilt depends on no outcome.
"""

import math
import threading
import time

from msgspec.structs import replace

from fedbandit.client.agent import api
from fedbandit.client.results import StoreStatus
from fedbandit.client.store_client import StoreClient

MAX_AGE_S_PER_OFFER = 0.003
"""A build takes about 6 microseconds for each offer, and each terminal then receives all of them."""
VIEW_TIME_TOLERANCE_S = 1.0


class RankingCache:
    """Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._ranking = api.Ranking([], None, None)
        self._build_count, self._built_real_s = 0, -math.inf

    def get_ranking(self, client: StoreClient, known_tag: str | None) -> tuple[api.Ranking, StoreStatus]:
        """Return the fields that describe offers. If `known_tag` is current, the lists are empty."""
        with self._lock:
            revision, status, time_s = client.get_offers_revision(), client.get_status(), client.get_campaign_s()
            if not self._is_current(revision, status, time_s):
                self._build_ranking(client, revision, status)
                time_s = self._ranking.time_s or time_s
            ranking = self._ranking
        if known_tag == ranking.ranking_tag:
            ranking = ranking.omit_lists()
        return replace(ranking.advance_time(time_s), view_age_s=status.view_age_s), status

    def _is_current(self, revision: api.OffersRevision, status: StoreStatus, time_s: float) -> bool:
        """A download that confirms the view has the same version, and extends the offers with a `max_view_age_s`."""
        ranking = self._ranking
        age_s, max_age_s = time_s - (ranking.time_s or 0.0), MAX_AGE_S_PER_OFFER * len(ranking.all_offers)
        return (
            (revision, status.view_version) == (ranking.offers_revision, ranking.view_version)
            and max(abs(age_s), time.monotonic() - self._built_real_s) < max_age_s
            and (status.view_age_s or math.inf) > (ranking.view_age_s or 0.0) + age_s - VIEW_TIME_TOLERANCE_S
        )

    def _build_ranking(self, client: StoreClient, revision: api.OffersRevision, status: StoreStatus) -> None:
        ranking, self._build_count = client.get_terminal_ranking(), self._build_count + 1
        self._ranking = api.Ranking(
            ranking.offers,
            status.view_version,
            status.view_age_s,
            offers_revision=revision,
            level_ranks=ranking.rank_levels(),
            payloads=ranking.payloads.by_offer_id,
            payloads_tag=ranking.payloads.tag,
            time_s=ranking.time_s,
            uses_existing_system=ranking.uses_existing_system,
            capped_offer_ids=ranking.capped_offer_ids,
            ranking_tag=f"{revision[0]}{self._build_count:x}",
        )
        self._built_real_s = time.monotonic()
