"""Values as `fedbandit status` and the dashboard show them."""

from datetime import UTC, datetime

from fedbandit.coordinator.admin.schema import BudgetSummary
from fedbandit.protocol.catalogue import Offer


def get_offer_state(offer: Offer, time_s: float) -> str:
    if offer.is_active(time_s):
        return "active"
    if offer.end_s is not None and offer.end_s <= time_s:
        return "ended"
    return "paused" if offer.is_paused else "scheduled"


def format_duration(duration_s: float) -> str:
    for unit, unit_s in (("d", 86_400), ("h", 3_600), ("min", 60)):
        if duration_s >= 2 * unit_s:
            return f"{duration_s / unit_s:.0f} {unit}"
    return f"{max(0.0, duration_s):.0f} s"


def format_minute(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).strftime("%Y-%m-%d %H:%M UTC")


def format_budget_forecast(budget: BudgetSummary, time_s: float) -> str:
    if budget.exhaustion_s is None:
        forecast = "Lasts at the current rate"
    elif budget.exhaustion_s <= time_s:
        forecast = "Spent"
    else:
        forecast = f"Runs out in {format_duration(budget.exhaustion_s - time_s)} at the current rate"
    renewal = "never renews" if budget.renewal_s is None else f"renews in {format_duration(budget.renewal_s - time_s)}"
    return f"{forecast}; {renewal}"


def format_range(label: str) -> str:
    return label.replace("_", " ")
