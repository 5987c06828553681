"""Blocks against single commands and requests, which are the reference."""

import asyncio
import os
import random
from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.coordinator.caps.planning import plan_grants
from fedbandit.coordinator.caps.records import ClaimGeneration, ClaimQuotas
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.serving import block_server, store_api
from fedbandit.coordinator.serving.block_link import build_block, encode_replies, fits_block, retain_parts
from fedbandit.coordinator.serving.block_messages import ReplyBlock, RequestBlock
from fedbandit.coordinator.serving.block_server import BlockRound
from fedbandit.coordinator.serving.held_downloads import issue_ticket
from fedbandit.coordinator.serving.part_cache import PartCache
from fedbandit.coordinator.serving.witnesses import build_witness, find_rollback
from fedbandit.coordinator.state import evidence
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.commands import (
    ApplyChange,
    ContactUpdate,
    EstimationBasis,
    Merge,
    MergeBlock,
    PublishEstimates,
    ReportMirroredChange,
    Reserve,
    ReserveBlock,
    SegmentEstimates,
    Tick,
)
from fedbandit.coordinator.state.contacts import ContactRecorder
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.coordinator.state.upload_blocks import MERGE_RECORD, RESERVE_RECORD, pack_merge, pack_reserve
from fedbandit.protocol import messages
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.increment import Increment, compute_digest, pack_values
from fedbandit.protocol.own_budget import OwnBudget
from fedbandit.protocol.quotas import QuotaCursor, ReportedHolder
from fedbandit.protocol.store_profile import StoreProfile, compute_profile_tag
from fedbandit.protocol.view import KnownSections, PatchPart, ViewVersion
from fedbandit.server.http import hash_token
from tests.coordinator.harness import ADMIN_HASH, CATALOGUE, InMemoryCoordinator, seal_increment

WITNESS_KEY = b"key"
STORE_IDS = ["a", "b", "c", "d", "e", "f"]
OFFER_IDS = [offer.offer_id for offer in CATALOGUE.offers]
RENEWAL_MS = 3_000_000
INDEX_BYTES = 4


def transmit(message, message_type):
    return decode_message(encode_message(message), message_type)


