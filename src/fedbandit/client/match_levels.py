"""Match levels from a customer's purchases. Any other labels from 0 to 7 work too, if their meaning stays the same."""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Mapping
from typing import NamedTuple

CATEGORY_LEVEL, BRAND_LEVEL, LOYAL_LEVEL = 1, 2, 3
MIN_LOYAL_VISIT_COUNT = 3


class Product(NamedTuple):
    """Values are compared exactly. An empty or None value matches nothing."""

    category: str | None
    brand: str | None = None


def compute_match_levels(
    visits: Iterable[Iterable[tuple[str | None, str | None]]], offers: Mapping[str, tuple[str | None, str | None]]
) -> dict[str, int]:
    """Return `match_levels` for `select_offer`, without the offers at level 0.

    Level 1: the customer has bought the offer's category. 2: its brand in that category. 3: that on three visits.

    >>> visits = [[Product("coffee", "Moka"), Product("tea", "Leaf")], [Product("coffee", "Moka")]]
    >>> compute_match_levels(visits, {"c": Product("coffee", "Moka"), "t": Product("tea", "Ming"), "s": ("soap", "Ox")})
    {'c': 2, 't': 1}

    Args:
        visits: The category and the brand of each purchase, by visit. Pass the last 90 days and the present basket.
        offers: The category and the brand of each offer, by offer ID.
    """
    visit_counts: defaultdict[Hashable, int] = defaultdict(int)
    categories = set()
    for purchases in visits:
        for category, brand in {(category, brand) for category, brand in purchases}:
            categories.add(category)
            visit_counts[category, brand] += 1
    levels = {}
    for offer_id, (category, brand) in offers.items():
        if category and category in categories:
            count = visit_counts[category, brand] if brand else 0
            levels[offer_id] = (
                LOYAL_LEVEL if count >= MIN_LOYAL_VISIT_COUNT else BRAND_LEVEL if count else CATEGORY_LEVEL
            )
    return levels
