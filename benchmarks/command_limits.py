"""Runs every kind of logged command at its documented limit and in awkward orders, and prints the CPU time of each.

python -m benchmarks.command_limits --stores 250000

A replica answers no store while it checks or applies a command. The cohort commands and the estimates have sizes that
the leader chooses, and the storm and estimator benchmarks cover them.
"""

import gc
import itertools
import random
import time
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import click
import msgspec
from msgspec.structs import replace

from fedbandit.admin.change_parts import split_change
from fedbandit.cli.output import print_table
from fedbandit.coordinator.admin.handlers import decode_change_request
from fedbandit.coordinator.admin.schema import ChangeRequest
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.change_api import build_change_reply, check_new_command
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.restoration import RestoreSources, restore_state
from fedbandit.coordinator.restore.settings import Settings
from fedbandit.coordinator.restore.settings_report import plan_report
from fedbandit.coordinator.state.accounts import Budget
from fedbandit.coordinator.state.commands import ApplyChange, Command, Merge, Resend, Reserve, Tick
from fedbandit.coordinator.state.gateways import Gateway
from fedbandit.coordinator.state.genesis import create_state, decode_state, encode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol import limits
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import FedbanditError
from fedbandit.protocol.store_profile import StoreProfile

START_S = 1_000_000
YEAR_S = 365 * 86_400
TOKEN_HASH = bytes(32)


class Measurement(NamedTuple):
    name: str
    check_s: float
    """On the replica that receives the request."""
    apply_s: float
    """On every replica, and at each replay."""
    refusal: str = ""


def list_orders(ids: Sequence[str]) -> dict[str, list[str]]:
    """Orders on which simple sorts are quadratic. `ids` is ascending."""
    middle = len(ids) // 2
    return {
        "ascending": list(ids),
        "descending": list(ids[::-1]),
        "highest first": [*ids[-1:], *ids[:-1]],
        "two imports": [*ids[middle:], *ids[:middle]],
        "up and down": [*ids[::2], *ids[1::2][::-1]],
        "shuffled": random.Random(0).sample(ids, len(ids)),
    }


def measure_cpu_s(function: Callable[[], object]) -> float:
    start_s = time.thread_time()
    function()
    return time.thread_time() - start_s


class Chain:
    def __init__(self, store_count: int, offer_count: int) -> None:
        self.store_ids = [f"store-{index:07}" for index in range(store_count)]
        self.offer_ids = tuple(f"offer-{index:05}" for index in range(offer_count))
        self.segments = tuple(f"segment-{index}" for index in range(min(store_count, limits.MAX_SEGMENT_COUNT)))
        state = create_state(
            time_s=START_S, admin_token_hash=TOKEN_HASH, upload_interval_s=600, catalogue=Catalogue(), enrolments=()
        )
        self.machine = CoordinatorMachine(state)
        self._command_numbers = itertools.count()

    def apply_commands(self, commands: Sequence[Command]) -> float:
        """Return the longest time of one command."""
        batches = [encode_message([command]) for command in commands]
        return max(measure_cpu_s(lambda: self._apply_batch(batch)) for batch in batches)  # noqa: B023

    def measure_change(self, name: str, change: changes.Change) -> Measurement:
        """Send it as the command line does, and return the slowest part's times."""
        parts = [self._measure_part(name, part) for part in split_change(change)]
        return Measurement(name, max(x.check_s for x in parts), max(x.apply_s for x in parts), parts[-1].refusal)

    def measure_report(self, name: str, settings: Settings) -> Measurement:
        check_s, apply_s, start_s = 0.0, 0.0, time.thread_time()
        for command in plan_report(self.machine.state, "replica", 3, settings):
            check_s = max(check_s, time.thread_time() - start_s)
            apply_s = max(apply_s, 0.0 if command is None else self.apply_commands([command]))
            start_s = time.thread_time()
        return Measurement(name, check_s, apply_s)

    def _measure_part(self, name: str, change: changes.Change) -> Measurement:
        state = self.machine.state
        body = msgspec.json.encode(ChangeRequest(str(next(self._command_numbers)), change))
        start_s = time.thread_time()
        try:
            request = decode_change_request(body)
            command = ApplyChange(request.command_id, TOKEN_HASH, request.change, True, state.change_position)
            check_new_command(state, command)
            command = decode_message(encode_message(command), ApplyChange)
        except FedbanditError as error:
            return Measurement(name, time.thread_time() - start_s, 0.0, str(error))
        check_s, apply_s = time.thread_time() - start_s, self.apply_commands([command])
        return Measurement(name, check_s + measure_cpu_s(lambda: build_change_reply(state, command)), apply_s)

    def _apply_batch(self, batch: bytes) -> None:
        self.machine.apply_batch(self.machine.state.version.position + 1, batch)

    def build_tick(self, elapsed_s: int, store_ids: Sequence[str] = ()) -> Tick:
        tags = dict.fromkeys(store_ids, bytes(16))
        return Tick("replica", 1, (START_S + elapsed_s) * 1000, tuple(store_ids), new_catalogue_tags=tags)

    def build_exchange(self, store_id: str, sequence: int, offer_count: int, epoch: int = 0) -> tuple[Reserve, Merge]:
        token_hash = self.machine.state.accounts[store_id].token_hash or b""
        digest, offer_ids, time_ms = sequence.to_bytes(32), self.offer_ids[:offer_count], START_S * 1000
        reserve = Reserve(store_id, token_hash, sequence, digest, 2, 0, epoch, True, True, True)
        counts, values = (1,) * len(offer_ids), bytes(8 * len(offer_ids))
        merge = Merge(store_id, token_hash, sequence, digest, 1, 1, time_ms, time_ms, 1, offer_ids, counts, values)
        return reserve, replace(merge, keyless_count=len(offer_ids), granted_epoch=epoch, fingerprint=0)


