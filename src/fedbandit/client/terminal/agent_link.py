"""A terminal's traffic with the agent: checkouts, a refresh of the ranking each second, and its departure.

Invariants:
- `dated_ranking` is at least as new as every decision that was returned, and within a store its version never falls.
- No request depends on an outcome or waits for a report, because the agent times its seals by them.
"""

import threading
from collections.abc import Callable
from contextlib import suppress
from http.client import HTTPConnection

from msgspec import UNSET
from msgspec.structs import replace

from fedbandit.client.agent import api
from fedbandit.client.results import AllowedOffers, Decision
from fedbandit.client.terminal.connection import (
    BACKGROUND_TIMEOUT_S,
    AgentEndpoint,
    AgentError,
    BackgroundConnection,
    describe_error,
)
from fedbandit.client.terminal.dated_ranking import DatedRanking
from fedbandit.client.terminal.decision_channel import DecisionChannel
from fedbandit.client.terminal.report_queue import ReportQueue
from fedbandit.protocol.clock import read_uptime_s
from fedbandit.protocol.view import ViewVersion

REFRESH_INTERVAL_S = 1.0


class _OlderViewError(AgentError):
    """The agent's `view_version` or `catalogue_version` is below the terminal's."""


class AgentLink:
    """`request_decisions` is thread-safe. One thread calls the other methods."""

    def __init__(
        self,
        endpoint: AgentEndpoint,
        terminal_id: str,
        dated_ranking: DatedRanking,
        queue: ReportQueue,
        timeout_s: float,
        on_new_offers: Callable[[], None],
    ) -> None:
        self._endpoint, self._on_new_offers = endpoint, on_new_offers
        self._headers = {api.TERMINAL_ID_HEADER: terminal_id}
        self.dated_ranking = dated_ranking
        self.error: str | None = None
        self._channel = DecisionChannel(endpoint, queue, timeout_s)
        self._connection = BackgroundConnection(endpoint)
        self._ranking_lock = threading.Lock()

    @property
    def is_connected(self) -> bool:
        return self._channel.is_connected

    def request_decisions(self, checkout: api.Checkout) -> list[Decision] | None:
        """Return None if the terminal must decide alone."""
        known_version = self.dated_ranking.ranking.view_version

        def check_reply(receipt: api.Receipt, connection: HTTPConnection) -> None:
            ranking, version = self.dated_ranking.ranking, receipt.view_version
            _check_version(version, known_version)
            if (version, receipt.offers_revision) != (ranking.view_version, ranking.offers_revision):
                _check_version(self._refresh_ranking(connection).view_version, version)

        try:
            receipt = self._channel.request_decisions(checkout, check_reply)
        except AgentError as error:
            self.error = str(error)
            return None
        return None if receipt is None else receipt.decisions

    def synchronize_agent(self, timeout_s: float = BACKGROUND_TIMEOUT_S) -> float:
        """Refresh the ranking, renew the connection for decisions, and return the seconds until the next call."""
        start_s = read_uptime_s()
        try:
            self._refresh_ranking(self._connection.ensure_open(timeout_s), self._headers)
            self._renew_channel(timeout_s)
        except Exception as error:  # Whatever the cause, the connections' state is unknown.
            self.error = describe_error(error)
            if isinstance(error, _OlderViewError):
                with suppress(AgentError):  # The next refresh repeats it.
                    self._refresh_allowed_offers(timeout_s)
            self._close_connections()
        return start_s + REFRESH_INTERVAL_S - read_uptime_s()

    def send_departure(self) -> None:
        """Tell the agent not to wait for this terminal, and close the connections."""
        with suppress(AgentError):  # The agent then waits, for a limited time.
            self._endpoint.send_request(self._connection.ensure_open(), api.DEPARTURES_PATH, {}, dict, self._headers)
        self._close_connections()

    def _close_connections(self) -> None:
        self._connection.close()
        self._channel.close_connection()

    def _renew_channel(self, timeout_s: float) -> None:
        """Refreshes need no lasting connection, so they continue without one for decisions."""
        try:
            self._channel.renew_connection(timeout_s)
            self.error = None
        except AgentError as error:
            self.error = str(error)

    def _refresh_ranking(self, connection: HTTPConnection, headers: dict[str, str] | None = None) -> api.Ranking:
        start_s, known = read_uptime_s(), self.dated_ranking.ranking
        headers = (headers or {}) | {
            api.PAYLOADS_TAG_HEADER: known.payloads_tag,
            api.RANKING_TAG_HEADER: known.ranking_tag,
        }
        ranking = self._endpoint.send_request(connection, api.RANKING_PATH, None, api.Ranking, headers)
        ranking = ranking.restore_omitted(known)
        if not ranking.is_of_other_store(known):
            _check_version(ranking.view_version, known.view_version)
            _check_version(ranking.catalogue_version, known.catalogue_version)
        with self._ranking_lock:
            previous = self.dated_ranking.ranking
            if not ranking.is_older_than(previous):  # A checkout's refresh can overtake the regular one.
                self.dated_ranking = DatedRanking(ranking, start_s)
        if not ranking.has_same_revision(previous):
            self._on_new_offers()
        return ranking

    def _refresh_allowed_offers(self, timeout_s: float) -> None:
        """An agent that cannot save never adopts a newer view, but it receives recalls."""
        start_s, connection = read_uptime_s(), self._connection.ensure_open(timeout_s)
        request = api.AllowedOffersRequest(list({offer.offer_id for offer in self.dated_ranking.ranking.all_offers}))
        reply = self._endpoint.send_request(connection, api.ALLOWED_OFFERS_PATH, request, AllowedOffers)
        with self._ranking_lock:
            ranking, age_s = self.dated_ranking.ranking, self.dated_ranking.measure_age()[0] + start_s - read_uptime_s()
            if (reply.catalogue_version or ()) < (ranking.catalogue_version or ()):
                offers = ranking.all_offers if ranking.allowed_offers is UNSET else ranking.allowed_offers.offers
                reply = replace(reply, catalogue_version=ranking.catalogue_version)
            else:
                offers = [
                    each if each.ends_in_s is None else replace(each, ends_in_s=each.ends_in_s + age_s)
                    for each in reply.offers
                ]
            ranking = replace(ranking, allowed_offers=replace(reply, offers=offers))
            self.dated_ranking = self.dated_ranking._replace(ranking=ranking)
        self._on_new_offers()


def _check_version(version: ViewVersion | None, known_version: ViewVersion | None) -> None:
    if (version or ()) < (known_version or ()):
        raise _OlderViewError(
            f"the agent's view {version} is older than the terminal's {known_version}, so the terminal decides alone; "
            "for a new chain, delete state_path and restart the terminal"
        )
