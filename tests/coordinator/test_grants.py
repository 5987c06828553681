"""Rounds of tranches, their holders and their release."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedbandit.coordinator.caps import planning
from fedbandit.coordinator.caps.report import build_caps_report
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.change_api import check_new_change
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.serving import store_api
from fedbandit.coordinator.state.commands import ReportMirroredChange, ReportSettings, Tick
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.protocol import messages
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.catalogue_formats import CATALOGUE_FORMAT, decode_catalogue
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.quotas import QuotaCursor, QuotaHolder, classify_rate
from fedbandit.protocol.store_profile import StoreProfile
from fedbandit.protocol.view import KnownSections
from fedbandit.server.http import hash_token
from tests.coordinator.harness import START_S, InMemoryCoordinator

TEA = Offer("tea", print_cap=1_000, redemption_cap=100, end_s=START_S + 8 * DAY_S)


class Chain(InMemoryCoordinator):
    def __init__(self, offer=TEA):
        super().__init__()
        self.advance_time(0)
        self.upsert_offer(offer)

    def upsert_offer(self, offer):
        return self.apply_change(changes.UpsertOffers((offer,)))

    def build_known(self, rate=1_000, holder_id=b"holder-1", cursor=QuotaCursor(), is_settled=True):  # noqa: B008
        holder = QuotaHolder(holder_id, classify_rate(rate), is_settled)
        return KnownSections(catalogue_format=CATALOGUE_FORMAT, quota_cursor=cursor, quota_holder=holder)

    def download_quota(self, store_id, *arguments, **options):
        """Return the sums of the prints and of the redemptions in the reply."""
        self.apply(replace(self.create_tick("replica", 1, self.time_s), contacted_store_ids=(store_id,)))
        grant = self.download(store_id, self.build_known(*arguments, **options)).view.quota_grant
        return grant and (sum(grant.print_counts), sum(grant.redemption_counts))

    def plan_commands(self):
        return list(filter(None, planning.plan_grants(self.state)))

    def grant_quotas(self, is_mirrored=True):
        while commands := self.plan_commands():
            self.apply(*commands)
        if is_mirrored:
            self.report_mirror("replica", 1)

    def report_mirror(self, name, replica_count):
        self.apply(ReportMirroredChange(name, self.state.change_position, self.state.quotas.round_count, replica_count))

    def download_quotas(self):
        return [self.download_quota(store_id) for store_id in "abc"]

    @property
    def granted_counts(self):
        return self.state.offer_grants["tea"][:2]


def test_quotas_follow_the_rates_and_sum_to_what_is_granted():
    chain, rates = Chain(), {"a": 256, "b": 512, "c": 256}
    for store_id, rate in rates.items():
        assert chain.download_quota(store_id, rate) == (0, 0)
    chain.grant_quotas()
    assert [chain.download_quota(*each) for each in rates.items()] == [(200, 20), (400, 40), (200, 20)]
    assert chain.granted_counts == (800, 80)
    assert decode_state(encode_state(chain.state)).quotas == chain.state.quotas


def test_store_that_reports_a_false_rate_gets_a_bounded_share():
    chain = Chain()
    for store_id, rate in zip("abc", (1_000, 1_000, 10**9), strict=True):
        chain.download_quota(store_id, rate)
    chain.grant_quotas()
    assert chain.download_quota("a")[0] in (800 // 34, 800 // 34 + 1)


def test_nothing_is_granted_long_before_the_start_or_while_the_offer_is_paused():
    chain = Chain(replace(TEA, start_s=START_S + 3 * DAY_S))
    chain.download_quotas()
    assert not chain.plan_commands()
    chain.advance_time(1.5 * DAY_S)
    assert chain.plan_commands()
    chain.apply_change(changes.UpdateOffers(("tea",), is_paused=True))
    assert not chain.plan_commands()


@pytest.mark.parametrize(
    ("fields", "expected_ids"),
    [
        ({"segments": ("city",)}, "ab"),
        ({"tags": ("deli",)}, "bc"),
        ({"tags": ("deli",), "store_ids": ("a",), "segments": ("city",)}, "ab"),
        ({"store_ids": ("c",), "segments": ("city",)}, ""),
    ],
)
def test_only_the_stores_that_serve_an_offer_share_its_cap(fields, expected_ids):
    chain = Chain(replace(TEA, **fields))
    enrolments = changes.Enrolment("b", "city", None, None), changes.Enrolment("c", "rural", None, None)
    chain.apply_change(changes.UpsertStores(enrolments, dict.fromkeys("bc", StoreProfile(tags=("deli",)))))
    chain.download_quotas()
    chain.grant_quotas()
    assert chain.download_quotas() == [(400, 40) if each in expected_ids else (0, 0) for each in "abc"]


def test_revoked_and_silent_stores_get_no_later_tranche():
    chain = Chain()
    chain.download_quotas()
    chain.grant_quotas()
    chain.apply_change(changes.SetStoreToken("b", None))
    chain.advance_time(4 * DAY_S)
    chain.download_quota("a")
    chain.grant_quotas()
    assert chain.download_quota("a", cursor=QuotaCursor(1, 1)) == (200, 20)


def test_round_is_served_once_a_majority_has_mirrored_it_and_ends_the_holds():
    chain = Chain()
    chain.download_quotas()
    catalogue_tag = chain.state.get_segment_catalogue("city", False).tag
    known = replace(chain.build_known(cursor=QuotaCursor(1, 0)), catalogue_tag=catalogue_tag)
    chain.grant_quotas(is_mirrored=False)
    chain.report_mirror("replica-1", 3)
    assert chain.download_quota("a") == (0, 0)
    assert store_api.is_hold_valid(chain.state, chain.state.accounts["a"], known)
    revision = chain.state.settings_revision
    chain.report_mirror("replica-2", 3)
    assert chain.download_quota("a")[0] > 0
    assert not store_api.is_hold_valid(chain.state, chain.state.accounts["a"], known)
    assert chain.state.settings_revision > revision


def test_round_goes_to_one_holder_and_an_abandoned_hold_does_not_take_it():
    chain = Chain()
    chain.download_quotas()
    chain.grant_quotas()
    assert chain.download_quota("a", holder_id=b"holder-2") == (0, 0)
    chain.upsert_offer(replace(TEA, print_cap=2_000))
    chain.grant_quotas()
    body = encode_message(messages.ViewRequest("a", chain.build_known()))
    abandoned = replace(store_api.parse_view_request(hash_token("a"), body), has_waited=True)
    assert store_api.answer_request(chain.state, abandoned) is not None
    assert chain.download_quota("a", holder_id=b"holder-2")[0] in (266, 267)
    grant = chain.download("a", chain.build_known()).view.quota_grant
    assert grant.end_totals == [800] and grant.print_counts in ([266], [267])
    assert chain.download_quota("a", holder_id=b"holder-3") == (0, 0)


def test_cap_cannot_fall_below_its_grants_even_through_a_planned_round_or_a_retirement():
    chain = Chain()
    chain.download_quotas()
    (planned,) = chain.plan_commands()
    chain.upsert_offer(replace(TEA, print_cap=500))
    chain.apply(planned)
    assert not chain.state.offer_grants
    chain.grant_quotas()
    chain.apply_change(changes.RetireOffers(("tea",)))
    assert "print_cap 399 is below the 400" in chain.upsert_offer(replace(TEA, print_cap=399))
    assert chain.upsert_offer(replace(TEA, print_cap=400)).added_count == 1
    chain.advance_time(DAY_S)
    chain.grant_quotas()
    assert chain.granted_counts[0] == 400


def test_quota_is_not_reclaimed_from_a_store_that_claims_meanwhile():
    chain = Chain()
    chain.download_quota("a")
    chain.grant_quotas()
    chain.advance_time(4 * DAY_S)
    chain.download_quota("a")
    (reclaim,) = chain.plan_commands()
    assert chain.download_quota("b")[0] > 0
    chain.apply(reclaim)
    chain.grant_quotas()
    quotas = chain.download_quotas()
    assert quotas[2] == (0, 0) and np.sum(quotas, axis=0).tolist() == [1_000, 100]


def test_offers_that_do_not_fit_into_a_round_follow_in_the_next(monkeypatch):
    monkeypatch.setattr(planning, "MAX_ROUND_MASK_BYTES", 0)
    chain = Chain(replace(TEA, store_ids=("a",)))
    chain.upsert_offer(replace(TEA, offer_id="coffee", store_ids=("b",)))
    chain.download_quotas()
    chain.grant_quotas()
    assert (chain.state.quotas.round_count, chain.download_quotas()) == (2, [(800, 80), (800, 80), (0, 0)])


def restore_after_round():
    chain = Chain()
    backup = chain.create_backup()
    chain.download_quotas()
    chain.grant_quotas()
    copy = capture_settings(chain.state)
    chain.restore_backup(backup)
    return chain, copy, changes.ResumeGrants(chain.state.version.epoch)


def test_restore_grants_only_the_rest_and_only_after_a_majority_has_reported_and_the_operator_resumes():
    chain, copy, resumption = restore_after_round()
    chain.apply(Tick("replica", 3, chain.time_s * 1000), ReportSettings("replica-1", 3, copy))
    with pytest.raises(InputError, match="only 1 of 3 replicas"):
        check_new_change(chain.state, resumption)
    chain.apply(ReportSettings("replica-2", 3, copy))
    check_new_change(chain.state, resumption)
    chain.download_quota("a")
    chain.advance_time(4 * DAY_S)
    assert chain.download_quota("a", cursor=QuotaCursor(1, 1)) == (0, 0)
    chain.apply_change(changes.ResumeGrants(1))
    assert build_caps_report(chain.state).is_suspended and not chain.plan_commands()
    chain.apply_change(resumption)
    chain.grant_quotas()
    assert chain.download_quota("a") == (200, 20)


def test_store_that_has_seen_a_lost_round_suspends_the_grants_until_the_caps_are_forfeited():
    chain, _, resumption = restore_after_round()
    chain.apply_change(resumption)
    chain.download_quota("a", cursor=QuotaCursor(1, 1))
    assert build_caps_report(chain.state).has_lost_grants and not chain.plan_commands()
    assert "add --forfeit" in chain.apply_change(resumption)
    chain.apply_change(replace(resumption, forfeits_caps=True))
    assert chain.granted_counts == (1_000, 100) and not build_caps_report(chain.state).is_suspended


def test_store_of_release_0_3_gets_a_capped_offer_paused():
    offers = decode_catalogue(Chain().download("a").view.catalogue).offers
    assert [(each.offer_id, each.is_paused) for each in offers] == [("tea", True), ("coffee", False), ("cocoa", False)]
