"""The store's per-customer privacy filter, in nanoepsilon (Feldman and Zrnic, arXiv:2008.11193, for pure DP).

Each customer key has an account, and all keyless checkouts share one. A cost whose customers are unknown is common: it
counts against every account.

Invariant: an increment is charged only to accounts that then stay within the limit in the store's configuration, and a
period lasts at least `renew_every_days` of proven time. The coordinator's ledger can only lower what is left, and
lengthen the period. A key's charge stays until both the store's and the coordinator's period of that charge have ended.
The ledger itself limits the keyless account in the coordinator's period.
"""

import math
from collections.abc import Collection

import msgspec

from fedbandit.client.budget.key_charges import KeyCharges
from fedbandit.client.results import ReachedLimit
from fedbandit.client.storage.records import Records, Section
from fedbandit.privacy.budget import compute_min_cost, convert_to_own_budget
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.messages import Ledger
from fedbandit.protocol.store_config import PrivacyConfig

UNKNOWN_CHARGES_ERROR = (
    "this state is new and the coordinator was restored, so nothing is shared in this budget period; "
    "if the store has never uploaded, the operator can run `fedbandit stores confirm-new`"
)


class _Account(msgspec.Struct, array_like=True):
    lifetime_cost: int = 0
    """The sum over all increments, those of other copies of this store included."""
    period_cost: int = 0
    """The most that one customer can have lost in this period."""
    period_start_s: float = 0.0
    """In proven time. Infinite until the next `renew_budget` call, if a foreign grant has restarted the period."""
    ledger: Ledger | None = None
    """The coordinator's latest."""
    is_filtered: bool = False
    """False only in a record that `migrations` has not converted."""
    common_cost: int = 0
    keyless_cost: int = 0
    max_key_cost: int = 0
    closed_cost: int = 0
    """The sum of `period_cost` over the earlier periods."""
    ledger_period_index: int | None = None
    """The coordinator's period at the first charge in this one."""
    max_sealed_cost: int = 0
    """The highest total in this period, with common costs, of an account that the latest increment was charged to."""
    has_unknown_charges: bool = False
    """Whether this state began, in this period, with a ledger that may lack the grants of an earlier state."""
    unknown_grant_cost: int = 0
    """The part of `common_cost` that stands for grants of unknown cost. If not 0, it rises with the store's limit."""
    latest_rows: tuple[int, int] = (-1, 0)
    """The coordinator's period of the latest charge of keys, and the first row of `KeyCharges` in that period."""
    retained_rows: tuple[int, int] = (0, 0)
    """The coordinator's period at the last renewal, and how many rows of `KeyCharges` stay until it has ended."""


