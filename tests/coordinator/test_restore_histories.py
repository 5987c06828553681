"""Seeded histories with restores end in the state of the same history without them."""

import random
import shutil
from typing import get_args

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from fedbandit.admin.operator_records import ChangeRecords
from fedbandit.coordinator.holdout.assignment import HoldoutDesign, uses_existing_system
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.restoration import RestoreSources, restore_state
from fedbandit.coordinator.restore.settings_file import encode_settings
from fedbandit.coordinator.state.accounts import Budget
from fedbandit.coordinator.state.commands import ApplyChange, ReportSettings, Tick
from fedbandit.coordinator.state.coordinator_state import add_to_totals
from fedbandit.coordinator.state.evidence import EVIDENCE_ROW_DTYPE, view_rows
from fedbandit.coordinator.state.gateways import Gateway
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.privacy.masking import create_mask
from fedbandit.protocol import messages
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.store_profile import StoreProfile
from fedbandit.protocol.view import KnownSections
from fedbandit.replication.state_machine import FORMAT_VERSION
from fedbandit.server.http import hash_token
from tests.aggregator.harness import MASK, InMemoryAggregator, InMemoryDriver
from tests.coordinator.harness import INTERVAL_S, START_S, InMemoryCoordinator, seal_increment
from tests.coordinator.settings_reports import report_copy

STORE_IDS = "abcde"
OFFER_IDS = ("tea", "coffee", "cocoa", "soap", "rice")
COMPARED_COLUMNS = [name for name in EVIDENCE_ROW_DTYPE.names if not name.endswith(("_index", "_number"))]
MASKED_SHARES = (0.5, 0.0, 0.5, 1.0)


def draw_change(source):
    store_id, offer_id, token_hash = source.choice(STORE_IDS), source.choice(OFFER_IDS), source.randbytes(32)
    enrolment = changes.Enrolment(store_id, source.choice(["city", "rural", "port"]), hash_token(store_id), 1_000)
    return source.choice(
        [
            *[changes.UpsertStores((enrolment,))] * 2,
            changes.UpsertStores((replace(enrolment, token_hash=None, period_limit=None),)),
            changes.UpsertStores((enrolment,), {store_id: StoreProfile("Asia/Tokyo", (offer_id,))}),
            changes.UpsertOffers((Offer(offer_id, payload=store_id, store_ids=(store_id,), local_start_s=START_S),)),
            changes.UpsertStores((replace(enrolment, renewal_ms=2_000_000),)),
            changes.SetStoreToken(store_id, source.choice([None, hash_token(store_id)])),
            changes.RotateStoreTokens({store_id: token_hash}),
            changes.RevokePreviousTokens(source.choice([None, (store_id,)])),
            changes.SetExcluded(store_id, source.random() < 0.5),
            *[changes.SetBudgets(tuple("abc"), renewal_ms=source.choice([0, 900_000, 5_000_000]))] * 2,
            changes.SetBudgets((store_id,), source.choice([50, 200, 1_000]), None, source.choice([1, 100])),
            changes.UpsertOffers((Offer(offer_id, value=source.randint(1, 9)),)),
            changes.UpdateOffers((offer_id,), is_paused=source.random() < 0.5),
            changes.UpdateOffers((offer_id,), value=source.randint(1, 9)),
            changes.UpsertOffers((Offer(offer_id, segments=(enrolment.segment,)),)),
            changes.RetireOffers((offer_id,)),
            changes.SetCampaign(START_S, START_S + source.randint(1, 10**6)),
            changes.SetLevelLifts((1.0, float(source.randint(1, 9)))),
            changes.SetHoldout((store_id,), source.choice([(), (offer_id,)]), HoldoutDesign(1.0, True, token_hash)),
            changes.SetHoldout(source.choice([(), (store_id,)])),
            changes.SetAdminToken(token_hash),
            changes.AddUser(source.choice("xy"), "editor", token_hash),
            changes.RemoveUser(source.choice("xy")),
            changes.SetGateway(store_id, source.choice([None, Gateway("https://gateway.invalid", token_hash)])),
            changes.FinalizeUpgrade(FORMAT_VERSION),
            changes.SetStoreUrls((f"https://{store_id}.invalid",)),
        ]
    )


