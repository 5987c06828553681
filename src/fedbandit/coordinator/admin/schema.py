"""The admin API's paths and JSON bodies. Times are Unix seconds of logged time, and costs are in nanoepsilon."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from fedbandit.coordinator.operator_changes.changes import Change, ChangePosition
from fedbandit.coordinator.state.accounts import Budget
from fedbandit.coordinator.users.records import Role
from fedbandit.protocol.limits import Count, Seconds

STATUS_PATH = "/admin/v2/status"
OFFERS_PATH = "/admin/v2/offers"
STORES_PATH = "/admin/v2/stores"
TOTALS_PATH = "/admin/v2/totals"
ESTIMATES_PATH = "/admin/v2/estimates"
GAINS_PATH = "/admin/v2/gains"
CHANGES_PATH = "/admin/v2/changes"
DELIVERY_PATH = "/admin/v2/delivery"
POSITION_PATH = "/admin/v2/position"
AUDIT_PATH = "/admin/v2/audit"
USERS_PATH = "/admin/v2/users"
BACKUP_PATH = "/admin/v2/backup"
DASHBOARD_PATH = "/dashboard"
DASHBOARD_STORES_PATH = "/dashboard/stores"
DASHBOARD_STORES_EXPORT_PATH = "/dashboard/export/stores"
DASHBOARD_ESTIMATES_EXPORT_PATH = "/dashboard/export/estimates"
DASHBOARD_GAINS_EXPORT_PATH = "/dashboard/export/gains"
METRICS_PATH = "/metrics"
OPENAPI_PATH = "/openapi.json"
CLI_USER_AGENT = "fedbandit-cli"
"""The audit trail names the interface `cli` for it, and `api` for any other."""

Condition = Literal[
    "silent",
    "outdated",
    "recall-pending",
    "out-of-budget",
    "previous-token",
    "holdout",
    "unconfirmed",
    "budget-differs",
    "missing-increments",
]
"""A revoked store is only in the last."""
ExhaustionCause = Literal["increment-limit", "keyless-budget", "reported"]
"""The last is a store that reports its own budget as spent, although the coordinator's ledger has some left."""
EstimatorState = Literal["running", "stale", "failing"]


class Body(msgspec.Struct, frozen=True, gc=False):
    pass


class BudgetSummary(Body, frozen=True):
    """`exhaustion_s` extrapolates the chain's spending of the last day. It is null if most stores renew before.

    `left_fraction` is that of the connected stores outside a holdout, or of all stores if there is none.
    """

    left_fraction: float
    store_counts_by_left: dict[str, int]
    exhaustion_s: float | None
    renewal_s: float | None
    """When the coordinator has renewed most stores whose own period permits it. A store's own period can end later."""
    unrenewed_count: int = 0
    """The stores whose own period is longer than the coordinator's, or never ends."""
    unreported_count: int = 0
    """The stores that have not reported their own budget, as on 0.3.0 or before their first contact."""


class OfferDelivery(Body, frozen=True):
    """What a change of the offers affects. It takes a tenth of the time of the status."""

    outdated_catalogue_count: int
    inactive_holdout_offer_ids: list[str]
    revoked_count: int = 0
    """The revoked stores that have had a view. They get no change, and are in no other count."""


class StoreSummary(Body, frozen=True):
    enrolled_count: int
    revoked_count: int
    excluded_count: int
    outdated_catalogue_count: int
    counts_by_condition: dict[str, int]
    """By `Condition`. During a rolling upgrade, a later release can add one."""
    counts_by_last_contact: dict[str, int]
    budget: BudgetSummary
    missing_increment_count: int = 0
    """The sum of the stores' `missing_count`."""
    counts_by_version: dict[str, int] = {}
    """The 20 most common versions that stores have reported."""


class ChainStatus(Body, frozen=True):
    epoch: int
    position: int
    time_s: float
    merged_count: int
    pending_count: int
    """Masked increments that wait for their cohort."""
    pending_age_s: float
    """Of the oldest of them, or 0."""
    out_of_range_cohort_count: int
    offer_count: int
    active_offer_count: int
    segment_count: int
    catalogue_revision: int
    change_count: int
    estimates_time_s: float | None
    """Of the estimator's last run, which publishes only if the model has changed. Null before the first model."""
    stores: StoreSummary
    holdout_offer_ids: tuple[str, ...] = ()
    holdout_uses_existing_system: bool = False
    estimator_state: EstimatorState = "running"
    estimator_error: str = ""
    """Why it is stale or failing."""
    estimated_offer_count: int = 0
    """The active offers that have trusted evidence."""
    uncounted_resend_count: int = 0
    """Masked increments that an earlier epoch acknowledged, and whose batches the aggregator has lost."""
    default_budget: Budget | None = None
    """That of new stores."""
    cluster_version: int = 0
    suspended_offer_count: int = 0
    """The capped offers that do not get the rest of their caps, because a restore may have lost grants."""


