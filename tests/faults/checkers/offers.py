"""A store serves exactly the offers that it should: none that is recalled, and every other one."""

from collections.abc import Iterator

from tests.faults import events
from tests.faults.chain import create_catalogue
from tests.faults.checkers.decisions import AGE_TOLERANCE_S
from tests.faults.history import History, group_by, list_possible_values


def check_stores_serve_their_offers(history: History) -> Iterator[str]:
    """A store ranks an offer exactly if it was active throughout, since its view was current."""
    standing_ids = [offer.offer_id for offer in create_catalogue(0).offers]
    changes_by_offer = group_by(history.get_events(events.OfferChanged), lambda change: change.offer_id)
    pauses_by_offer = group_by(history.get_events(events.OfferPaused), lambda change: change.offer_id)
    for ranking in history.get_events(events.OffersRanked):
        expected = dict.fromkeys(standing_ids, frozenset([True]))
        if ranking.view_age_s is not None and not history.has_clock_jumped(ranking.store_id, ranking.time_s):
            period = ranking.start_s - ranking.view_age_s / history.run.clock_scale - AGE_TOLERANCE_S, ranking.time_s
            for offer_id, changes in changes_by_offer.items():
                expected[offer_id] = {value is not None for value in list_possible_values(changes, *period, None)}
            for offer_id, changes in pauses_by_offer.items():
                expected[offer_id] = {not value for value in list_possible_values(changes, *period, 1)}
        for offer_id, possibilities in expected.items():
            if (is_ranked := offer_id in ranking.offer_ids) not in possibilities:
                verb = "serves" if is_ranked else "withholds"
                yield f"a store {verb} {offer_id}: {ranking}"
                return
