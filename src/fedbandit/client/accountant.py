"""The store's own account of its privacy budget, in nanoepsilon.

Invariant: the charges in one period never exceed the limit in the store's configuration, and a period ends only
after `renew_every_days` of proven time. The coordinator's ledger can only lower what is left.
"""

import math

import msgspec

from fedbandit.client.records import Records, Section
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.messages import Ledger
from fedbandit.protocol.store_config import PrivacyConfig


class _Account(msgspec.Struct, array_like=True):
    lifetime_cost: int = 0
    period_cost: int = 0
    period_start_s: float = 0.0
    ledger: Ledger | None = None
    """The coordinator's latest."""


class Accountant:
    def __init__(self, config: PrivacyConfig, saved: Records, unsaved: Records) -> None:
        self._own_limit = convert_to_nanoepsilon(config.epsilon)
        self._period_s = math.inf if config.renew_every_days is None else config.renew_every_days * DAY_S
        self._account = saved.decode_section(Section.ACCOUNT, _Account) or _Account()
        self._unsaved = unsaved

    @property
    def lifetime_cost(self) -> int:
        return self._account.lifetime_cost

    @property
    def period_cost(self) -> int:
        return self._account.lifetime_cost if self._period_s == math.inf else self._account.period_cost

    @property
    def period_limit(self) -> int:
        ledger = self._account.ledger
        return self._own_limit if ledger is None else min(self._own_limit, ledger.period_limit)

    @property
    def remaining_cost(self) -> int:
        remaining, ledger = self._own_limit - self.period_cost, self._account.ledger
        if ledger is not None:
            # The ledger lacks a sealed increment until its grant, and after a restore those that are not resent yet.
            unrecorded_cost = min(self.lifetime_cost - ledger.lifetime_cost, self.period_cost - ledger.period_cost)
            remaining = min(remaining, ledger.period_limit - ledger.period_cost - max(0, unrecorded_cost))
        return max(0, remaining)

    @property
    def is_overdrawn(self) -> bool:
        """True if another copy of this store spent the budget that a sealed increment was charged to."""
        return self.period_cost > self._own_limit

    @property
    def ledger_period_index(self) -> int:
        return 0 if self._account.ledger is None else self._account.ledger.period_index

    def renew_budget(self, proven_s: float) -> None:
        """Start the period that contains `proven_s`, if the current one has ended. Unspent budget expires."""
        if proven_s >= self._account.period_start_s + self._period_s:
            self._account.period_start_s = proven_s - (proven_s - self._account.period_start_s) % self._period_s
            self._account.period_cost = 0
            self._save_account()

    def charge_cost(self, cost: int) -> None:
        if not 0 < cost <= self.remaining_cost:
            raise ValueError(f"cost {cost} is outside the remaining budget of {self.remaining_cost} nanoepsilon")
        self._account.lifetime_cost += cost
        self._account.period_cost += cost
        self._save_account()

    def adopt_ledger(self, ledger: Ledger) -> None:
        account = self._account
        if ledger == account.ledger:
            return
        if ledger.lifetime_cost > account.lifetime_cost:
            account.lifetime_cost = ledger.lifetime_cost
            account.period_cost = max(account.period_cost, ledger.period_cost)
        account.ledger = ledger
        self._save_account()

    def _save_account(self) -> None:
        self._unsaved.put_section(Section.ACCOUNT, self._account)