class StoreRecord(Body, frozen=True):
    store_id: str
    segment: str
    token_hash: str | None
    """Null if the token is revoked. Only an admin gets the value, and only from the API."""
    is_excluded: bool
    last_contact_s: float | None
    has_current_catalogue: bool
    granted_sequence: int
    merged_sequence: int
    merged_count: int
    lifetime_cost: int
    period_index: int
    period_cost: int
    """The keyless account."""
    period_limit: int
    period_increment_count: int
    max_increment_count: int
    renew_every_days: float | None
    is_holdout: bool = False
    has_previous_token: bool = False
    """Whether the store has yet to use the token of a rotation."""
    client_version: str | None = None
    is_silent: bool = False
    is_out_of_budget: bool = False
    missing_count: int = 0
    """At least this many increments were merged before a restore, and have not been sent again."""
    is_unconfirmed: bool = False
    """Whether the store is not known to be new after a restore, so that a first start spends its period's budget."""
    enrolment_s: float | None = None
    """Null if a release before 0.3 enrolled the store."""
    own_period_limit: int | None = None
    """From the store's store.toml. Null until the store has reported it."""
    own_renew_every_days: float | None = None
    has_other_budget: bool = False
    """Whether the store's own limit or period differs from the coordinator's. The stricter one binds."""
    keyless_spent_fraction: float = 0.0
    time_zone: str = ""
    tags: str = ""
    """Separated by `|`, as in stores.csv."""
    exhaustion_cause: ExhaustionCause | None = None


class OfferTotals(Body, frozen=True):
    """The record with an empty `offer_id` has the sums of the offers that were archived after their retirement."""

    segment: str
    offer_id: str
    increment_count: int
    decision_count: int
    noised_count: int
    noised_sum: int


class ChainTotals(Body, frozen=True):
    """The exact sums of all merged increments at one version, those of excluded stores included."""

    epoch: int
    position: int
    merged_count: int
    totals: list[OfferTotals]


class OfferEstimate(Body, frozen=True):
    """A segment's mean redemption rate for an offer, with its 95% interval. Null while there is no evidence."""

    segment: str
    rank: int | None
    offer_id: str
    name: str
    state: str
    value: float
    rate: float | None
    rate_lower: float | None
    rate_upper: float | None
    expected_value: float | None
    evidence_age_s: float | None
    increment_count: int
    decision_count: int
    best_probability: float | None
    start_s: float | None = None
    end_s: float | None = None
    """The first and the last served time that a recorded rate covers. Null for a rate of the last model."""
    ignores_exclusions: bool = False
    """Whether a store was excluded or included after the rate became final, or after its rows were evicted."""


class GainEstimate(Body, frozen=True):
    """The value per checkout of each segment's leading offer over that of a random one, minus 1, with its 95% interval.

    It is the mean over the times at which half of the served offers had evidence, and null if there was none.
    """

    campaign: int
    segment: str
    start_s: float
    end_s: float
    store_count: int
    leading_value: float | None
    uniform_value: float | None
    gain: float | None
    gain_lower: float | None
    gain_upper: float | None
    is_final: bool
    """Whether late evidence can no longer change it."""


class UserSummary(Body, frozen=True):
    name: str
    role: Role
    added_s: float


class ChangeRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Requests with the same `command_id` are applied once. Another change under that ID is refused.

    `base_position` is the `epoch` and the `change_count` of an earlier status. The request gets 409 if a change since
    then may have named the same offer, store or setting. With `is_retry`, a pause, retirement, revocation or exclusion
    gets 409 only if such a change may have reinstated its offer or store.

    A dry run lists the change's consequences. If one needs confirmation, the request gets 400 without `is_confirmed`.
    """

    command_id: Annotated[str, Meta(min_length=1, max_length=64)]
    change: Change
    is_dry_run: bool = False
    base_position: ChangePosition | None = None
    is_retry: bool = False
    is_confirmed: bool = False


class StoresQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format: Literal["json", "csv"] = "json"
    store_id: str | None = None
    outdated: bool = False
    """Stands for the condition `outdated`."""
    condition: Condition | None = None
    search: Annotated[str, Meta(max_length=200)] = ""
    """Words that a store's ID, segment or tags contain, in any case."""


class ResultsQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`start_s` and `end_s` select the recorded UTC days that overlap them."""

    format: Literal["json", "csv"] = "json"
    segment: str | None = None
    """Empty for the whole chain. By default, every segment."""
    campaign: Count | None = None
    start_s: Seconds | None = None
    end_s: Seconds | None = None
    daily: bool = False
    """Whether each day has its own records."""

    @property
    def selects_periods(self) -> bool:
        return self.daily or (self.campaign, self.start_s, self.end_s) != (None, None, None)


class DashboardQuery(msgspec.Struct, frozen=True):
    segment: str = ""
    campaign: Count | None = None
    first_day: str = ""
    last_day: str = ""
    """UTC dates, such as 2027-03-01."""