def describe_state(state):
    """Offer numbers and store indexes are stable only within an epoch, so IDs replace them."""
    totals = {}
    for name in state.segments:  # A resend counts in the segment that its store is in by then.
        add_to_totals(totals, list(state.get_totals(name).values()))
    rows = np.frombuffer(bytes(state.evidence), EVIDENCE_ROW_DTYPE)
    store_ids, offer_ids = {each.index: each.store_id for each in state.accounts.values()}, list(state.offer_numbers)
    keys = rows[["store_index", "owner_index", "offer_number"]].tolist()
    evidence = [
        (store_ids[store_index], store_ids[owner_index], offer_ids[number], *values)
        for (store_index, owner_index, number), values in zip(keys, rows[COMPARED_COLUMNS].tolist(), strict=True)
    ]
    accounts = [state.accounts[store_id] for store_id in sorted(state.accounts)]
    offers = sorted((offer_ids[offer.number], replace(offer, number=0)) for offer in state.catalogue.offers)
    names = (
        "store_id",
        "segment",
        "token_hash",
        "previous_token_hash",
        "renewal_ms",
        "is_excluded",
        "is_holdout",
        "profile",
    )
    return {
        "totals": totals,
        "evidence": sorted(evidence),
        "ledgers": [
            replace(state.build_ledger(each), next_grant_s=0, grant_before_restore=None, sequence_bound=0)
            for each in accounts
        ],
        "stores": [[getattr(account, name) for name in names] for account in accounts],
        "merged_count": state.merged_count,
        "missing_count": sum(account.missing_count for account in state.accounts.values()),
        "catalogue": (replace(state.catalogue, offers=()), offers),
        "default_budget": state.default_budget,
        "holdout_offer_ids": state.holdout_offer_ids,
        "holdout_design": state.holdout_design and replace(state.holdout_design, end_s=None),
        "uses_existing_system": uses_existing_system(state.holdout_design),
        "admin_token_hash": state.admin_token_hash,
        "users": {name: record.user for name, record in state.users.items()},
        "gateways": (state.gateways, state.store_urls),
        "audit_trail": [(each.command_id, each.action) for each in state.audit_trail if each.action != "restore"],
        "aggregator_key": state.aggregation.aggregator_keys[-1:],
    }


class WrongClockCoordinator(InMemoryCoordinator):
    """One of its three replicas has a clock that is wrong by `clock_error_s`."""

    clock_error_s = 0

    def advance_time(self, duration_s=INTERVAL_S):
        self.time_s += duration_s
        for index, error_s in enumerate((self.clock_error_s, 0, 0)):
            self.apply(self.create_tick(f"replica-{index + 1}", 3, self.time_s + error_s))


