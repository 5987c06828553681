"""A print cap is delivered, and never exceeded. The stores whose requests are recorded serve one capped offer.

Crashes waste quota, which could hide an excess in the chain's total. So grants and each store's use are checked too.
"""

import bisect
from collections import Counter
from collections.abc import Iterator

from fedbandit.protocol.messages import UploadReply, ViewReply
from tests.faults import events
from tests.faults.chain import CAPPED_OFFER_ID, CAPPED_TERMINAL_OFFER_ID
from tests.faults.history import History, group_by

_CAPPED_IDS = (CAPPED_OFFER_ID, CAPPED_TERMINAL_OFFER_ID)
MIN_DELIVERED_SHARE = 0.9
MAX_DELIVERY_DELAY_S = 120.0


def count_prints(history: History) -> int:
    return sum(count for _, _, count in _list_prints(history))


def sum_quotas(history: History) -> Counter[str]:
    """Return by store what its holders can have received. Replies overlap after a lost one or a crash.

    They overlap across a restore too, because a new epoch serves the earlier rounds after the request's cursor.
    """
    totals: dict[tuple[str, bytes], dict[tuple[int, int], int]] = {}
    for exchange in history.get_exchanges(ViewReply | UploadReply):
        known, grant = getattr(exchange.request, "known", None), exchange.reply.view.quota_grant
        if grant is not None:
            by_cursor = totals.setdefault((exchange.store_id, known.quota_holder.holder_id), {(0, 0): 0})
            total = by_cursor[known.quota_cursor] + sum(grant.print_counts)
            by_cursor[grant.cursor] = max(total, by_cursor.get(grant.cursor, 0))
    quotas: Counter[str] = Counter()
    for (store_id, _), by_cursor in totals.items():
        quotas[store_id] += max(by_cursor.values())
    return quotas


def check_print_cap(history: History) -> Iterator[str]:
    """The prints of all stores and terminals never exceed the cap, and neither do the quotas that they received."""
    for offer_id, raises in group_by(history.get_events(events.CapRaised), lambda each: each.offer_id).items():
        times_s, total, last_cap = [each.time_s for each in raises], 0, raises[-1].print_cap
        for time_s, _, count in sorted(each for each in _list_prints(history) if each[1] == offer_id):
            if (total := total + count) > (cap := raises[bisect.bisect(times_s, time_s) - 1].print_cap):
                yield f"{total} prints of {offer_id} by {time_s:.3f}; expected at most the cap of {cap}"
                break
        if offer_id == CAPPED_OFFER_ID and (quota_sum := sum_quotas(history).total()) > last_cap:
            yield f"the stores received quotas of {quota_sum} prints; expected at most the cap of {last_cap}"


def check_store_quotas(history: History) -> Iterator[str]:
    """All state directories of a store together print at most the quotas that they received."""
    print_counts: Counter[str] = Counter()
    for event in history.get_events(events.CappedOfferPrinted):
        print_counts[event.store_id] += event.count
    quotas = sum_quotas(history) if print_counts else Counter()
    for store_id, count in print_counts.items():
        if count > quotas[store_id]:
            yield f"{store_id} printed {count}; expected at most its quotas of {quotas[store_id]}"


def check_cap_is_delivered(history: History) -> Iterator[str]:
    """After the last fault, the stores print at least 0.9 of an increase of their cap within 120 s."""
    prints = history.get_events(events.CappedOfferPrinted)
    for wait in history.get_events(events.CapAwaited):
        end_s = min(wait.time_s, wait.start_s + MAX_DELIVERY_DELAY_S)
        count = sum(each.count for each in prints if wait.start_s <= each.time_s <= end_s)
        if count < MIN_DELIVERED_SHARE * wait.added_count:
            yield f"{count} prints in {end_s - wait.start_s:.1f} s after an increase of {wait.added_count}"


def check_offline_terminals_print_no_capped_offer(history: History) -> Iterator[str]:
    """A terminal prints a capped offer only if its agent has decided."""
    for event in history.get_events(events.TerminalDecided):
        if event.decision.offer_id in _CAPPED_IDS and event.decision.decision_id.startswith("t"):
            yield f"a terminal made the decision {event.decision.decision_id} by itself at {event.time_s:.3f}"


def _list_prints(history: History) -> list[tuple[float, str, int]]:
    decisions = history.get_events(events.TerminalDecided)
    return [(each.time_s, CAPPED_OFFER_ID, each.count) for each in history.get_events(events.CappedOfferPrinted)] + [
        (each.time_s, each.decision.offer_id, 1) for each in decisions if each.decision.offer_id in _CAPPED_IDS
    ]
