"""The learner takes each decision and its first outcome once, whenever windows close and the process crashes."""

from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit import OutcomeResult
from fedbandit.client.offer_codes import MAX_CODE, NO_OFFER_CODE, OfferCodes
from fedbandit.client.offline_decisions import DECISIONS_PER_PREFIX, OfflineDecision
from fedbandit.client.open_decisions import BLOCK_ENTRY_COUNT, MAX_SCANNED_BLOCK_COUNT, RETENTION_S, OpenDecisions
from fedbandit.client.records import Records, Section
from fedbandit.protocol.clock import DAY_S

WINDOWS_S = {"apple": 0.0, "bread": 30.0, "cheese": 3 * DAY_S, "dates": 100 * DAY_S}


class CountingLearner:
    def __init__(self, counts):
        self.counts = Counter(counts)

    def add_decision(self, offer_id):
        self.counts[f"{offer_id} decisions"] += 1

    add_past_decision = add_decision

    def add_checkout_without_offer(self):
        pass

    def add_outcome(self, offer_id, redeemed):
        self.counts.update({f"{offer_id} outcomes": 1, f"{offer_id} redemptions": int(redeemed)})

    def add_late_redemption(self, offer_id):
        self.counts[f"{offer_id} redemptions"] += 1

    def add_outcome_counts(self, outcome_counts, redeemed_counts):
        for offer_id, count, redeemed_count in zip(WINDOWS_S, outcome_counts, redeemed_counts, strict=False):
            self.counts.update({f"{offer_id} outcomes": int(count), f"{offer_id} redemptions": int(redeemed_count)})


class Process:
    """`OpenDecisions` as `Decider` drives it. `saved` takes the role of the database."""

    def __init__(self, saved, offer_ids):
        self.saved, self.offer_codes = saved, OfferCodes(saved)
        self.offer_codes.set_offers(offer_ids)
        self.max_window_s = max(WINDOWS_S[offer_id] for offer_id in offer_ids)
        self.learner = CountingLearner(saved.decode_section(Section.LEARNER, dict[str, int]))
        self.decisions = OpenDecisions(self.learner, self.offer_codes, saved, "0123456789")

    def add_checkout(self, offer_id, now_s):
        return self.decisions.add_checkout(offer_id, now_s, WINDOWS_S.get(offer_id, 0.0), self.max_window_s)

    def save_state(self, now_s, is_learner_due):
        self.decisions.update_holding()
        if is_learner_due:
            self.decisions.evict_blocks(now_s, self.saved)
            self.saved.put_section(Section.LEARNER, dict(self.learner.counts))
            self.decisions.mark_learner_saved(now_s, self.saved)
        self.offer_codes.save_state(self.saved)
        self.decisions.save_state(now_s, self.saved)


ACTIONS = ["serve", "serve many", "import", "report", "report", "wait", "wait", "scan", "save", "save learner", "crash"]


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
        offer_id = offer_ids[number % offer_count]
        if action in ("serve", "serve many"):
            process.add_checkout(None, now_s)
            offers |= {process.add_checkout(offer_id, now_s): offer_id for _ in range(1 if action == "serve" else 150)}
        elif action == "import":
            decision = OfflineDecision("terminal", number % DECISIONS_PER_PREFIX, offer_id)
            decision_id = process.decisions.import_decision(decision, now_s, WINDOWS_S[offer_id], process.max_window_s)
            offers.setdefault(decision_id, offer_id)
        elif action == "report" and offers:
            decision_id, redeemed = list(offers)[-1 - number % len(offers)], number % 3 > 0
            expected = OutcomeResult.DUPLICATE if decision_id in outcomes else OutcomeResult.RECORDED
            assert process.decisions.record_outcome(decision_id, redeemed) is expected
            outcomes.setdefault(decision_id, redeemed)
        elif action == "wait":
            now_s += (0.3, 1.0, 30.0, 0.5 * DAY_S)[number % 4]
        elif action == "scan":
            process.decisions.close_windows(now_s)
        elif action in ("save", "save learner"):
            process.save_state(now_s, action == "save learner")
            saved_history = dict(offers), dict(outcomes)
        elif action == "crash":
            process, (offers, outcomes) = Process(process.saved, offer_ids), map(dict, saved_history)
    process.save_state(now_s + process.max_window_s + RETENTION_S + 2, True)
    expected_counts = Counter(
        f"{offer_id} {name}" for offer_id in offers.values() for name in ("decisions", "outcomes")
    )
    expected_counts.update(f"{offers[each]} redemptions" for each, redeemed in outcomes.items() if redeemed)
    assert process.learner.counts == expected_counts


def test_window_closes_within_a_second_after_its_end():
    process = Process(Records(), ["apple", "bread"])
    process.add_checkout("bread", 0.5)
    process.decisions.close_windows(30.4)
    assert process.learner.counts["bread outcomes"] == 0
    process.decisions.close_windows(31.5)
    assert process.learner.counts["bread outcomes"] == 1


def test_short_window_does_not_wait_for_the_scans_of_older_blocks():
    process, now_s = Process(Records(), ["apple", "bread", "cheese"]), 0.0
    for _ in range(10 * MAX_SCANNED_BLOCK_COUNT):
        for _ in range(BLOCK_ENTRY_COUNT):
            process.add_checkout("cheese", now_s)
        process.save_state(now_s, False)
        now_s += 200
        process.decisions.close_windows(now_s)
    process.add_checkout("bread", now_s)
    process.decisions.close_windows(now_s + 31)
    assert +process.learner.counts == {
        "cheese decisions": 10 * MAX_SCANNED_BLOCK_COUNT * BLOCK_ENTRY_COUNT,
        "bread decisions": 1,
        "bread outcomes": 1,
    }


def test_offer_codes_are_distinct_and_stable_through_reuse_and_restarts():
    saved, kept_codes = Records(), set()
    for revision in range(MAX_CODE // 10_000 + 2):
        offer_codes = OfferCodes(saved)
        offer_codes.set_offers([*(f"{revision}-{index}" for index in range(9_999)), "apple"])
        offer_codes.save_state(saved)
        codes = set(offer_codes.codes.values())
        assert len(codes) == 10_000
        assert min(codes) > NO_OFFER_CODE and max(codes) < offer_codes.code_count <= MAX_CODE + 1
        kept_codes.add(offer_codes.codes["apple"])
    assert len(kept_codes) == 1