class History:
    """`reference` gets the same changes and uploads as `restored`, and never loses its state."""

    def __init__(self, directory, seed):
        self.source = random.Random(seed)
        self.restored, self.reference = WrongClockCoordinator(), InMemoryCoordinator()
        self.aggregators = {self.restored: InMemoryAggregator(), self.reference: InMemoryAggregator()}
        for coordinator in self.aggregators:  # Pooled rows would depend on when increments arrive.
            coordinator.state.aggregation.cohort_rules = {}
        self.records = ChangeRecords(directory / "changes.sqlite")
        self.records.create_file()
        self.backups = [self.restored.create_backup()]
        self.lagging_log = self.backups[0]
        self.acknowledged = {store_id: [] for store_id in STORE_IDS}
        self.granted = {}
        self.started_commands = []
        self.delayed_commands = []
        self.applied_types = set()
        self.masked_share = MASKED_SHARES[seed % len(MASKED_SHARES)]
        self.unrecorded_epoch = 0
        self.has_unrecorded_change = False

    def advance_time(self):
        for coordinator, aggregator in self.aggregators.items():
            InMemoryDriver(coordinator, aggregator).run_steps()

    def run_batch_step(self):
        for coordinator, aggregator in self.aggregators.items():
            InMemoryDriver(coordinator, aggregator).run_steps(1)

    def submit_change(self, command_id, change, base_positions=(None, None)):
        for coordinator, base in zip(self.aggregators, base_positions, strict=True):
            coordinator.apply(ApplyChange(command_id, coordinator.state.admin_token_hash, change, True, base))
        if command_id in self.restored.state.change_receipts:
            self.applied_types.add(type(change))

    def call_api(self):
        self.submit_change(self.source.randbytes(8).hex(), draw_change(self.source))
        self.has_unrecorded_change = True

    def use_new_token(self):
        tokens = {each.store_id: each.token_hash for each in self.reference.state.accounts.values() if each.token_hash}
        for coordinator in self.aggregators:
            coordinator.apply(Tick("replica", 1, coordinator.time_s * 1000, first_used_tokens=tokens))
        self.has_unrecorded_change = True

    def start_command(self, change=None):
        command_id, change = self.source.randbytes(8).hex(), change or draw_change(self.source)
        bases = [changes.ChangePosition(each.state.version.epoch, each.state.change_count) for each in self.aggregators]
        self.records.add_change(command_id, changes.ChangePosition(bases[0].epoch, bases[0].number + 1), change)
        self.started_commands.append((command_id, change, bases))

    def finish_command(self, is_interrupted=False, index=None):
        """An interrupted command takes effect, but does not record the cluster's answer."""
        if self.started_commands:
            index = self.source.randrange(len(self.started_commands)) if index is None else index
            command_id, change, bases = self.started_commands.pop(index)
            self.submit_change(command_id, change, bases)
            if is_interrupted:
                self.has_unrecorded_change = True
            elif receipt := self.restored.state.change_receipts.get(command_id):
                self.records.confirm_change(command_id, receipt)
            else:
                self.records.remove_change(command_id)

    def interrupt_command(self):
        self.finish_command(is_interrupted=True)

    def run_command(self, change):
        self.start_command(change)
        self.finish_command(is_interrupted=self.source.random() < 0.3, index=-1)

    def deliver_delayed_command(self):
        """Its request was sent before a restore, and must have no effect."""
        if self.delayed_commands:
            command_id, change, bases = self.source.choice(self.delayed_commands)
            self.restored.apply(ApplyChange(command_id, self.restored.state.admin_token_hash, change, True, bases[0]))

    def replace_catalogue(self):
        self.start_command(changes.UpsertOffers(tuple(map(Offer, self.source.sample(OFFER_IDS, 4))), True))

    def confirm_new_stores(self):
        accounts = self.reference.state.accounts.values()
        self.run_command(changes.ConfirmNewStores(tuple(each.store_id for each in accounts if not each.grants)))

    def resume_grants(self):
        self.run_command(changes.ResumeGrants(self.restored.state.version.epoch, forfeits_caps=True))
        self.run_command(changes.ConfirmCaps(self.restored.state.version.epoch, includes_later_caps=True))

    def replace_aggregator(self):
        """A backup without the previous aggregator's last batch cannot recover it, so only a new one is kept."""
        for store_id in list(self.granted):
            self.finish_upload(store_id)
        if not self.granted:
            self.advance_time()
            self.stall_replica()
            self.backups = [self.lagging_log]
            previous_key = self.aggregators[self.restored].public_key
            private_key = X25519PrivateKey.from_private_bytes(self.source.randbytes(32))
            self.aggregators = {each: InMemoryAggregator(private_key=private_key) for each in self.aggregators}
            self.run_command(changes.SetAggregator(previous_key, self.aggregators[self.restored].public_key, True))

    def set_default_budget(self):
        self.run_command(changes.SetDefaultBudget(Budget(1_000, None, self.source.randint(100, 200))))

    def correct_time(self):
        self.run_command(changes.SetTime(self.reference.time_s))

    def set_clock_error(self):
        self.restored.clock_error_s = self.source.choice([-900_000, 0, 900_000])

    def record_settings(self):
        self.records.save_settings(encode_settings(capture_settings(self.restored.state), "chain"))
        self.has_unrecorded_change, self.unrecorded_epoch = False, 0

    def create_backup(self):
        self.backups.append(self.restored.create_backup())

    def stall_replica(self):
        self.lagging_log = self.restored.create_backup()

    def resend_increments(self, store_id):
        self.advance_time()
        increments, count = self.acknowledged[store_id], self.source.choice([1, 3, 32])
        for start in range(0, len(increments), count):
            request = messages.ResendRequest(store_id, tuple(increments[start : start + count]), KnownSections())
            self.restored.call(messages.RESEND_PATH, request)

    def start_upload(self):
        """The store gets a grant, and may send its bytes, but receives no acknowledgement."""
        state = self.reference.state
        store_id = self.source.choice(list(state.accounts))
        self.finish_upload(store_id)
        if store_id in self.granted:
            return
        values = {
            self.source.choice(list(state.offer_numbers)): (self.source.randrange(1_000), self.source.randrange(9))
        }
        options = {"is_keyed": self.source.random() < 0.5, "evidence_s": self.reference.time_s}
        if self.source.random() < self.masked_share:
            options["mask"] = create_mask(self.aggregators[self.reference].public_key)
        sealed = seal_increment(store_id, len(self.acknowledged[store_id]) + 1, values, **options)
        fields = {
            "period_index": state.get_period_index(state.accounts[store_id]),
            "has_keyless": not options["is_keyed"],
        }
        replies = [coordinator.reserve(sealed, **fields) for coordinator in self.aggregators]
        assert type(replies[0]) is type(replies[1])
        if isinstance(replies[0], messages.Grant):
            self.granted[store_id] = (sealed, fields | {"granted_epoch": self.restored.state.version.epoch})
            for coordinator in self.aggregators if self.source.random() < 0.7 else ():
                coordinator.upload(sealed)

    def finish_upload(self, store_id=None):
        store_id = store_id or self.source.choice(list(self.reference.state.accounts))
        self.resend_increments(store_id)
        if store_id in self.granted:
            sealed, fields = self.granted[store_id]
            for coordinator in self.aggregators:
                coordinator.exchange(sealed, **fields)
            self.advance_time()
            if isinstance(self.restored.upload(sealed), messages.UploadReply):
                resent = messages.ResentIncrement(sealed.sealed_bytes, fields["period_index"], fields["granted_epoch"])
                self.acknowledged[store_id].append(resent)
                del self.granted[store_id]

    def restore_backup(self):
        return self.start_epoch(self.source.choice(self.backups))

    def restore_without_status(self):
        """No command copies the new epoch's settings into the operator's records."""
        self.start_epoch(self.source.choice(self.backups), is_recorded=False)

    def force_start(self):
        self.start_epoch(self.lagging_log)

    def start_epoch(self, snapshot, is_recorded=True):
        """The newest copy of the settings survives only if the operator's records lack a change.

        It is on this host, or another replica reports it. Clocks can be wrong until after the first resends.
        """
        source, state = self.source, decode_state(snapshot)
        newest, lagging = capture_settings(self.restored.state), capture_settings(decode_state(self.lagging_log))
        records = ChangeRecords(shutil.copy(self.records.path, self.records.path.with_name("copy")))
        copies = records.list_settings("chain") + [lagging] * source.randrange(2)
        copies += [newest] * (self.has_unrecorded_change and source.random() < 0.5)
        source.shuffle(copies)
        unix_time_s = self.restored.time_s + source.choice([-900_000, 0, 900_000])
        sources = RestoreSources(settings=copies, records=records.list_changes(), known_epoch=self.unrecorded_epoch)
        report = restore_state(state, sources, unix_time_s)
        self.restored.machine = CoordinatorMachine(decode_state(encode_state(state)))
        reports = [newest] * self.has_unrecorded_change + [lagging] * source.randrange(2)
        for index, settings in enumerate(source.sample(reports, len(reports))):
            report_copy(self.restored, settings, f"replica-{index + 2}")
        if source.random() < 0.5 and (increments := self.acknowledged["a"][:32]):
            self.restored.call(messages.RESEND_PATH, messages.ResendRequest("a", tuple(increments), KnownSections()))
        self.restored.advance_time(0)
        assert self.restored.state.version.epoch > newest.version.epoch
        self.delayed_commands, self.started_commands = self.delayed_commands + self.started_commands, []
        self.unrecorded_epoch = self.restored.state.version.epoch
        if is_recorded:
            self.record_settings()
        return report