def list_store_changes(chain: Chain) -> Iterator[tuple[str, changes.Change]]:
    store_ids, segments = tuple(chain.store_ids), chain.segments
    for index, (order, ids) in enumerate(list_orders(store_ids).items()):
        yield f"rotate all tokens, {order}", changes.RotateStoreTokens(dict.fromkeys(ids, (index + 1).to_bytes(32)))
    yield "revoke all old tokens", changes.RevokePreviousTokens(store_ids[::-1])
    yield "end the rotation", changes.RevokePreviousTokens()
    yield "set all budgets", changes.SetBudgets(store_ids[::-1], 10**12, 86_400_000, 10**6)
    moves = (changes.Enrolment(each, segments[-i % len(segments)], None, None) for i, each in enumerate(store_ids))
    yield "move all stores", changes.UpsertStores(tuple(moves))
    holdout_ids = store_ids[::-1][: limits.MAX_STORES_PER_CHANGE]
    yield "largest holdout, with all offers", changes.SetHoldout(holdout_ids, chain.offer_ids[::-1])
    tags = [f"tag-{index}" for index in range(limits.MAX_TAG_COUNT)]
    tagged_ids = store_ids[: min(limits.MAX_STORES_PER_CHANGE, limits.MAX_CHAIN_TAG_COUNT // len(tags))]
    enrolments = tuple(
        changes.Enrolment(each, chain.machine.state.accounts[each].segment, None, None) for each in tagged_ids
    )
    profiles = dict.fromkeys(tagged_ids, StoreProfile("Asia/Tokyo", tuple(tags)))
    yield "set the most tags", changes.UpsertStores(enrolments, profiles)
    tag_lists = itertools.islice(itertools.combinations(tags, len(tags) - 2), limits.MAX_TAG_LIST_COUNT)
    offers = tuple(Offer(offer_id, tags=each) for offer_id, each in zip(chain.offer_ids, tag_lists, strict=False))
    yield "import the most lists of tags", changes.UpsertOffers(offers)
    yield "end the holdout", changes.SetHoldout(())
    yield "confirm one store many times", changes.ConfirmNewStores(store_ids[-1:] * len(store_ids))
    yield "resume grants", changes.ResumeGrants(chain.machine.state.version.epoch, forfeits_caps=True)
    listed_ids = tuple(offer.offer_id for offer in chain.machine.state.catalogue.offers)
    yield "confirm every cap", changes.ConfirmCaps(chain.machine.state.version.epoch, repeated_offer_ids=listed_ids)
    yield "set the default budget", changes.SetDefaultBudget(Budget(10**12))
    yield "revoke one token", changes.SetStoreToken(store_ids[-1], None)
    yield "issue one token", changes.SetStoreToken(store_ids[-1], TOKEN_HASH)
    yield "exclude one store", changes.SetExcluded(store_ids[-1], True)
    yield "set the admin token", changes.SetAdminToken(TOKEN_HASH)
    yield "add a user", changes.AddUser("maria", "editor", b"u" * 32)
    yield "remove a user", changes.RemoveUser("maria")
    yield "add a gateway", changes.SetGateway("gateway-1", Gateway("https://gateway.invalid", TOKEN_HASH))
    yield "finalize an upgrade", changes.FinalizeUpgrade(5)
    yield "set the stores' URLs", changes.SetStoreUrls(("https://gateway.invalid",))
    yield "set the aggregator", changes.SetAggregator(None, "ab" * 32, is_forced=True)


def list_offer_changes(chain: Chain) -> Iterator[tuple[str, changes.Change]]:
    offers = tuple(Offer(offer_id, name="n" * limits.MAX_NAME_LENGTH) for offer_id in chain.offer_ids[::-1])
    wide_name = "\N{TEACUP WITHOUT HANDLE}" * limits.MAX_NAME_LENGTH
    yield "import all offers, 4-byte names", changes.UpsertOffers(tuple(replace(x, name=wide_name) for x in offers))
    for count in (len(chain.segments), 16):
        limited = (replace(x, segments=(chain.segments * 2)[i % count :][:count]) for i, x in enumerate(offers))
        yield f"import all offers, {count} segments each", changes.UpsertOffers(tuple(limited), retires_others=True)
        yield f"pause one offer, {count} segments each", changes.UpdateOffers(chain.offer_ids[:1], is_paused=True)
    yield "retire all offers", changes.RetireOffers(chain.offer_ids[::-1])
    yield "import all offers", changes.UpsertOffers(offers, retires_others=True)
    yield "pause one offer", changes.UpdateOffers(chain.offer_ids[:1], is_paused=True)
    yield "resume all offers", changes.UpdateOffers(chain.offer_ids[::-1], is_paused=False)
    yield "set the campaign", changes.SetCampaign(START_S, START_S + 10 * YEAR_S, limits_offers=True)
    yield "set the level lifts", changes.SetLevelLifts((1.0, 2.0, 4.0, 8.0))


def measure_changes(chain: Chain, prefix: str) -> Iterator[Measurement]:
    for list_changes in (list_offer_changes, list_store_changes):
        for name, change in list_changes(chain):
            yield chain.measure_change(prefix + name, change)


def measure_uploads(chain: Chain) -> Iterator[Measurement]:
    yield Measurement("tick with all stores", 0.0, chain.apply_commands([chain.build_tick(1, chain.store_ids)]))
    exchanges = [chain.build_exchange(each, 1, limits.MAX_OFFERS_PER_INCREMENT) for each in chain.store_ids[:-1][:500]]
    commands = [command for exchange in exchanges for command in exchange]
    yield Measurement("largest increments, with evictions", 0.0, chain.apply_commands(commands))


def measure_resends(chain: Chain) -> Iterator[Measurement]:
    """A year after a restore, one store has an allowance of 52,000 resends."""
    chain.apply_commands([chain.build_tick(YEAR_S)])
    store_id, step = chain.store_ids[0], limits.MAX_INCREMENTS_PER_RESEND
    count = min(len(chain.store_ids), 4_000)
    for order, sequences in (
        ("leaving gaps", range(10, 10 + 2 * count, 2)),
        ("descending", range(9 + 2 * count, 9, -2)),
    ):
        pairs = [chain.build_exchange(store_id, sequence, 1, epoch=1) for sequence in sequences]
        resends = [Resend(tuple(pairs[start : start + step]), True) for start in range(0, len(pairs), step)]
        yield Measurement(f"resends, {order}", 0.0, chain.apply_commands(resends))


def measure_restore(chain: Chain) -> Iterator[Measurement]:
    """Each copy of the settings is newer than the last, and no other source has its changes."""
    backup, copies = encode_state(chain.machine.state), {}
    chain.apply_commands([chain.build_tick(3_600, chain.store_ids)])
    copies["newer contacts"] = capture_settings(chain.machine.state)
    for name, change in (
        ("one lost change", changes.SetExcluded(chain.store_ids[0], True)),
        ("changes in both epochs", changes.SetExcluded(chain.store_ids[1], True)),
        ("a lost change of every store", changes.SetBudgets(tuple(chain.store_ids), max_increment_count=10**7)),
    ):
        chain.measure_change("", change)
        copies[name] = capture_settings(chain.machine.state)
    yield Measurement("load a snapshot", 0.0, measure_cpu_s(lambda: decode_state(backup)))
    chain.machine.state = state = decode_state(backup)
    sources = RestoreSources(settings=[capture_settings(state)])
    yield Measurement("restore, offline", measure_cpu_s(lambda: restore_state(state, sources, START_S)), 0.0)
    for name, settings in copies.items():
        if name == "changes in both epochs":
            chain.measure_change("", changes.SetExcluded(chain.store_ids[2], True))
        yield chain.measure_report(f"report of the settings, {name}", settings)


def measure_commands(store_count: int, offer_count: int) -> Iterator[Measurement]:
    chain = Chain(store_count, offer_count)
    enrolments = (
        changes.Enrolment(store_id, chain.segments[index % len(chain.segments)], TOKEN_HASH, 10**12)
        for index, store_id in enumerate(list_orders(chain.store_ids)["highest first"])
    )
    yield chain.measure_change("enrol all stores", changes.UpsertStores(tuple(enrolments)))
    chain.measure_change("", changes.UpsertOffers(tuple(map(Offer, chain.offer_ids))))
    yield from measure_uploads(chain)
    yield from measure_changes(chain, "")
    yield from measure_restore(chain)
    yield from measure_changes(chain, "restored: ")
    yield from measure_resends(chain)
    yield chain.measure_change("set the time back", changes.SetTime(START_S))


@click.command(context_settings={"show_default": True})
@click.option("--stores", "store_count", type=click.IntRange(4), default=limits.MAX_ENROLLED_STORE_COUNT)
@click.option("--offers", "offer_count", type=click.IntRange(1), default=limits.MAX_OFFER_COUNT)
def main(store_count: int, offer_count: int) -> None:
    """Print the CPU seconds of each command."""
    gc.disable()  # A replica's core collects rarely.
    rows = (
        (each.name, f"{each.check_s:.3f}", f"{each.apply_s:.3f}", each.refusal[:60])
        for each in measure_commands(store_count, offer_count)
    )
    print_table(("command", "check, s", "apply, s", "refusal"), rows)


if __name__ == "__main__":
    main()
