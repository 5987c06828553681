"""Values as `fedbandit status` and the dashboard show them."""

import math
from datetime import UTC, datetime, tzinfo
from decimal import Decimal

from fedbandit.coordinator.admin.schema import BudgetSummary, Condition, OfferEstimate, StoreRecord
from fedbandit.coordinator.state.accounts import Budget
from fedbandit.privacy.budget import convert_to_epsilon
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S

MIN_FIXED_POINT_EXPONENT = -4
"""A smaller number, such as the lower end of a wide interval, would not fit a table's column."""
CONDITION_TITLES: dict[Condition, str] = {
    "silent": "Silent for a day",
    "outdated": "Outdated offers",
    "recall-pending": "Recall not confirmed",
    "out-of-budget": "Out of budget",
    "previous-token": "New token unused",
    "holdout": "In the holdout",
    "unconfirmed": "Not confirmed as new",
    "budget-differs": "Own budget differs",
    "missing-increments": "Increments not resent",
}


def describe_store(record: StoreRecord, time_s: float) -> dict[str, object]:
    flags = {
        "revoked": record.token_hash is None,
        "excluded": record.is_excluded,
        "holdout": record.is_holdout,
        "new token unused": record.has_previous_token,
        "never connected": record.token_hash is not None and record.last_contact_s is None,
        "silent": record.is_silent and record.last_contact_s is not None,
        _describe_exhaustion(record): record.is_out_of_budget,
    }
    budget, own_budget = _format_limits(record.period_limit, record.renew_every_days), "not reported"
    if record.own_period_limit is not None:
        own_budget = _format_limits(record.own_period_limit, record.own_renew_every_days)
    contact_s = record.last_contact_s
    return {
        "segment": record.segment,
        "time zone": record.time_zone or "-",
        "tags": record.tags or "-",
        "last contact": "never" if contact_s is None else f"{format_duration(time_s - contact_s)} ago",
        "client": record.client_version or "-",
        "offers": "current" if record.has_current_catalogue else "outdated",
        "increments": record.merged_count,
        "of the period's limit": format_share(record.period_increment_count / record.max_increment_count),
        "keyless budget spent": format_share(record.keyless_spent_fraction),
        "budget": budget,
        "own budget": "same" if own_budget == budget else own_budget,
        "state": ", ".join(name for name, is_set in flags.items() if is_set) or "active",
    }


def _describe_exhaustion(record: StoreRecord) -> str:
    """A replica of an earlier release sends no cause."""
    count, limit = record.period_increment_count, record.max_increment_count
    return {
        "increment-limit": f"out of budget (it has sent {count:,} of its {limit:,} increments)",
        "keyless-budget": "out of budget (its privacy budget is spent)",
        "reported": "out of budget (the store reports that its own limit is reached)",
    }.get(record.exhaustion_cause or "", "out of budget")


def describe_missing_estimate(estimate: OfferEstimate) -> str:
    """Rows count only if their panel is full enough, and from the next publication on."""
    return "no usable evidence yet" if estimate.increment_count else "no evidence yet"


def format_number(number: float, min_decimal_count: int) -> str:
    """Add decimals until two digits are significant, so that only 0 prints as 0."""
    leading_exponent = math.floor(math.log10(abs(number))) if number and math.isfinite(number) else 1
    if leading_exponent < MIN_FIXED_POINT_EXPONENT:
        return f"{number:.1e}"
    return f"{number:,.{max(min_decimal_count, 1 - leading_exponent)}f}"


def format_value(value: float) -> str:
    """Format an estimated amount. One per checkout is usually a fraction of the currency's minor unit."""
    return format_number(value, 0 if abs(value) >= 100 else 2 if abs(value) >= 1 else 4)


def format_offer_value(value: float) -> str:
    """Format an amount that the operator has entered, with all of its digits."""
    exact = Decimal(repr(value))
    return f"{exact:,.2f}" if exact == round(exact, 2) else f"{exact:,f}"


def format_mean_value(value: float) -> str:
    """Format an offer's mean value over time. Unless that has changed, it is the operator's short amount."""
    return format_offer_value(value) if value == float(f"{value:.9g}") else format_value(value)


def format_rate(rate: float) -> str:
    return f"{format_number(100 * rate, 2)}%"


def format_gain(gain: float, min_decimal_count: int = 0) -> str:
    return f"{'+' if gain >= 0 else '-'}{format_number(100 * abs(gain), min_decimal_count)}%"


def format_share(share: float) -> str:
    """Only none and all print as 0% and 100%."""
    return "<1%" if 0 < share < 0.01 else ">99%" if 0.99 < share < 1 else f"{share:.0%}"


def format_probability(probability: float) -> str:
    return ">99%" if probability > 0.99 else "<1%" if probability < 0.01 else f"{probability:.0%}"


def get_offer_state(offer: Offer, catalogue: Catalogue, time_s: float) -> str:
    """`offer` and `catalogue` are the operator's, because `limit_to_campaign` encodes an empty period as a pause."""
    period = catalogue.campaign_start_s, catalogue.campaign_end_s
    offer = catalogue.limit_to_time_zones(offer)
    served = offer.limit_period(*period) if catalogue.limits_offers else offer
    if served.is_active(time_s):
        return "active"
    if served.end_s is not None and served.end_s <= time_s:
        return "ended"
    return "paused" if offer.is_paused else "outside-campaign" if served.is_paused else "scheduled"


def format_duration(duration_s: float) -> str:
    for unit, unit_s in (("d", 86_400), ("h", 3_600), ("min", 60)):
        if duration_s >= 2 * unit_s:
            return f"{duration_s / unit_s:.0f} {unit}"
    return f"{max(0.0, duration_s):.0f} s"


def format_day(time_s: float) -> str:
    return f"{datetime.fromtimestamp(time_s, UTC):%Y-%m-%d}"


def format_minute(time_s: float, time_zone: tzinfo = UTC) -> str:
    """With another `time_zone`, UTC follows in parentheses."""
    text = datetime.fromtimestamp(time_s, time_zone).strftime("%Y-%m-%d %H:%M")
    return f"{text} UTC" if time_zone is UTC else f"{text} {time_zone} ({format_minute(time_s)})"


def format_budget_forecast(budget: BudgetSummary, time_s: float) -> str:
    if budget.exhaustion_s is None:
        forecast = "Lasts at the current rate"
    elif budget.exhaustion_s <= time_s:
        forecast = "Spent"
    else:
        forecast = f"Runs out in {format_duration(budget.exhaustion_s - time_s)} at the current rate"
    if budget.renewal_s is not None:
        caveat = f", which {budget.unreported_count:,} stores have not confirmed" if budget.unreported_count else ""
        return f"{forecast}; renews in {format_duration(budget.renewal_s - time_s)} at the earliest{caveat}"
    if budget.unrenewed_count:
        return f"{forecast}; the renewal is not in force in {budget.unrenewed_count:,} stores"
    return f"{forecast}; never renews"


def format_budget(budget: Budget) -> str:
    return _format_limits(budget.period_limit, budget.renewal_ms and budget.renewal_ms / 1000 / DAY_S)


def _format_limits(period_limit: int, renew_every_days: float | None) -> str:
    period = "without renewal" if renew_every_days is None else f"every {renew_every_days:.10g} d"
    return f"epsilon {convert_to_epsilon(float(period_limit)):.15g} {period}"


def format_range(label: str) -> str:
    return label.replace("_", " ")