def run_history(directory, seed):
    history = History(directory, seed)
    steps = [history.start_command, history.finish_command, history.start_upload] * 5 + [history.finish_upload] * 2
    steps += [history.call_api, history.interrupt_command, history.use_new_token, history.record_settings]
    steps += [history.create_backup, history.stall_replica, history.restore_backup, history.force_start]
    steps += [history.restore_without_status, history.deliver_delayed_command, history.set_clock_error]
    steps += [history.run_batch_step]
    steps = steps * 3 + [history.replace_catalogue, history.confirm_new_stores, history.replace_aggregator]
    steps += [history.set_default_budget, history.correct_time, history.resume_grants]
    for step in [*history.source.choices(steps, k=180), history.restore_backup]:
        step()
        restored, reference = describe_state(history.restored.state), describe_state(history.reference.state)
        for name in (
            "stores",
            "catalogue",
            "default_budget",
            "holdout_offer_ids",
            "holdout_design",
            "uses_existing_system",
            "admin_token_hash",
            "users",
            "gateways",
            "audit_trail",
            "aggregator_key",
        ):
            assert restored[name] == reference[name], (name, step.__name__)
    for store_id in history.reference.state.accounts:
        history.submit_change(store_id, changes.SetStoreToken(store_id, hash_token(store_id)))
        history.finish_upload(store_id)
    assert history.reference.state.merged_count > 0
    assert not history.granted
    assert describe_state(history.restored.state) == describe_state(history.reference.state)
    return history