class Accountant:
    """One thread may change it while others read it. A `key_hash` of None stands for the keyless account."""

    def __init__(self, config: PrivacyConfig, saved: Records, unsaved: Records) -> None:
        self.own_budget = convert_to_own_budget(config)
        self._own_limit = self.own_budget.period_limit
        self._own_period_s = math.inf if config.renew_every_days is None else config.renew_every_days * DAY_S
        self._unsaved = unsaved
        self.min_cost = compute_min_cost(self._own_limit)
        self.keys = KeyCharges(saved, unsaved)
        self._account = account = saved.decode_section(Section.ACCOUNT, _Account) or _Account(is_filtered=True)
        if not account.is_filtered:
            raise ProtocolError("the account record has the layout of state format 3")
        if account.latest_rows[0] < 0:  # Release 0.4.0 did not date its rows.
            account.latest_rows = (self.ledger_period_index, 0)
        if 0 < account.unknown_grant_cost < self._own_limit:  # The other copy may have had this limit too.
            added_cost, account.unknown_grant_cost = self._own_limit - account.unknown_grant_cost, self._own_limit
            self._charge_common_cost(added_cost)
        self._update_budgets()

    @property
    def lifetime_cost(self) -> int:
        return self._account.lifetime_cost

    @property
    def lifetime_customer_cost(self) -> int:
        """The most that one customer can have lost over all periods."""
        return self._account.closed_cost + self._open_cost

    @property
    def period_cost(self) -> int:
        return self._carried_cost + self._open_cost

    @property
    def common_cost(self) -> int:
        return self._carried_cost + self._account.common_cost + self._unknown_cost

    @property
    def period_limit(self) -> int:
        ledger = self._account.ledger
        return self._own_limit if ledger is None else min(self._own_limit, ledger.period_limit)

    @property
    def is_overdrawn(self) -> bool:
        """True if a foreign grant or a lower limit has left the latest increment without budget."""
        return self._carried_cost + self._account.max_sealed_cost + self._unknown_cost > self.period_limit

    @property
    def ledger_period_index(self) -> int:
        return 0 if self._account.ledger is None else self._account.ledger.period_index

    @property
    def ledger_cost(self) -> int:
        return 0 if self._account.ledger is None else self._account.ledger.lifetime_cost

    @property
    def sequence_bound(self) -> int:
        return 0 if self._account.ledger is None else self._account.ledger.sequence_bound

    @property
    def error(self) -> str | None:
        return UNKNOWN_CHARGES_ERROR if self._account.has_unknown_charges else None

    @property
    def _period_s(self) -> float:
        renewal_ms = 0 if self._account.ledger is None else self._account.ledger.renewal_ms
        return math.inf if renewal_ms is None else max(self._own_period_s, renewal_ms / 1000)

    @property
    def _max_limit(self) -> int:
        """The highest limit that any copy of this store has obeyed."""
        return max(self._own_limit, 0 if self._account.ledger is None else self._account.ledger.max_past_limit)

    @property
    def _carried_cost(self) -> int:
        """Without renewal, the limit also covers the periods that an earlier configuration closed."""
        return self._account.closed_cost if self._period_s == math.inf else 0

    @property
    def _unknown_cost(self) -> int:
        return self._own_limit if self._account.has_unknown_charges else 0

    @property
    def _open_cost(self) -> int:
        return max(self._account.period_cost, self._unknown_cost)

    def get_budget_left(self, key_hash: int | None) -> int:
        return self.keyless_budget_left if key_hash is None else self.budget_left - self.keys.get_cost(key_hash)

    def find_reached_limit(self, cost: int) -> ReachedLimit | None:
        """Return the limit that keeps the most checkouts out of an increment of `cost`."""
        ledger, cost = self._account.ledger, max(cost, self.min_cost)
        if self.period_limit - self.common_cost < self.min_cost:
            return ReachedLimit.ALL_CUSTOMERS
        if ledger is not None and ledger.period_increment_count >= ledger.max_increment_count:
            return ReachedLimit.INCREMENT_COUNT
        if self.keys.is_full:
            return ReachedLimit.KEY_CAPACITY
        return ReachedLimit.KEYLESS_ACCOUNT if self.keyless_budget_left < cost else None

    def renew_budget(self, proven_s: float) -> None:
        """Start a period if both the store's and the coordinator's have ended. Unspent budget expires."""
        account = self._account
        if account.period_start_s == math.inf:
            account.period_start_s = proven_s
            self._save_account()
        retained_index, retained_count = account.retained_rows
        if retained_count and self.ledger_period_index > retained_index:
            self._delete_key_rows(retained_count)
            self._save_account()
        charged_index = account.ledger_period_index  # A restore can lower the ledger's.
        is_ledger_period_open = charged_index is not None and self.ledger_period_index <= charged_index
        if proven_s >= account.period_start_s + self._period_s and not is_ledger_period_open:
            account.closed_cost += self._open_cost
            account.has_unknown_charges, account.unknown_grant_cost = False, 0
            account.period_cost = account.common_cost = account.keyless_cost = account.max_key_cost = 0
            account.period_start_s, account.ledger_period_index = proven_s, None
            latest_index, first_row = account.latest_rows
            self._delete_key_rows(first_row if self.ledger_period_index <= latest_index else self.keys.row_count)
            account.retained_rows = (latest_index, self.keys.row_count)
            self._save_account()

    def restart_period(self) -> None:
        """Keep the charges for a whole period from the next `renew_budget` call."""
        self._account.period_start_s = math.inf
        self._save_account()

    def charge_increment(self, cost: int, key_hashes: Collection[int | None]) -> None:
        budget_left = min(map(self.get_budget_left, key_hashes))
        if not self.min_cost <= cost <= budget_left:
            raise ValueError(f"cost {cost} is outside the range from {self.min_cost} to {budget_left} nanoepsilon")
        account = self._account
        charged_hashes = {key_hash for key_hash in key_hashes if key_hash is not None}
        if account.latest_rows[0] < self.ledger_period_index:
            account.latest_rows = (self.ledger_period_index, self.keys.row_count)
        self.keys.charge_keys(charged_hashes, cost)
        max_cost = max(map(self.keys.get_cost, charged_hashes), default=0)
        account.max_key_cost = max(account.max_key_cost, max_cost)
        if None in key_hashes:
            account.keyless_cost += cost
            max_cost = max(max_cost, account.keyless_cost)
        account.max_sealed_cost = account.common_cost + max_cost
        account.lifetime_cost += cost
        self._record_charge()

    def charge_foreign_grants(self, cost: int | None) -> None:
        """Charge every account for grants to another copy of this store. An unknown `cost` ends the budget.

        The other copy may have just started a period, so this one lasts a whole period from now.
        """
        account = self._account
        account.period_start_s, account.ledger_period_index = math.inf, None
        account.lifetime_cost += cost or 0
        if cost is not None and self._period_s < math.inf:  # What exceeds the limit was spent in earlier periods.
            closed_cost = account.closed_cost + max(0, account.period_cost + cost - self._max_limit)
            account.closed_cost = max(account.closed_cost, min(closed_cost, self._max_limit * self.ledger_period_index))
        if cost is None:
            cost = account.unknown_grant_cost = self._own_limit
        self._charge_common_cost(cost)

    def adopt_ledger(self, ledger: Ledger) -> None:
        """If a new state's first ledger may lack grants, nothing is left until one does not, or the period ends."""
        account = self._account
        if ledger != account.ledger:
            if ledger.grant_before_restore is None:
                account.has_unknown_charges = False
            elif account.ledger is None:
                account.has_unknown_charges = True
                account.period_start_s, account.ledger_period_index = math.inf, ledger.period_index
            account.ledger = ledger
            self._save_account()

    def _delete_key_rows(self, row_count: int) -> None:
        account = self._account
        self.keys.delete_rows(row_count)
        latest_index, first_row = account.latest_rows
        account.latest_rows, account.retained_rows = (latest_index, max(0, first_row - row_count)), (0, 0)

    def _charge_common_cost(self, cost: int) -> None:
        self._account.common_cost += cost
        self._account.max_sealed_cost += cost
        self._record_charge()

    def _record_charge(self) -> None:
        account = self._account
        max_cost = account.common_cost + max(account.max_key_cost, account.keyless_cost)
        account.period_cost = max(account.period_cost, min(max_cost, self._max_limit))
        if account.ledger_period_index is None:
            account.ledger_period_index = self.ledger_period_index
        self._save_account()

    def _save_account(self) -> None:
        self._unsaved.put_section(Section.ACCOUNT, self._account)
        self._update_budgets()

    def _update_budgets(self) -> None:
        ledger, budget_left = self._account.ledger, self.period_limit - self.common_cost
        is_closed = ledger is not None and ledger.period_increment_count >= ledger.max_increment_count
        if is_closed or self.keys.is_full or budget_left < self.min_cost:
            budget_left = 0
        keyless_left = budget_left - self._account.keyless_cost
        if ledger is not None:
            keyless_left = min(keyless_left, ledger.period_limit - ledger.period_cost)
        self.budget_left = budget_left
        """The highest cost that a key without charges can pay. Both budgets are 0 if they are below `min_cost`."""
        self.keyless_budget_left = keyless_left if keyless_left >= self.min_cost else 0
