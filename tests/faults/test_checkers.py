"""Each checker reports a history that breaks its promise. `test_fault_runs` plants bugs in the running product."""

import contextlib
import random
import subprocess
import sys

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.state.coordinator_state import Segment
from fedbandit.coordinator.state.evidence import EVIDENCE_ROW, view_rows
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.protocol.catalogue_formats import decode_catalogue
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.increment import pack_values
from fedbandit.protocol.limits import MAX_INCREMENTS_PER_RESEND
from fedbandit.protocol.messages import RESEND_PATH, Grant, Hold, ResendReply, ReserveRequest, UploadReply, ViewReply
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.protocol.store_profile import EMPTY_PROFILE
from fedbandit.protocol.view import OfferStatePart, ViewVersion, compute_checksum
from fedbandit.protocol.withdrawals import KeyType, encode_pages, list_pause_rules
from tests.faults import chain, events
from tests.faults.checkers import CHECKERS, delivery, find_violations
from tests.faults.checkers.changes import check_recalls_are_in_every_reply
from tests.faults.checkers.decisions import AGE_TOLERANCE_S, check_view_age_is_not_overstated
from tests.faults.checkers.privacy import compute_cost_limit
from tests.faults.checkers.totals import check_totals
from tests.faults.checkers.views import complete_views
from tests.faults.cluster import REPOSITORY_DIRECTORY
from tests.faults.history import History, ProcessRecord
from tests.faults.in_process import Delivery, Simulation
from tests.faults.planted_bugs import PLANTED_BUGS
from tests.faults.remote.__main__ import find_recovery_time_s

CORRUPTIONS = []


@pytest.fixture(scope="module")
def recorded_files(tmp_path_factory):
    """One store that retries some of its uploads."""
    with Simulation(tmp_path_factory.mktemp("history"), chain.create_stores(1)) as simulation:
        store = simulation.stores[0]
        store.run_steps(random.Random(0).choices([Delivery.NORMAL, Delivery.LOST_REPLY], [4, 1], k=900))
        simulation.record_event(events.StateRead, simulation.back_up_coordinator())
        return simulation.files


def corrupt_for(checker_name):
    def register(corrupt_history):
        CORRUPTIONS.append(pytest.param(checker_name, corrupt_history, id=corrupt_history.__name__))
        return corrupt_history

    return register


def replace_in_reply(exchange, field, **changes):
    exchange.reply = replace(exchange.reply, **{field: replace(getattr(exchange.reply, field), **changes)})


def get_retry(history):
    return next(sealed for sealed in history.increments.values() if len(sealed.uploads) > 1).uploads[-1]


def get_last_upload(history):
    return history.get_exchanges(UploadReply)[-1]


def replace_last_decision(history, **changes):
    decisions = history.processes[-1].decisions
    decisions[-1] = replace(decisions[-1], **changes)


def replace_in_second_increment(history, field):
    first, second, *_ = history.increments.values()
    second.increment = replace(second.increment, **{field: getattr(first.increment, field)})


@corrupt_for("check_totals")
def move_one_unit_to_another_offer(history):
    upload = history.get_exchanges(UploadReply)[0]
    difference = compute_checksum([("offer-00", 0, 0, 0, 1), ("offer-01", 0, 0, 0, -1)])
    replace_in_reply(upload, "view", checksum=upload.reply.view.checksum.add(difference))


@contextlib.contextmanager
def edit_state(history):
    (event,) = history.get_events(events.StateRead)
    state = decode_state(event.snapshot)
    yield state
    history.add_harness_event(replace(event, snapshot=encode_state(state)))


@corrupt_for("check_totals")
def double_the_totals_but_not_the_checksum(history):
    with edit_state(history) as state:
        for segment in state.segments.values():
            segment.add_rows(list(segment.flushed_totals.values()))


@corrupt_for("check_evidence_rows")
def repeat_an_evidence_row(history):
    with edit_state(history) as state:
        state.flushed_evidence += state.evidence[: EVIDENCE_ROW.size]


@corrupt_for("check_evidence_rows")
def lose_an_evidence_row(history):
    with edit_state(history) as state:
        del state.evidence[: EVIDENCE_ROW.size]