@pytest.mark.parametrize("seed", [*range(10), *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(10, 100))])
def test_restores_change_no_total_evidence_ledger_offer_or_token(tmp_path, seed):
    run_history(tmp_path, seed)


def test_histories_apply_every_type_of_change(tmp_path_factory):
    histories = [run_history(tmp_path_factory.mktemp("history"), seed) for seed in range(10)]
    assert set().union(*(history.applied_types for history in histories)) == set(get_args(changes.Change))


@pytest.mark.parametrize("seed", range(30))
def test_copy_that_arrives_after_new_changes_of_other_ids_loses_nothing(tmp_path, seed):
    history = History(tmp_path, seed)
    restored, source = history.restored, history.source
    history.submit_change("store", changes.UpsertStores((changes.Enrolment("x", "city", hash_token("x"), 1_000),)))
    history.submit_change("offers", changes.UpsertOffers((Offer("x"), Offer("y"))))
    backup, copies = restored.create_backup(), []
    for _ in range(2):
        for _ in range(source.randrange(1, 15)):
            history.call_api()
        copies.append(capture_settings(restored.state))
    restored.restore_backup(backup)
    new_changes = [
        changes.SetStoreToken("x", None),
        changes.UpdateOffers(("x",), is_paused=True),
        changes.RetireOffers(("y",)),
        changes.SetCampaign(START_S, START_S + 1),
        changes.SetHoldout(("x",)),
        changes.SetAdminToken(hash_token("new")),
    ]
    for index, change in enumerate(source.sample(new_changes, source.randint(1, 3))):
        history.submit_change(f"new-{index}", change)
    outdated = capture_settings(restored.state)
    for settings in source.sample(copies, 2):
        restored.apply(ReportSettings("replica-3", 3, settings))
    assert describe_state(restored.state) == describe_state(history.reference.state)

    state, copies = decode_state(backup), [outdated, *copies, capture_settings(restored.state)]
    restore_state(state, RestoreSources(settings=source.sample(copies, 4)), restored.time_s)
    assert describe_state(state) == describe_state(history.reference.state)


