"""Deliberate bugs in the per-customer filter, for the checkers and the privacy audit. Each takes a `MonkeyPatch`."""

import math

from fedbandit.client.budget.accountant import Accountant
from fedbandit.client.budget.key_charges import KeyCharges
from fedbandit.client.decisions import shared_decisions
from fedbandit.client.storage.copy_detector import CopyDetector
from fedbandit.client.storage.records import Table
from fedbandit.client.sync.uploader import Uploader


def skip_key_charges(monkeypatch):
    monkeypatch.setattr(KeyCharges, "charge_keys", lambda *arguments: None)


def skip_keyless_charges(monkeypatch):
    charge_increment = Accountant.charge_increment
    monkeypatch.setattr(
        Accountant, "charge_increment", lambda self, cost, key_hashes: charge_increment(self, cost, key_hashes - {None})
    )


def commit_charges_after_the_seal(monkeypatch):
    """The keys' row reaches the disk only with the acknowledgement."""
    seal_increment, settle_increment = Uploader.seal_increment, Uploader.settle_increment

    def seal_without_keys(self, *arguments):
        seal_increment(self, *arguments)
        self.delayed_rows = self._unsaved.tables.pop(Table.KEY_CHARGES, {})

    def settle_with_keys(self, sealed):
        self._unsaved.tables[Table.KEY_CHARGES].update(getattr(self, "delayed_rows", {}))
        settle_increment(self, sealed)

    monkeypatch.setattr(Uploader, "seal_increment", seal_without_keys)
    monkeypatch.setattr(Uploader, "settle_increment", settle_with_keys)


def charge_foreign_grants_as_keyless(monkeypatch):
    def charge_keyless_account(self, cost):
        self._account.lifetime_cost += cost
        self._account.keyless_cost += cost
        self._save_account()

    monkeypatch.setattr(Accountant, "charge_foreign_grants", charge_keyless_account)


def trust_every_copy(monkeypatch):
    monkeypatch.setattr(CopyDetector, "verify_marker", lambda self, saved: True)


def renew_with_the_coordinator(monkeypatch):
    renew_budget = Accountant.renew_budget

    def renew_at_once(self, proven_s):
        self._account.period_start_s = -math.inf
        renew_budget(self, proven_s)

    monkeypatch.setattr(Accountant, "renew_budget", renew_at_once)


def renew_after_half_a_period(monkeypatch):
    get_period_s = Accountant._period_s.fget
    monkeypatch.setattr(Accountant, "_period_s", property(lambda self: 0.55 * get_period_s(self)))


def charge_the_old_account_as_keyless(monkeypatch):
    load_account = Accountant.__init__

    def load_as_keyless(self, *arguments):
        load_account(self, *arguments)
        self._account.keyless_cost, self._account.common_cost = self._account.common_cost, 0
        self._update_budgets()

    monkeypatch.setattr(Accountant, "__init__", load_as_keyless)


def lift_the_keyless_span(monkeypatch):
    monkeypatch.setattr(shared_decisions, "MAX_KEYLESS_SPAN_S", math.inf)