@corrupt_for("check_evidence_rows")
def attribute_a_row_to_another_store(history):
    with edit_state(history) as state:
        view_rows(state.evidence)["store_index"][0] += 1


@corrupt_for("check_totals")
def lose_an_acknowledged_increment(history):
    uploads = history.get_exchanges(UploadReply)
    replace_in_reply(uploads[-1], "view", checksum=uploads[-3].reply.view.checksum)


@corrupt_for("check_acknowledgements_agree")
def acknowledge_a_retry_at_another_version(history):
    replace_in_reply(get_retry(history), "acknowledgement", merged_version=get_retry(history).version)


@corrupt_for("check_sequence_is_granted_once")
def grant_a_sequence_twice(history):
    grant = history.get_exchanges(Grant)[-1]
    grant.request, grant.reply = replace(grant.request, sequence=1), replace(grant.reply, sequence=1)


@corrupt_for("check_retries_are_not_refused")
def refuse_a_retry(history):
    retry = get_retry(history)
    retry.reply = Refusal(RefusalCode.CONFLICT, "", None, retry.version, retry.reply.ledger)


@corrupt_for("check_granted_increments_are_delivered")
def abandon_a_granted_increment(history):
    del history.increments[history.get_exchanges(Grant)[0].reply.digest]


@corrupt_for("check_view_versions_never_decrease")
@corrupt_for("check_views_include_acknowledged_increments")
def decide_from_an_old_view(history):
    replace_last_decision(history, view_version=history.get_exchanges(UploadReply)[0].version)


@corrupt_for("check_replies_are_current")
@corrupt_for("check_one_version_has_one_view")
def answer_with_an_old_version(history):
    replace_in_reply(get_last_upload(history), "view", version=history.get_exchanges(UploadReply)[0].version)


@corrupt_for("check_one_version_has_one_view")
def answer_a_heartbeat_with_another_checksum(history):
    download, upload = history.get_exchanges(ViewReply)[0], get_last_upload(history)
    download.request = replace(download.request, known=upload.request.known, hold=Hold(20, 21))
    view = replace(upload.reply.view, catalogue=None, estimates=None, checksum=download.reply.view.checksum)
    download.reply = replace(download.reply, view=view)


@corrupt_for("check_one_version_has_one_view")
def omit_a_model_that_the_store_lacks(history):
    download, upload = history.get_exchanges(ViewReply)[0], get_last_upload(history)
    download.request = replace(download.request, known=replace(upload.request.known, estimates_tag=b""), hold=None)
    download.reply = replace(download.reply, view=replace(upload.reply.view, estimates=None))


@corrupt_for("check_one_version_has_one_view")
def send_a_profile_instead_of_the_catalogue(history):
    download, upload = history.get_exchanges(ViewReply)[0], get_last_upload(history)
    download.request = replace(download.request, known=replace(upload.request.known, catalogue_tag=b""), hold=None)
    view = replace(upload.reply.view, catalogue=None, profile=EMPTY_PROFILE, lacks_catalogue=True)
    download.reply = replace(download.reply, view=view)


@corrupt_for("check_replies_are_current")
def answer_a_held_download_from_the_state_at_its_arrival(history):
    download, upload = history.get_exchanges(ViewReply)[0], get_last_upload(history)
    download.received_s = upload.received_s + 2
    download.reply = replace(download.reply, held_s=upload.received_s + 1 - download.sent.time_s)


@corrupt_for("check_replies_are_current")
def claim_a_hold_that_ends_after_the_reply(history):
    download = history.get_exchanges(ViewReply)[-1]
    download.reply = replace(download.reply, held_s=1.0)


@corrupt_for("check_coordinator_time")
def move_the_logged_time_ahead(history):
    replace_in_reply(get_last_upload(history), "view", time_s=get_last_upload(history).received_s + 60)


@corrupt_for("check_increment_is_noised_once")
def send_two_payloads_for_one_sequence(history):
    replace_in_second_increment(history, "sequence")


@corrupt_for("check_contribution_is_sent_once")
def send_the_same_decisions_twice(history):
    replace_in_second_increment(history, "slot_id")


@corrupt_for("check_upload_follows_grant")
def upload_without_a_grant(history):
    for grant in history.get_exchanges(Grant):
        if grant.reply.sequence == 1:
            grant.reply = None