class Replicas:
    """`coordinator` applies blocks, and `reference` the commands of the records that had an effect."""

    def __init__(self, renewal_ms=None, upload_interval_s=0, budget=10**6):
        self.coordinator = InMemoryCoordinator(renewal_ms, upload_interval_s, budget)
        enrolments = [changes.Enrolment(name, "rural", hash_token(name), budget, renewal_ms) for name in "def"]
        self.coordinator.apply_change(changes.UpsertStores(tuple(enrolments)))
        self.reference = CoordinatorMachine(decode_state(self.coordinator.create_backup()))
        self.contacts, self.expected_contacts = ContactRecorder(), ContactRecorder()
        self.models, self.part_cache, self.counts = {}, PartCache(), Counter()

    @property
    def state(self):
        return self.coordinator.state

    def apply(self, *commands):
        self.coordinator.apply(*commands)
        self.reference.apply_commands(self.state.version.position, commands)

    def apply_change(self, change):
        self.apply(ApplyChange(os.urandom(8).hex(), ADMIN_HASH, change, keeps_period_start=True))

    def advance_time(self, duration_s):
        self.coordinator.time_s += duration_s
        tick = self.coordinator.create_tick("replica", 1, self.coordinator.time_s)
        self.coordinator.apply(replace(tick, contacts=self.contacts.take_block()))
        tick = replace(tick, contacts=self.expected_contacts.take_block())
        self.reference.apply_commands(self.state.version.position, [tick])

    def grant_quotas(self):
        while commands := list(filter(None, plan_grants(self.reference.state))):
            self.apply(*commands)
        self.apply(ReportMirroredChange("replica", self.state.change_position, self.state.quotas.round_count))

    def restore_backup(self):
        self.assert_equal_states()
        self.coordinator.restore_backup(self.coordinator.create_backup())
        self.reference = CoordinatorMachine(decode_state(self.coordinator.create_backup()))

    def assert_equal_states(self):
        assert dict(self.state.accounts.copy().items()) == dict(self.reference.state.accounts)
        assert encode_state(self.state) == encode_state(self.reference.state)

    def run_round(self, request_lists, interleave=lambda: None):
        """`interleave` runs between the proposal and its application. Return the declined requests."""
        parts = self.part_cache.select_parts(x.known for each in request_lists for x in each if x.known)
        blocks = [transmit(build_block(requests, self.models, parts), RequestBlock) for requests in request_lists]
        block_round = BlockRound(self.state, blocks)
        commands = list(block_round.build_commands(self.state))
        requests = [request for each in request_lists for request in each]
        claims = [each for each in commands if isinstance(each, ClaimQuotas)]
        commands = commands[len(claims) :]
        singles = [store_api.add_generation(self.reference.state, each) for each in requests]
        assert all(claim in [each.command for each in singles if self._is_write(each)] for claim in claims)
        proposals = [self._list_proposals(command, requests) for command in commands]
        interleave()
        self.apply(*claims)
        self.counts.update(map(type, claims))
        for command, proposed in zip(commands, proposals, strict=True):
            before = self.state.accounts.copy()
            self.coordinator.apply(command)
            after = self.state.accounts.copy()  # A read of the original would convert its rows.
            applied = [each for each in proposed if before[each.store_id] != after[each.store_id]]
            self.reference.apply_commands(self.state.version.position, applied)
            self.counts[type(command)] += len(applied)
        if block_round.epoch != self.state.version.epoch:
            return []
        declined, known_models = [], self.models
        replies = block_round.build_replies(self.state, WITNESS_KEY, self.contacts)
        for requests, (sent, answered_count) in zip(request_lists, replies, strict=True):
            reply = transmit(sent, ReplyBlock)
            assert all(known_models.get(name) != model for name, model in reply.new_models.items())
            self.models = self.models | reply.new_models
            responses = list(encode_replies(requests, reply, known_models | reply.new_models, parts))
            retain_parts(requests, reply, self.part_cache)
            self.counts.update(grant=len(reply.grant_indexes), profile=len(reply.profiles))
            self.counts["cached part"] += sum(bool(x.part_key and not x.view.patch_part) for x in reply.views.values())
            assert answered_count == sum(each is not None and each.status == 200 for each in responses)
            for request, response in zip(requests, responses, strict=True):
                if response is None:
                    declined.append(request)
                else:
                    assert response == self._answer_request(request)
                    self.counts[type(request.command), response.status] += 1
        return declined

    def _list_proposals(self, block, requests):
        """Each record must be that of a request which the service would have logged by itself."""
        record_format, pack, command_type = {
            ReserveBlock: (RESERVE_RECORD, pack_reserve, Reserve),
            MergeBlock: (MERGE_RECORD, pack_merge, Merge),
        }[type(block)]
        state, commands = self.reference.state, {}
        for request in requests:
            if type(request.command) is command_type and self._is_write(request):
                index = state.accounts[request.store_id].index.to_bytes(INDEX_BYTES, "little")
                commands[index + pack(request.command)[INDEX_BYTES:]] = request.command
        return [commands[record.tobytes()] for record in record_format.view_records(block.records)]

    def _is_write(self, request):
        is_write = type(store_api.check_request(self.reference.state, request)) is Account
        return is_write and not self._find_rollback(request)

    def _find_rollback(self, request):
        known, state = request.known or KnownSections(), self.reference.state
        witnesses = (request.store_id, known.witness), ("", known.notice_witness)
        return any(witness and find_rollback(state, name, witness, WITNESS_KEY) for name, witness in witnesses)

    def _answer_request(self, request):
        state = self.reference.state
        account, request = state.accounts[request.store_id], store_api.add_generation(state, request)
        assert type(store_api.check_request(state, request)) is not Account
        assert not self._find_rollback(request)
        assert account.previous_token_hash is None  # The service must log the first use of a new token.
        if update := store_api.build_contact_update(state, account, request, is_served=True):
            self.expected_contacts.add_contact(state, account.index, update)
        return issue_ticket(state, request) or store_api.answer_request(state, request, WITNESS_KEY)


