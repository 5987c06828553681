"""The learner takes each decision and its first outcome once, whenever the process crashes."""

from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit import OutcomeResult
from fedbandit.client.decisions.offer_codes import MAX_CODE, NO_OFFER_CODE, RETIRED_CODE_COUNT, OfferCodes
from fedbandit.client.decisions.offline_decisions import DECISIONS_PER_PREFIX, OfflineDecision
from fedbandit.client.decisions.open_decisions import RETENTION_S, OpenDecisions
from fedbandit.client.storage.records import Records, Section
from fedbandit.learning.view.delay import get_delay_bins
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.limits import NO_MATCH_LEVEL

WINDOWS_S = {"apple": 0.0, "bread": 30.0, "cheese": 3 * DAY_S, "dates": 100 * DAY_S}


class CountingLearner:
    def __init__(self, counts):
        self.counts = Counter(counts)

    def add_decision(self, offer_id, level):
        self.counts[f"{offer_id} decisions at level {level}"] += 1

    def add_checkout(self, offer_id, level):
        if offer_id is not None:
            self.add_decision(offer_id, level)

    def add_redemption(self, offer_id, decision_s, delay_bin, level):
        self.counts[f"{offer_id} redemptions of {round(decision_s)} s in bin {delay_bin} at level {level}"] += 1


class Process:
    """`OpenDecisions` as `Decider` drives it. `saved` takes the role of the database."""

    def __init__(self, saved, offer_ids):
        self.saved, self.offer_codes = saved, OfferCodes(saved)
        self.offer_codes.set_offers(offer_ids)
        self.max_window_s = max(WINDOWS_S[offer_id] for offer_id in offer_ids)
        self.learner = CountingLearner(saved.decode_section(Section.LEARNER, dict[str, int]))
        self.now_s = 0.0
        self.decisions = OpenDecisions(self.learner, self.offer_codes, WINDOWS_S, saved, "0123456789")

    def add_checkout(self, offer_id, now_s, level=NO_MATCH_LEVEL):
        levels = None if level == NO_MATCH_LEVEL else {offer_id: level}
        return self.decisions.add_checkout(offer_id, now_s, self.max_window_s, levels)

    def save_state(self, now_s, is_learner_due):
        if is_learner_due:
            self.decisions.evict_blocks(now_s, self.saved)
            self.saved.put_section(Section.LEARNER, dict(self.learner.counts))
            self.decisions.mark_learner_saved(self.saved)
        self.offer_codes.save_state(self.saved)
        self.decisions.save_state(now_s, self.saved)


ACTIONS = ["serve", "serve many", "import", "report", "report", "wait", "wait", "save", "save learner", "crash"]


@settings(max_examples=300)
@given(
    offer_count=st.integers(1, len(WINDOWS_S)),
    actions=st.lists(st.tuples(st.sampled_from(ACTIONS), st.integers(0, 1000)), min_size=20, max_size=60),
)
def test_learner_takes_each_decision_and_outcome_once(offer_count, actions):
    offer_ids, now_s = list(WINDOWS_S)[:offer_count], 0.0
    process = Process(Records(), offer_ids)
    process.save_state(now_s, True)
    offers, outcomes, saved_history = {}, {}, ({}, {})
    for action, number in actions:
        offer_id, level, process.now_s = offer_ids[number % offer_count], number % (NO_MATCH_LEVEL + 1), now_s
        if action in ("serve", "serve many"):
            process.add_checkout(None, now_s)
            offers |= {
                process.add_checkout(offer_id, now_s, level): (offer_id, now_s, level)
                for _ in range(1 if action == "serve" else 150)
            }
        elif action == "import":
            decision = OfflineDecision("terminal", number % DECISIONS_PER_PREFIX, offer_id, level)
            decision_id = process.decisions.import_decision(decision, now_s, process.max_window_s)
            offers.setdefault(decision_id, (offer_id, now_s, level))
        elif action == "report" and offers:
            decision_id, redeemed = list(offers)[-1 - number % len(offers)], number % 3 > 0
            expected = OutcomeResult.DUPLICATE if decision_id in outcomes else OutcomeResult.RECORDED
            assert process.decisions.record_outcome(decision_id, redeemed, process.now_s) is expected
            outcomes.setdefault(decision_id, (redeemed, now_s))
        elif action == "wait":
            now_s += (0.0, 3.0, 30.0, 0.5 * DAY_S)[number % 4]
        elif action in ("save", "save learner"):
            process.save_state(now_s, action == "save learner")
            saved_history = dict(offers), dict(outcomes)
        elif action == "crash":
            process, (offers, outcomes) = Process(process.saved, offer_ids), map(dict, saved_history)
    process.save_state(now_s + process.max_window_s + RETENTION_S + 2, True)
    expected = CountingLearner({})
    for decision_id, (offer_id, decision_s, level) in offers.items():
        expected.add_decision(offer_id, level)
        redeemed, report_s = outcomes.get(decision_id, (False, 0.0))
        if redeemed:
            expected.add_redemption(offer_id, decision_s, get_delay_bins(report_s - decision_s), level)
    assert process.learner.counts == expected.counts


def test_offer_codes_are_distinct_and_stable_through_reuse_and_restarts():
    saved, kept_codes = Records(), set()
    for revision in range(MAX_CODE // 10_000 + 2):
        offer_codes = OfferCodes(saved)
        offer_codes.set_offers([*(f"{revision}-{index}" for index in range(9_999)), "apple"])
        offer_codes.save_state(saved)
        codes = set(offer_codes.codes.values())
        assert len(codes) == len(offer_codes.codes) == 10_000 + min(9_999 * revision, RETIRED_CODE_COUNT)
        assert min(codes) > NO_OFFER_CODE and max(codes) <= MAX_CODE
        kept_codes.add(offer_codes.codes["apple"])
    assert len(kept_codes) == 1