@corrupt_for("check_budget_is_never_exceeded")
def lower_the_limit(history):
    for store_id, store in history.stores.items():
        history.stores[store_id] = replace(store, store_epsilon=1.0)


@corrupt_for("check_keyless_decisions_are_declared")
def hide_keyless_decisions(history):
    sealed = list(history.increments.values())[-1]
    sealed.increment = replace(sealed.increment, keyless_count=0)


@corrupt_for("check_keyless_decisions_are_declared")
def collect_keyless_decisions_for_a_day(history):
    sealed = list(history.increments.values())[-1]
    sealed.increment = replace(sealed.increment, evidence_start_s=sealed.increment.evidence_end_s - 86_400)


@corrupt_for("check_budget_is_charged_before_upload")
def charge_the_store_after_sending(history):
    upload = list(history.increments.values())[-1].uploads[0]
    upload.sent = replace(upload.sent, charged_cost=upload.sent.charged_cost - 1)


@corrupt_for("check_budget_is_never_regained")
def reset_the_ledger(history):
    for exchange in history.exchanges[-10:]:
        replace_in_reply(exchange, "ledger", lifetime_cost=0)


def replace_increments(history, get_values):
    """`get_values` maps the decision count, the noised count and the noised sum to a new count and sum."""
    for sealed in history.increments.values():
        rows = zip(sealed.increment.decision_counts, sealed.increment.unpack_values(), strict=True)
        values = pack_values(get_values(decision_count, *pair) for decision_count, pair in rows)
        sealed.increment = replace(sealed.increment, noised_values=values)


def leave_budget(history, remaining_cost):
    """Lower the limit to what the store has reserved, plus `remaining_cost`."""
    costs = {e.request.sequence: e.request.cost for e in history.exchanges if isinstance(e.request, ReserveRequest)}
    for store_id, store in history.stores.items():
        history.stores[store_id] = replace(store, store_epsilon=(sum(costs.values()) + remaining_cost) / 1e9)


@corrupt_for("check_exhaustion_is_reported")
def report_exhaustion_two_increments_early(history):
    leave_budget(history, 0)
    process, reservation = history.processes[-1], history.get_exchanges(Grant)[-1]
    third_last = next(e for e in history.get_exchanges(Grant) if e.reply.sequence == reservation.reply.sequence - 2)
    decision = next(each for each in process.decisions if each.status_time_s > third_last.sent.time_s)
    process.decisions[:] = [replace(decision, is_budget_exhausted=True)]


@corrupt_for("check_exhaustion_is_reported")
def report_exhaustion_after_the_last_reservation(history):
    time_s = history.exchanges[-1].sent.time_s + 1
    replace_last_decision(history, status_time_s=time_s, time_s=time_s, is_budget_exhausted=True)


@corrupt_for("check_exhaustion_is_reported")
def hide_exhaustion(history):
    leave_budget(history, 1)
    replace_last_decision(history, status_time_s=history.exchanges[-1].sent.time_s + 1)


@corrupt_for("check_budget_refusals_are_justified")
def refuse_an_affordable_reservation(history):
    grant = history.get_exchanges(Grant)[-1]
    grant.reply = Refusal(RefusalCode.BUDGET_EXHAUSTED, "", None, grant.version, grant.reply.ledger)


@corrupt_for("check_contribution_is_sent_once")
def keep_sealed_decisions_for_the_next_increment(history):
    sealed = list(history.increments.values())[-1]
    counts = tuple(count + 2 for count in sealed.increment.decision_counts)
    sealed.increment = replace(sealed.increment, decision_counts=counts)


@corrupt_for("check_distributed_increments_are_masked")
def downgrade_to_local_privacy(history):
    history.add_harness_event(events.AggregatorStarted(0, "", bytes(32)))


@corrupt_for("check_offer_changes_are_durable")
def lose_a_confirmed_change(history):
    history.add_harness_event(events.OfferChanged(get_last_upload(history).sent.time_s - 1, 0, "tea", 2.0, True))