class RandomHistory:
    def __init__(self, seed):
        self.source = source = random.Random(seed)
        budget = source.choice([1_000, 10**6, 2**53])
        self.replicas = Replicas(source.choice([None, RENEWAL_MS]), source.choice([0, 0, 600]), budget)
        self.max_cost = budget // source.choice([1, 3, 1_000, 1_000])
        self.tokens = {store_id: [store_id] for store_id in [*STORE_IDS, "unknown"]}
        self.tokens["unknown"] = self.tokens["a"]
        self.increments = {store_id: [] for store_id in self.tokens}
        self.known_tags = [b""]
        self.holders = {store_id: ReportedHolder(source.randbytes(8)) for store_id in self.tokens}

    def draw(self, common, *rare):
        return common if self.source.random() < 0.93 else self.source.choice(rare)

    def run(self, round_count):
        for _ in range(round_count):
            request_lists = [
                [self.create_request() for _ in range(self.source.randint(1, 6))]
                for _ in range(self.source.randint(1, 3))
            ]
            declined = self.replicas.run_round(request_lists, self.draw(lambda: None, self.change_state))
            self.replicas.apply(*[each.command for each in declined if each.command])
            if self.source.random() < 0.3:
                self.replicas.advance_time(self.source.choice([0, 600, 600, 4_000]))
            if self.source.random() < 0.2:
                self.change_state()
            if self.source.random() < 0.1:
                self.add_capped_offer()
        self.replicas.advance_time(1)
        self.replicas.assert_equal_states()

    def add_capped_offer(self):
        source = self.source
        limit = source.choice([{}, {"segments": ("rural",)}, {"store_ids": (source.choice(STORE_IDS),)}])
        caps = source.choice([{"print_cap": 9_000}, {"redemption_cap": 3}, {"print_cap": 700, "redemption_cap": 9}])
        self.replicas.apply_change(changes.UpsertOffers((Offer(f"capped-{source.random()}", **limit, **caps),)))
        self.replicas.grant_quotas()

    def draw_holder(self, store_id):
        source, holder = self.source, self.holders[store_id]
        self.holders[store_id] = holder = self.draw(
            replace(holder, generation=holder.generation + (source.random() < 0.2)),
            ReportedHolder(source.randbytes(8)),
            replace(holder, rate_class=source.randrange(20)),
        )
        return self.draw(holder, replace(holder, generation=1), replace(holder, holder_id=bytes(8)))

    def change_state(self):
        source, replicas, store_id = self.source, self.replicas, self.source.choice(STORE_IDS)
        state, token = replicas.reference.state, f"token-{source.random()}"
        models = tuple(SegmentEstimates(name, encode_message([6, source.randbytes(3_000)])) for name in state.segments)
        match source.randrange(12):
            case 0:
                self.tokens[store_id].append(token)
                replicas.apply_change(changes.SetStoreToken(store_id, self.draw(hash_token(token), None)))
            case 1:
                self.tokens[store_id].append(token)
                replicas.apply_change(changes.RotateStoreTokens({store_id: hash_token(token)}))
            case 2:
                replicas.apply_change(changes.RevokePreviousTokens())
            case 3:
                limits = source.choice([None, 500]), source.choice([None, 0, 10**6]), source.choice([None, 3, 2_000])
                replicas.apply_change(changes.SetBudgets((store_id,), *limits))
            case 4:
                enrolment = changes.Enrolment(store_id, source.choice(["city", "rural", "new"]), None, None)
                profiles = source.choice([{}, {store_id: StoreProfile(tags=(token,))}])
                replicas.apply_change(changes.UpsertStores((enrolment,), profiles))
            case 5:
                replicas.apply_change(changes.SetHoldout((store_id,), ("tea",)))
            case 6:
                replicas.apply_change(changes.UpsertOffers((Offer(token),)))
            case 7:
                replicas.apply(PublishEstimates(state.estimates_revision, EstimationBasis(), models))
            case 8 if source.random() < 0.3:
                replicas.restore_backup()
            case 9:
                replicas.state.accounts.convert_range(0, replicas.state.segments)
            case _:
                replicas.apply(*filter(None, [self.create_request().command for _ in range(6)]))

    def create_request(self):
        source, state = self.source, self.replicas.reference.state
        store_id = self.draw(source.choice(STORE_IDS), "unknown", *STORE_IDS)
        account, increments = state.accounts.get(store_id, state.accounts["a"]), self.increments[store_id]
        token_hash = hash_token(self.draw(self.tokens[store_id][-1], "wrong", *self.tokens[store_id]))
        token_hash = self.draw(token_hash, token_hash, token_hash[:-1] + b"!")
        if source.random() < 0.25:
            return self.create_download(store_id, account, token_hash)
        digests = {compute_digest(encode_message(each)): each for each in increments}
        is_open = account.grants and account.grants[-1].merged_version is None and account.grants[-1].digest in digests
        is_open = is_open and self.draw(True, False)  # The store abandons its grant.
        if is_open or (increments and source.random() < 0.1):
            increment = self.draw(digests[account.grants[-1].digest] if is_open else increments[-1], *increments)
        else:
            increments.append(increment := self.create_increment(store_id, account))
        if self.draw(is_open, not is_open):
            request = messages.UploadRequest(store_id, encode_message(increment), self.create_known(account))
            return store_api.parse_upload_request(token_hash, encode_message(request))
        period_index, has_keyless = state.get_period_index(account), increment.keyless_count > 0
        request = messages.ReserveRequest(
            store_id,
            increment.sequence,
            compute_digest(encode_message(increment)),
            self.draw(increment.cost, increment.cost, increment.cost - 1),
            self.draw(period_index, 0, period_index + 1, max(0, period_index - 1)),
            has_keyless=self.draw(has_keyless, has_keyless, not has_keyless),
        )
        return store_api.parse_reserve_request(token_hash, encode_message(request))

    def create_increment(self, store_id, account):
        source, now_s = self.source, self.replicas.coordinator.time_s
        offer_ids = source.sample(self.draw(OFFER_IDS, OFFER_IDS, [*OFFER_IDS, "unlisted"]), source.randint(1, 3))
        counts = tuple(source.choice([0, 12, 2**24]) for _ in offer_ids)
        return Increment(
            3,
            store_id,
            account.granted_sequence + self.draw(1, 1, 1, 2, 40),
            source.randbytes(16),
            *(source.randint(1, max(1, self.max_cost // 2)) for _ in range(2)),
            *(source.choice([0, now_s - 0.001, now_s + 600, now_s - 600]) for _ in range(2)),
            source.randrange(2**53),
            tuple(offer_ids),
            counts,
            pack_values((source.randrange(2**32), source.randrange(2**32)) for _ in offer_ids),
            keyless_count=source.choice([0, sum(counts) // 3, sum(counts), sum(counts)]),
            wait_s=source.uniform(0, 1e5),
            slot_id=source.randrange(2**53),
        )

    def create_known(self, account):
        source, state = self.source, self.replicas.reference.state
        self.known_tags.append(state.get_store_catalogue(account).tag)

        def create_witness(account):
            epoch, position = state.version
            version = ViewVersion(
                self.draw(epoch, epoch - 1, epoch + 1), self.draw(source.randint(0, position), position + 50)
            )
            later = replace(state, version=version, change_count=state.change_count + self.draw(0, 0, 1))
            account = account and replace(account, merged_count=account.merged_count + self.draw(0, 2))
            return source.choice([None, build_witness(later, account, WITNESS_KEY)])

        round_count = source.randint(0, state.quotas.released_count)
        return KnownSections(
            self.draw(self.known_tags[-1], *self.known_tags),
            source.choice([b"", state.segments[account.segment].estimates.tag]),
            catalogue_format=source.choice([1, 99, 99]),
            model_format=self.draw(6, 5),
            served_epoch=state.version.epoch,
            time_correction_number=self.draw(0, 1, None),
            witness=create_witness(account),
            notice_witness=create_witness(None),
            quota_cursor=source.choice([None, QuotaCursor(0, 0), *[QuotaCursor(state.version.epoch, round_count)] * 2]),
            urls_tag=source.choice([None, b"", b"other"]),
            profile_tag=self.draw(compute_profile_tag(account.profile), None, b"", b"\0", b"other"),
        )

    def create_download(self, store_id, account, token_hash):
        source = self.source
        hold = source.choice([None, *[messages.Hold(source.choice([0, 5, 60]), source.choice([0, 5, 90]))] * 3])
        reports = source.choice([None, "0.3.0"]), hold, source.random() < 0.5, source.choice([None, OwnBudget(5, None)])
        known = self.create_known(account)
        if known.quota_cursor is not None and source.random() < 0.7:
            known = replace(known, quota_holder=self.draw_holder(store_id))
        body = encode_message(messages.ViewRequest(store_id, known, *reports))
        request = store_api.parse_view_request(token_hash, body)
        return replace(request, held_s=source.choice([0.0, 5.0, 10.0]), has_waited=source.random() < 0.2)


def run_history(seed, round_count):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(evidence, "MAX_EVIDENCE_ROW_COUNT", 20)
        history = RandomHistory(seed)
        history.run(round_count)
    return history.replicas


@given(st.integers(0, 2**32))
@settings(max_examples=60, deadline=None)
def test_blocks_give_the_state_and_replies_of_single_requests(seed):
    run_history(seed, 40)


def test_random_histories_reach_every_kind_of_record_and_reply():
    histories = [run_history(seed, 40) for seed in range(20)]
    counts = sum((replicas.counts for replicas in histories), Counter())
    kinds = ReserveBlock, MergeBlock, (Reserve, 200), (Merge, 200), (type(None), 200), (type(None), 103)
    kinds += ClaimGeneration, (ClaimQuotas, 200), "grant", "profile"
    assert min(counts[kind] for kind in kinds) > 20, counts
    assert min(counts[kind] for kind in kinds[:6]) > 40, counts
    assert any(replicas.state.eviction_count for replicas in histories)


def create_exchanges(sequence, period_index=0, values=None):
    """Return the reservations and the uploads of all stores."""
    reservations, uploads = [], []
    for store_id in STORE_IDS:
        sealed = seal_increment(store_id, sequence, values, is_keyed=sequence % 2)
        digest, token_hash = compute_digest(sealed.sealed_bytes), hash_token(store_id)
        request = messages.ReserveRequest(store_id, sequence, digest, sealed.cost, period_index, 0, not sequence % 2)
        reservations.append(store_api.parse_reserve_request(token_hash, encode_message(request)))
        request = messages.UploadRequest(store_id, sealed.sealed_bytes, KnownSections())
        uploads.append(store_api.parse_upload_request(token_hash, encode_message(request)))
    return reservations, uploads


def test_regular_exchanges_and_their_duplicates_are_never_declined():
    replicas = Replicas(RENEWAL_MS, 600)
    for sequence in range(1, 13):
        for requests in create_exchanges(sequence, replicas.state.get_period_index(replicas.state.accounts["a"])):
            assert all(map(fits_block, requests))
            assert replicas.run_round([requests, requests[:2]]) == replicas.run_round([requests]) == []
        replicas.advance_time(600)
    assert replicas.counts[MergeBlock] == replicas.state.merged_count == 12 * len(STORE_IDS)
    assert replicas.state.accounts["a"].period_index == 2
    replicas.assert_equal_states()


def create_claim(store_id, known, holder_id=bytes(8), generation=1):
    known = replace(known, quota_holder=ReportedHolder(holder_id, 5 + ord(store_id) % 4, True, generation))
    return store_api.parse_view_request(hash_token(store_id), encode_message(messages.ViewRequest(store_id, known)))


@pytest.mark.parametrize("cluster_version", [5, 6])
def test_claims_and_first_profiles_are_never_declined(cluster_version):
    replicas = Replicas()
    replicas.state.cluster_version = replicas.reference.state.cluster_version = cluster_version
    enrolment = changes.Enrolment("d", "rural", None, None)
    replicas.apply_change(changes.UpsertStores((enrolment,), {"d": StoreProfile(tags=("north",))}))
    replicas.advance_time(1)
    for number in range(3):
        known = KnownSections(
            profile_tag=b"", quota_cursor=QuotaCursor(replicas.state.version.epoch, max(0, number - 1))
        )
        claims = [create_claim(store_id, known, generation=number + 1) for store_id in STORE_IDS]
        assert all(map(fits_block, claims))
        assert replicas.run_round([claims[:1], claims[1:]]) == []
        offers = Offer(f"all-{number}", print_cap=600), Offer(f"north-{number}", print_cap=50, tags=("north",))
        replicas.apply_change(changes.UpsertOffers(offers))
        replicas.grant_quotas()
    assert (replicas.counts["grant"], replicas.counts["profile"]) == (2 * len(STORE_IDS), 3)
    assert (replicas.counts[ClaimQuotas], replicas.counts[ClaimGeneration]) == (
        (6, 0) if cluster_version < 6 else (0, 18)
    )
    replicas.assert_equal_states()


def test_claim_of_an_outdated_copy_or_of_a_displaced_holder_is_declined():
    replicas, known = Replicas(), KnownSections(quota_cursor=QuotaCursor())
    assert replicas.run_round([[create_claim("a", known, generation=5)]]) == []
    outdated, displaced = create_claim("a", known, generation=4), create_claim("b", known)
    assert replicas.run_round([[outdated, displaced, create_claim("b", known, b"12345678")]]) == [outdated, displaced]


def test_worker_gets_each_part_of_a_patch_once_and_never_serves_an_outdated_one():
    replicas, source = Replicas(), random.Random(0)
    known = KnownSections(replicas.state.get_store_catalogue(replicas.state.accounts["a"]).tag, catalogue_format=3)
    bodies = {each: encode_message(messages.ViewRequest(each, known)) for each in "de"}
    requests = [store_api.parse_view_request(hash_token(each), body) for each, body in bodies.items()]
    for number in range(2):
        replicas.apply_change(changes.UpsertOffers((Offer(f"new-{number}", payload=source.randbytes(400).hex()),)))
        for repeat_count in range(3):
            assert replicas.run_round([requests]) == []
            assert replicas.counts["cached part"] == 2 * number + repeat_count


def test_part_cache_evicts_its_oldest_parts():
    cache, knowns = PartCache(3_000), [KnownSections(bytes([index])) for index in range(3)]
    parts = [PatchPart(bytes([index]), 1_000, 0, bytes(1_000)) for index in range(3)]
    for index in (0, 0, 0, 1, 2):
        cache.add_part(knowns[index], parts[index])
    assert list(cache.select_parts(knowns).values()) == parts[1:]


def test_restored_stores_return_to_blocks_once_their_digests_are_recorded():
    replicas, declined_counts = Replicas(), []
    replicas.restore_backup()
    for sequence in range(1, 36):
        reservations, uploads = create_exchanges(sequence)
        declined = replicas.run_round([reservations])
        replicas.apply(*[each.command for each in declined])
        declined_counts.append(len(declined))
        assert replicas.run_round([uploads]) == []
    assert declined_counts == [len(STORE_IDS)] * 32 + [0] * 3
    replicas.assert_equal_states()


def test_moved_store_does_not_share_the_view_of_its_new_segment():
    replicas = Replicas()
    for sequence in (1, 2):
        for requests in create_exchanges(sequence):
            assert replicas.run_round([requests]) == []
        replicas.apply_change(changes.UpsertStores((changes.Enrolment("a", "rural", None, None),)))
    assert replicas.state.accounts["a"].past_segments == ("city",)


def test_block_that_is_applied_twice_or_names_a_store_twice_counts_once():
    replicas = Replicas()
    for requests in create_exchanges(1):
        (block,) = BlockRound(replicas.state, [build_block(requests, {})]).build_commands(replicas.state)
        doubled = {name: getattr(block, name) * 2 for name in ("records", "offers") if hasattr(block, name)}
        replicas.coordinator.apply(replace(block, **doubled), block)
        replicas.reference.apply_commands(replicas.state.version.position, [each.command for each in requests])
    replicas.assert_equal_states()


@pytest.mark.parametrize(("step", "changed_field"), [(0, "epoch"), (1, "epoch"), (1, "freed_offer_count")])
def test_block_has_no_effect_once_its_indexes_can_have_changed(step, changed_field):
    replicas, steps = Replicas(), create_exchanges(1)
    for requests in steps[:step]:
        replicas.run_round([requests])
    (block,) = BlockRound(replicas.state, [build_block(steps[step], {})]).build_commands(replicas.state)
    accounts = dict(replicas.state.accounts)
    replicas.coordinator.apply(replace(block, **{changed_field: getattr(block, changed_field) + 1}))
    assert replicas.state.accounts == accounts
    replicas.coordinator.apply(block)
    assert all(replicas.state.accounts[store_id] != accounts[store_id] for store_id in STORE_IDS)


def test_snapshot_keeps_the_accounts_of_its_capture():
    replicas, (reservations, uploads) = Replicas(), create_exchanges(1)
    replicas.run_round([reservations])
    parts, expected = replicas.coordinator.machine.capture_state(), list(replicas.reference.capture_state())
    replicas.run_round([uploads])
    assert list(parts) == expected


@pytest.mark.parametrize("seed", range(10))
def test_snapshots_that_are_encoded_late_have_the_state_of_their_capture(seed):
    history, captures = RandomHistory(seed), []
    for _ in range(6):
        history.run(5)
        replicas = history.replicas
        replicas.reference.state.flush_totals()
        captures.append((replicas.coordinator.machine.capture_state(), list(replicas.reference.capture_state())))
    history.run(5)
    for parts, expected in captures:
        assert list(parts) == expected


def test_contact_block_gives_the_contacts_of_the_earlier_fields():
    replicas, own_budget = Replicas(), OwnBudget(5, None)
    for store_id, update in [
        ("a", ContactUpdate(True, b"old", False, "0.3.0", own_budget)),
        ("a", ContactUpdate(False, b"new", True)),
        ("b", ContactUpdate(False, b"new", True)),
        ("c", ContactUpdate(True, b"")),
    ]:
        replicas.contacts.add_contact(replicas.state, replicas.state.accounts[store_id].index, update)
    tick = Tick("replica", 1, replicas.state.time_ms + 1_000, new_catalogue_tags={})
    replicas.coordinator.apply(replace(tick, contacts=replicas.contacts.take_block()))
    tick = replace(
        tick,
        contacted_store_ids=("a", "c"),
        new_catalogue_tags={"a": b"new", "b": b"new", "c": b""},
        new_exhaustion_flags={"a": True, "b": True},
        new_client_versions={"a": "0.3.0"},
        new_own_budgets={"a": own_budget},
    )
    replicas.reference.apply_commands(replicas.state.version.position, [tick])
    assert list(replicas.state.contacts) == ["a", "c"]
    replicas.assert_equal_states()


def test_accounts_are_converted_only_outside_a_burst(monkeypatch):
    async def run_rounds():
        task = asyncio.create_task(block_server.convert_accounts(replicas.coordinator.machine))
        for sequence in range(1, 4):
            for requests in create_exchanges(sequence):
                replicas.run_round([requests])
                await asyncio.sleep(0)
                assert replicas.state.accounts.find_unconverted_index(0) == 0
        async with asyncio.timeout(30):
            while replicas.state.accounts.find_unconverted_index(0) is not None:
                await asyncio.sleep(0)
        task.cancel()

    monkeypatch.setattr(block_server, "CONVERSION_INTERVAL_S", 0)
    monkeypatch.setattr(block_server, "MAX_IDLE_WRITE_COUNT", len(STORE_IDS) - 1)
    replicas = Replicas()
    asyncio.run(run_rounds())
    assert replicas.state.accounts.settings == list(replicas.reference.state.accounts.values())