def test_recorded_change_is_repeated_for_the_offers_that_are_known(tmp_path):
    history = History(tmp_path, 0)
    history.submit_change("unrecorded", changes.UpsertOffers((Offer("soap"),)))
    history.start_command(changes.UpdateOffers(("tea", "soap"), is_paused=True))
    history.finish_command()
    history.start_command(changes.RetireOffers(("coffee",)))
    report = history.restore_backup()
    assert [offer.is_paused for offer in history.restored.state.catalogue.offers] == [True, False, False]
    assert (report.missing_change_count, len(report.skipped)) == (1, 1)


def test_replayed_rows_of_a_lost_store_belong_to_no_other(tmp_path):
    history = History(tmp_path, 0)
    enrolments = [changes.Enrolment(store_id, "city", hash_token(store_id), 1_000) for store_id in "de"]
    history.submit_change("lost", changes.UpsertStores(enrolments[:1]))
    history.restored.exchange(sealed := seal_increment("d", 1, mask=MASK))
    history.advance_time()
    history.restore_backup()
    history.submit_change("other", changes.UpsertStores(enrolments[1:]))
    history.advance_time()
    assert describe_state(history.restored.state)["evidence"] == []
    history.restored.machine = CoordinatorMachine(decode_state(history.restored.create_backup()))
    history.submit_change("repeated", changes.UpsertStores(enrolments[:1]))
    for _ in range(2):
        history.restored.resend(sealed)
    rows = view_rows(history.restored.state.evidence)[["store_index", "offer_number", "noised_count"]]
    assert rows.tolist() == [(history.restored.state.accounts["d"].index, 0, 10)]


@pytest.mark.parametrize("source", ["copy", "records", "new changes"])
@pytest.mark.parametrize("segments", [["port"], ["port", "rural"], ["port", "city"]])
def test_view_of_a_moved_store_includes_its_masked_increments_after_a_restore(tmp_path, source, segments):
    history = History(tmp_path, 0)
    increments = [seal_increment("a", index + 1, mask=MASK) for index in range(len(segments))]
    for increment, segment in zip(increments, segments, strict=True):
        history.restored.exchange(increment)
        history.advance_time()
        if source == "new changes":
            history.restore_backup()
        history.start_command(changes.UpsertStores((changes.Enrolment("a", segment, None, None),)))
        history.finish_command()
    if source == "copy":
        history.record_settings()
    history.restore_backup()
    history.advance_time()
    assert history.restored.resend(*increments).view.checksum.row_count == len(segments)


@pytest.mark.parametrize("has_copy", [False, True])
def test_second_restore_gives_no_rows_to_the_store_that_took_a_lost_index(tmp_path, has_copy):
    history = History(tmp_path, 0)
    lost, other = (changes.UpsertStores((changes.Enrolment(each, "city", hash_token(each), 1_000),)) for each in "de")
    history.submit_change("lost", lost)
    history.restored.exchange(seal_increment("d", 1, mask=MASK))
    history.advance_time()
    history.restore_backup()
    history.start_command(other)
    history.finish_command()
    if has_copy:
        history.record_settings()
    history.restore_backup()
    history.advance_time()
    assert describe_state(history.restored.state)["evidence"] == []