@corrupt_for("check_budget_changes_are_durable")
@corrupt_for("check_budget_is_never_exceeded")
@corrupt_for("check_exhaustion_is_reported")
def ignore_a_lower_limit(history):
    upload = history.get_exchanges(UploadReply)[20]
    history.add_harness_event(events.BudgetChanged(upload.received_s, upload.received_s, upload.store_id, 1.0, True))


@corrupt_for("check_budget_is_never_exceeded")
def exceed_the_budget_with_a_clone_that_sends_before_an_earlier_grant(history):
    *_, earlier, later = history.increments.values()
    later.uploads[0].header = replace(later.uploads[0].header, lineage="clone")
    history.increments[earlier.digest] = history.increments.pop(earlier.digest)
    epsilon = (sum(sealed.increment.cost for sealed in history.increments.values()) - 100) / 1e9
    store_id = later.increment.store_id
    history.stores[store_id] = replace(history.stores[store_id], store_epsilon=epsilon)


@corrupt_for("check_view_age_is_not_overstated")
def overstate_the_view_age(history):
    replace_last_decision(history, view_age_s=1e6)


@corrupt_for("check_noise_is_fresh")
def halve_the_noise_of_the_sums(history):
    replace_increments(history, lambda _, count, total: (count, total // 2))


@corrupt_for("check_noise_is_fresh")
def add_one_draw_to_the_count_and_the_sum(history):
    replace_increments(history, lambda decision_count, count, _: (count, count - decision_count))


@corrupt_for("check_noise_is_fresh")
def omit_the_noise_of_the_counts(history):
    replace_increments(history, lambda decision_count, _, total: (decision_count, total))


@corrupt_for("check_upload_interval")
def grant_too_early(history):
    first, *_, last = history.get_exchanges(Grant)
    replace_in_reply(last, "ledger", next_grant_s=first.reply.ledger.next_grant_s)


@corrupt_for("check_decisions_never_wait")
def block_decisions_during_a_request(history):
    exchange = next(exchange for exchange in history.exchanges if exchange.returned)
    exchange.returned = replace(exchange.returned, time_s=exchange.sent.time_s + 3)


@corrupt_for("check_decisions_never_fail")
def raise_from_a_decision(history):
    history.processes[-1].errors.append(events.CallRaised(0, "OSError"))


@corrupt_for("check_view_age")
def understate_the_view_age(history):
    time_s = history.processes[-1].decisions[-1].time_s + 600
    replace_last_decision(history, time_s=time_s, start_s=time_s, view_age_s=10)


@corrupt_for("check_view_age")
def date_a_late_answer_by_its_arrival(history):
    for exchange in history.exchanges:
        exchange.sent = replace(exchange.sent, time_s=exchange.sent.time_s - 600)


@corrupt_for("check_view_age")
def invent_a_version(history):
    replace_last_decision(history, view_version=ViewVersion(2, 0))


@corrupt_for("check_errors_carry_a_refusal")
def answer_without_a_body(history):
    history.exchanges[0].bare_status = 500


@corrupt_for("check_outcomes_are_durable")
def lose_an_outcome(history):
    outcomes = history.processes[-1].outcomes
    outcomes.append(replace(outcomes[0], time_s=outcomes[-1].time_s, is_repeated=True))


@corrupt_for("check_outcomes_are_durable")
def lose_an_outcome_without_a_new_view(history):
    history.processes[-1].decisions.clear()
    lose_an_outcome(history)


@corrupt_for("check_outcomes_are_durable")
def excuse_a_lost_outcome_by_a_storage_error_on_an_intact_disk(history):
    for exchange in history.exchanges:
        exchange.sent = replace(exchange.sent, has_storage_error=True)
    lose_an_outcome_without_a_new_view(history)


@corrupt_for("check_decision_ids_are_unique")
def reuse_a_decision_id(history):
    decision_ids = history.processes[-1].decision_ids
    decision_ids[-2] = decision_ids[1]


@corrupt_for("check_recovery")
def stop_during_a_storm(history):
    history.add_harness_event(events.StormStarted(1, 1))
    history.add_harness_event(events.RunSettled(2, ()))  # From another load, which had no storm.


@corrupt_for("check_recovery")
def stay_unavailable_during_a_tolerated_fault(history):
    history.add_harness_event(events.ProgressMissed(1, "expected replica-1 to serve"))


@corrupt_for("check_recovery")
def stay_unavailable(history):
    history.add_harness_event(events.FaultsHealed(1, 0, ("kill_replica",), ("kill_replica",), None))


@corrupt_for("check_planned_restarts_fail_no_upload")
def fail_every_upload_during_a_planned_restart(history):
    for exchange in history.exchanges:
        exchange.returned = exchange.returned and replace(exchange.returned, is_answered=False)
    history.add_harness_event(events.RestartsPlanned(history.exchanges[-1].sent.time_s, 0, "the upgrade"))


@pytest.mark.parametrize(("checker_name", "corrupt_history"), CORRUPTIONS)
def test_checker_reports_a_broken_promise(recorded_files, checker_name, corrupt_history):
    history = History(recorded_files)
    corrupt_history(history)
    assert checker_name in {violation.checker for violation in find_violations(history)}


def test_every_checker_has_a_corruption_or_a_planted_bug():
    names = {checker.__name__ for checkers in CHECKERS.values() for checker in checkers}
    planted_names = {bug.checker_name for bug in PLANTED_BUGS.values()}
    assert {corruption.values[0] for corruption in CORRUPTIONS} | planted_names == names


def test_every_planted_bug_can_be_substituted():
    """A bug that names a deleted function would otherwise fail only in a slow test, after four timeouts."""
    calls = "b.substitute_in_replica(), b.substitute_in_store(), b.substitute_in_agent(), b.substitute_in_terminal()"
    script = f"from tests.faults.planted_bugs import PLANTED_BUGS\nfor b in PLANTED_BUGS.values(): {calls}"
    subprocess.run([sys.executable, "-c", script], cwd=REPOSITORY_DIRECTORY, check=True)


def test_intact_history_passes(recorded_files):
    assert find_violations(History(recorded_files)) == []


@pytest.mark.parametrize("key_type", [KeyType.INDEX, KeyType.NUMBER])
@pytest.mark.parametrize("recall_page_index", [0, 1, None])
def test_offer_state_in_two_replies_must_include_the_recall(recorded_files, key_type, recall_page_index):
    history = History(recorded_files)
    *_, (first, view), (second, _) = complete_views(history)
    offer, other_offer, *_ = decode_catalogue(view.catalogue).offers
    recall_key, other_key = (0, 1) if key_type == KeyType.INDEX else (offer.number, other_offer.number)
    for time_s, is_paused in (history.exchanges[0].sent.time_s - 1, 0), (first.sent.time_s - 1e-3, 1):
        history.add_harness_event(events.OfferPaused(time_s, time_s, offer.offer_id, is_paused, True))
    for index, exchange in enumerate([first, second]):
        key = recall_key if index == recall_page_index else other_key
        pages = encode_pages(list_pause_rules([key], uses_existing_system=False))
        replace_in_reply(exchange, "view", offer_state=OfferStatePart(b"state", key_type, 2, index, pages))
    expected = [f"the offer state of {first} allows {offer.offer_id}"] if recall_page_index is None else []
    assert list(check_recalls_are_in_every_reply(history)) == expected


def test_view_age_counts_from_the_request_of_the_copy_that_asked_first(recorded_files):
    """A clone whose process is listed first gets the same version from a later request."""
    history = History(recorded_files)
    last = get_last_upload(history)
    header = replace(last.header, lineage="clone", time_s=last.sent.time_s + 2 * AGE_TOLERANCE_S)
    history.processes.insert(0, ProcessRecord(header, [last]))
    assert list(check_view_age_is_not_overstated(history)) == []


@pytest.mark.parametrize("difference", [(1, 0, 0, 0), (0, 1, 0, 0), (0, 0, 1, 0), (0, 0, 0, 1), (0, 0, 1, -1)])
def test_checksum_shows_a_difference_of_one_in_each_column(recorded_files, difference):
    """The checker and the product share `compute_checksum`, so both would miss a column that it ignored."""
    history = History(recorded_files)
    upload = history.get_exchanges(UploadReply)[0]
    checksum = upload.reply.view.checksum.add(compute_checksum([("offer-00", *difference)]))
    replace_in_reply(upload, "view", checksum=checksum)
    assert any(check_totals(history))


def test_remote_recovery_counts_only_requests_that_cannot_be_hedged(recorded_files):
    history = History(recorded_files)
    healed_s = history.exchanges[0].sent.time_s - 1
    assert find_recovery_time_s(history, healed_s) is None
    history.exchanges[0].header = replace(history.exchanges[0].header, lineage="")
    assert find_recovery_time_s(history, healed_s) == history.exchanges[0].received_s


@pytest.mark.parametrize("merge_count", [0, 1, 2])
@pytest.mark.parametrize("is_acknowledged", [True, False])
def test_resend_must_merge_each_increment_once(tmp_path, monkeypatch, merge_count, is_acknowledged):
    """The second of three epochs gets one resend, and adds its increments `merge_count` times."""
    add_checksum = Segment.add_checksum

    def add_repeatedly(segment, row_count, fingerprint):
        add_checksum(segment, merge_count * row_count, merge_count * fingerprint)

    with Simulation(tmp_path, chain.create_stores(1)) as simulation:
        store, backup = simulation.stores[0], simulation.back_up_coordinator()
        store.run_steps([Delivery.NORMAL] * 200)
        simulation.restore_coordinator(backup)
        epoch = simulation.machine.state.version.epoch
        with monkeypatch.context() as patch:
            patch.setattr(Segment, "add_checksum", add_repeatedly)
            store.run_steps([Delivery.LOST_REPLY] * 8, path=RESEND_PATH)
        simulation.restore_coordinator(backup)
        store.run_steps([Delivery.NORMAL] * 12)
    history = simulation.build_history()
    resent = [e for e in history.get_exchanges(UploadReply) if (e.sent.path, e.version.epoch) == (RESEND_PATH, epoch)]
    assert len({upload.request.sealed_bytes for upload in resent}) == MAX_INCREMENTS_PER_RESEND
    for upload in [] if is_acknowledged else resent:
        upload.reply = None
    assert any(check_totals(history)) == (merge_count == 2 or (merge_count == 0 and is_acknowledged))


def supersede_the_highest_grant(reply):
    *acknowledgements, last = reply.acknowledgements
    ledger = replace(reply.ledger, granted_sequence=last.sequence)
    return replace(reply, acknowledgements=tuple(acknowledgements), superseded_digests=(last.digest,), ledger=ledger)


def acknowledge_other_bytes_in_resend(reply):
    *acknowledgements, last = reply.acknowledgements
    return replace(reply, acknowledgements=(*acknowledgements, replace(last, digest=bytes(len(last.digest)))))


@pytest.mark.parametrize(
    ("corrupt_reply", "checker"),
    [
        (supersede_the_highest_grant, delivery.check_retries_are_not_refused),
        (acknowledge_other_bytes_in_resend, delivery.check_acknowledgements_agree),
    ],
)
def test_checkers_read_each_answer_of_a_repeated_resend(tmp_path, corrupt_reply, checker):
    with Simulation(tmp_path, chain.create_stores(1)) as simulation:
        store, backup = simulation.stores[0], simulation.back_up_coordinator()
        store.run_steps([Delivery.NORMAL] * 200)
        simulation.restore_coordinator(backup)
        store.run_steps([Delivery.LOST_REPLY] * 8, path=RESEND_PATH)
    assert not any(checker(simulation.build_history()))
    exchange_id = [e for e in simulation.build_history().exchanges if e.sent.path == RESEND_PATH][-1].sent.exchange_id
    for file in simulation.files:
        for index, event in enumerate(file):
            if isinstance(event, events.ReplyReceived) and event.exchange_id == exchange_id:
                reply = corrupt_reply(decode_message(event.body, ResendReply))
                file[index] = replace(event, body=encode_message(reply))
    assert any(checker(simulation.build_history()))


def test_unacknowledged_increments_may_be_merged(recorded_files):
    history = History(recorded_files)
    for sealed in list(history.increments.values())[10:15]:
        for upload in sealed.uploads:
            upload.reply = None
    assert "check_totals" not in {violation.checker for violation in find_violations(history)}


@pytest.mark.parametrize("epsilon", [0.25, 1.0, 1e4])
def test_independent_limit_agrees_with_the_accountant(epsilon):
    assert compute_cost_limit(epsilon) == convert_to_nanoepsilon(epsilon)
