"""Deliberate bugs that exceed a print cap, leave it unused, or leak the use of a quota."""

import numpy as np

from fedbandit.client.decisions.decider import Decider
from fedbandit.client.decisions.shared_decisions import SharedDecisions
from fedbandit.client.quotas.balances import QuotaBalances
from fedbandit.client.results import RankedOffer


def repeat_lease_after_crash() -> None:
    """A start takes the last lease as unused."""
    initialize = QuotaBalances.__init__

    def initialize_with_lease(self, *arguments, **options):
        initialize(self, *arguments, **options)
        self._rows["private_limit"] -= np.minimum(self._rows["prints"] // 8, self._rows["private_limit"])

    QuotaBalances.__init__ = initialize_with_lease


def withhold_prints_after_crash() -> None:
    """A start from a saved record never gets a lease again."""
    initialize = QuotaBalances.__init__

    def initialize_without_leases(self, *arguments, **options):
        initialize(self, *arguments, **options)
        if self.holder_id is not None:
            self.has_private_print = lambda offer_id: False

    QuotaBalances.__init__ = initialize_without_leases


def serve_rounds_to_every_holder() -> None:
    """A wiped store receives its earlier quotas again."""
    from fedbandit.coordinator.caps import transitions
    from fedbandit.coordinator.state import machine

    apply_claim = transitions.apply_claim

    def apply_and_forget(state, claim):
        apply_claim(state, claim)
        state.quotas.forfeited_counts.clear()

    transitions.apply_claim = machine.apply_claim = apply_and_forget


def rank_capped_offers() -> None:
    """Terminals get the capped offer in their ranking."""
    rank_offers = Decider._rank_offers
    Decider._rank_offers = lambda self: [*(RankedOffer(each, None) for each in self._capped_offers), *rank_offers(self)]


def read_private_counter_for_shared_decisions(monkeypatch) -> None:
    """A leak: an offer whose private quota is used up gets no shared decision either."""
    use_print = QuotaBalances.use_shared_print
    monkeypatch.setattr(
        QuotaBalances, "use_shared_print", lambda self, each: self.has_private_print(each) and use_print(self, each)
    )


def refund_reserve_for_ineligible_customers(monkeypatch) -> None:
    """A leak: the reserve counts prints, not planned decisions."""
    add_decision = SharedDecisions.add_decision
    use_print, last_balances = QuotaBalances.use_shared_print, []

    def use_and_remember(self, offer_id):
        last_balances[:] = [self]
        return use_print(self, offer_id)

    def add_and_refund(self, decision, now_s):
        for balances in last_balances:
            if decision.decision_id is None and decision.offer_id in balances.capped_offers:
                balances.shared_limits[decision.offer_id] += 1
                balances._shared_left[decision.offer_id] += 1
        add_decision(self, decision, now_s)

    monkeypatch.setattr(QuotaBalances, "use_shared_print", use_and_remember)
    monkeypatch.setattr(SharedDecisions, "add_decision", add_and_refund)


def activate_shared_lease_with_the_commit(monkeypatch) -> None:
    """A leak: the shared lease begins when its commit ends, and not at the next step."""
    activate = QuotaBalances.activate_leases

    def activate_at_once(self):
        has_record = activate(self)
        self.start_step(self._step)
        return has_record

    monkeypatch.setattr(QuotaBalances, "activate_leases", activate_at_once)


def size_shared_lease_after_the_snapshot(monkeypatch) -> None:
    """A leak: the shared lease starts from the count at the end of the snapshot."""
    prepare = QuotaBalances.prepare_leases

    def count_and_prepare(self, *arguments, **options):
        self.start_step(self._step)
        prepare(self, *arguments, **options)

    monkeypatch.setattr(QuotaBalances, "prepare_leases", count_and_prepare)