def test_late_copy_gives_no_rows_to_the_store_that_took_a_lost_index(tmp_path):
    history = History(tmp_path, 0)
    lost, other = (changes.UpsertStores((changes.Enrolment(each, "city", hash_token(each), 1_000),)) for each in "de")
    history.submit_change("lost", lost)
    history.start_command(other)
    history.finish_command()
    history.restored.exchange(sealed := seal_increment("d", 1, mask=MASK))
    history.advance_time()
    settings = capture_settings(history.restored.state)
    history.restore_backup()
    history.restored.apply(ReportSettings("replica-3", 3, settings))
    history.advance_time()
    history.restored.resend(sealed)
    assert [row[0] for row in describe_state(history.restored.state)["evidence"]] == ["d"]


@pytest.mark.parametrize("seed", range(30))
@pytest.mark.parametrize("has_complete_copy", [False, True])
def test_late_copies_fill_the_gaps_between_repeated_changes(tmp_path, seed, has_complete_copy):
    """Only the copies have the changes from the API. Without a complete one, only the records have the last."""
    history = History(tmp_path, seed)
    source, copies = history.source, []
    for index, is_recorded in enumerate([False, *(source.random() < 0.5 for _ in range(12)), True]):
        change = source.choice(
            [
                changes.SetStoreToken(source.choice("abc"), source.choice([None, source.randbytes(32)])),
                changes.SetExcluded(source.choice("abc"), source.random() < 0.5),
                changes.UpdateOffers((source.choice(OFFER_IDS[:2]),), is_paused=source.random() < 0.5),
                changes.SetAdminToken(source.randbytes(32)),
            ]
        )
        if is_recorded:
            history.start_command(change)
            history.finish_command()
        else:
            history.submit_change(str(index), change)
            copies.append(capture_settings(history.restored.state))
    copies += [capture_settings(history.restored.state)] * has_complete_copy
    for _ in range(source.randint(1, 3)):
        history.restore_backup()
        history.create_backup()
    for index, settings in enumerate(source.sample(copies, len(copies))):
        previous, change_count = describe_state(history.restored.state), history.restored.state.change_count
        report_copy(history.restored, settings, f"replica-{index}")
        # The estimator, the held downloads and the operator's copy are refreshed only by a new `change_count`.
        assert describe_state(history.restored.state) == previous or history.restored.state.change_count != change_count
    assert describe_state(history.restored.state) == describe_state(history.reference.state)


@pytest.mark.parametrize("offer_ids", [("soap",), ("tea", "soap")])
@pytest.mark.parametrize("is_retired", [False, True])
def test_recorded_recall_applies_to_an_offer_from_a_late_copy(tmp_path, offer_ids, is_retired):
    history = History(tmp_path, 0)
    history.submit_change("unrecorded", changes.UpsertOffers((Offer("soap", value=3),)))
    settings = capture_settings(history.restored.state)
    history.start_command(changes.RetireOffers(offer_ids) if is_retired else changes.UpdateOffers(offer_ids, True))
    history.finish_command()
    history.restore_backup()
    history.restored.apply(ReportSettings("replica-3", 3, settings))
    assert describe_state(history.restored.state) == describe_state(history.reference.state)


@pytest.mark.parametrize("counts_filled_gap", [False, True])
def test_filled_gap_is_a_change_only_if_its_logged_command_says_so(tmp_path, counts_filled_gap):
    history = History(tmp_path, 0)
    history.submit_change("unrecorded", changes.SetExcluded("a", True))
    history.start_command(changes.SetExcluded("b", True))
    history.finish_command()
    settings = capture_settings(history.restored.state)
    history.restore_backup()
    history.restored.apply(ReportSettings("replica-3", 3, settings, counts_filled_gap))
    assert history.restored.state.change_count == settings.last_change.number + counts_filled_gap
