"""What operators do: change the catalogue, and start a new epoch, in which stores send again what it lacks."""

import asyncio
import contextlib
import functools
import os
import random
import shutil
import time
from pathlib import Path

from msgspec.structs import replace

from fedbandit.admin import recovery
from fedbandit.admin.client import AdminClient, UnavailableError
from fedbandit.admin.deployment import ADMIN_FILE_NAME
from fedbandit.admin.session import AdminSession
from fedbandit.coordinator.admin.backup_file import decode_backup
from fedbandit.coordinator.admin.schema import BACKUP_PATH
from fedbandit.coordinator.operator_changes.changes import Change, RetireOffers, SetBudgets, UpsertOffers
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import StorageError
from fedbandit.protocol.view import ViewVersion
from fedbandit.replication.lifecycle import open_log, read_log_offline
from fedbandit.replication.sqlite_log import DATABASE_NAME
from fedbandit.replication.state_machine import ReplicatedState
from tests.faults import events
from tests.faults.chain import has_small_budget
from tests.faults.cluster import Replica
from tests.faults.fault import Fault, Requirement, System, define_fault, enter_all

OPERATOR_FAULTS: list[Fault] = []
ADDED_OFFER_COUNT = 4
FILLER_COUNT = 90
"""Their names compress to more than `MAX_POLLED_RECALL_BYTES`."""
BUDGET_TARGET_COUNT = 3
RAISED_EPSILONS = (2.0, 4.0, 8.0)
LOWERED_EPSILONS = (0.5, 0.75, 1.5, 3.0)
STATE_TIMEOUT_S = 120.0
BACKUP_CHOICE_COUNT = 2
"""A restore uses one of this many newest backups. The older one may be of an earlier epoch."""

define_recovery_fault = functools.partial(
    define_fault, OPERATOR_FAULTS, Requirement.REPLICAS, Requirement.RESTORES, exclusion_group="disk loss"
)


def open_session(system: System, retry_timeout_s: float = 3.0) -> AdminSession:
    session = AdminSession(system.deployment_directory / ADMIN_FILE_NAME)
    session.client = AdminClient(session.client.config, retry_timeout_s=retry_timeout_s)
    return session


def record_state(system: System, is_required: bool = True) -> None:
    with contextlib.nullcontext() if is_required else contextlib.suppress(UnavailableError):
        path = system.deployment_directory / ADMIN_FILE_NAME
        client = AdminClient(AdminClient.open(path).config, retry_timeout_s=STATE_TIMEOUT_S if is_required else 0.5)
        system.writer.write(events.StateRead(time.time(), decode_backup(client.send_request(BACKUP_PATH), path)[1]))


def _apply_change(system: System, change: Change, event_type: type, *fields) -> bool:
    """Apply `change` as the command line does, so that a restore repeats it. Return whether it was confirmed."""
    start_s, is_confirmed = time.time(), False
    with contextlib.suppress(UnavailableError):
        open_session(system).apply_change(change)
        is_confirmed = True
    system.writer.write(event_type(time.time(), start_s, *fields, is_confirmed))
    return is_confirmed


def change_offer(system: System, change: Change, offer_id: str, value: float | None) -> bool:
    return _apply_change(system, change, events.OfferChanged, offer_id, value)


@define_fault(OPERATOR_FAULTS)
def change_budget(system, random_source):
    """Raise the coordinator's limit of the stores with a small budget, and lower it again while they spend it."""
    store_ids = [each.store_id for each in system.enrolments if has_small_budget(each) and not each.renew_every_days]
    store_ids = random_source.sample(store_ids, min(len(store_ids), BUDGET_TARGET_COUNT))

    def set_limits(choices):
        for store_id in store_ids:
            epsilon = random_source.choice(choices)
            change = SetBudgets((store_id,), period_limit=convert_to_nanoepsilon(epsilon))
            _apply_change(system, change, events.BudgetChanged, store_id, epsilon)

    set_limits(RAISED_EPSILONS)
    yield ", ".join(store_ids)
    set_limits(LOWERED_EPSILONS)


@define_fault(OPERATOR_FAULTS)
def change_catalogue(system, random_source):
    """Add, revalue or retire an offer. That is no failure, but it must not disturb the totals during one."""
    offer = Offer(f"added-offer-{random_source.randrange(ADDED_OFFER_COUNT)}", value=random_source.uniform(1, 2))
    is_retired = random_source.random() < 0.3
    if change_offer(system, UpsertOffers((offer,)), offer.offer_id, offer.value) and is_retired:
        change_offer(system, RetireOffers((offer.offer_id,)), offer.offer_id, None)
    yield offer.offer_id + ", retired" * is_retired


@define_fault(OPERATOR_FAULTS, exclusion_group="large recall")
def recall_within_large_change(system, random_source):
    """The patch is too large to go with the recall, which therefore travels as an offer state."""
    offer = Offer(f"paused-offer-{random_source.randrange(ADDED_OFFER_COUNT)}", outcome_window_s=0.0)
    _apply_change(system, UpsertOffers((offer,)), events.OfferPaused, offer.offer_id, 0)
    time.sleep(random_source.uniform(0.5, 1.5))
    fillers = (
        Offer(f"filler-{index}", name=random_source.randbytes(100).hex(), is_paused=True)
        for index in range(FILLER_COUNT)
    )
    change = UpsertOffers((replace(offer, is_paused=True), *fillers))
    _apply_change(system, change, events.OfferPaused, offer.offer_id, 1)
    yield offer.offer_id


def create_backup(system: System) -> None:
    content = open_session(system).client.send_request(BACKUP_PATH)
    (system.deployment_directory / f"backup-{time.time_ns()}").write_bytes(content)


def _delete_archives(system: System) -> None:
    """Each new epoch archives the old log, about 130 MB, which only an operator deletes."""
    for replica in system.cluster.replicas:
        for directory in replica.data_directory.glob("superseded-*"):
            shutil.rmtree(directory)


def _build_options(system: System) -> recovery.RecoveryOptions:
    """Every replica is stopped, but its address can be in another network namespace, or behind a partition."""
    names = [replica.config.name for replica in system.cluster.replicas]
    return recovery.RecoveryOptions(stopped_names=names, is_host_confirmed=True)


def _record_epoch(system: System, source_version: ViewVersion, epoch: int) -> None:
    system.writer.write(events.BackupRestored(time.time(), source_version, epoch))
    system.epochs.append(epoch)


def _choose_backup(system: System, random_source: random.Random) -> tuple[Path, ViewVersion]:
    path = random_source.choice(sorted(system.deployment_directory.glob("backup-*"))[-BACKUP_CHOICE_COUNT:])
    return path, decode_state(decode_backup(path.read_bytes(), path)[1]).version


def _restore_backup(system: System, replica: Replica, path: Path, version: ViewVersion) -> None:
    _delete_archives(system)
    recovered = recovery.restore_backup(replica.config, path, open_session(system).changes, _build_options(system))
    _record_epoch(system, version, recovered.epoch)


def _read_last_position(replica: Replica) -> int:
    """As in a view's version. After a growth from one replica, that includes the positions of the embedded log."""
    items, replicated = asyncio.run(read_log_offline(replica.config.replication)), ReplicatedState(CoordinatorMachine())
    replicated.restore_snapshot(items[0])
    return replicated._position_offset + items[-1].position


def _force_start(system: System, replica: Replica) -> None:
    _delete_archives(system)
    position = _read_last_position(replica)
    epoch = recovery.force_start(replica.config, open_session(system).changes, _build_options(system)).epoch
    _record_epoch(system, ViewVersion(system.epochs[-1], position), epoch)


@define_recovery_fault()
def restore_old_backup(system, random_source):
    with contextlib.suppress(UnavailableError):
        create_backup(system)
    path, version = _choose_backup(system, random_source)
    replica = random_source.choice(system.cluster.replicas)
    yield f"of {tuple(version)} on {replica}"
    with enter_all(each.stop() for each in system.cluster.replicas):
        _restore_backup(system, replica, path, version)


@define_recovery_fault(Requirement.PEERS)
def force_start_from_lagging_replica(system, random_source):
    """One replica misses some seconds of the log, and then all other disks are lost."""
    survivor = random_source.choice(system.cluster.replicas)
    with survivor.stop():
        yield str(survivor)
        with enter_all(replica.stop() for replica in system.cluster.replicas):
            for replica in set(system.cluster.replicas) - {survivor}:
                replica.wipe_disk()
            _force_start(system, survivor)


async def _can_open_log(replica: Replica) -> bool:
    with contextlib.suppress(StorageError):
        async with open_log(replica.config.replication):
            return True
    return False


@define_recovery_fault(Requirement.SINGLE_REPLICA)
def flip_bit_on_single_replica(system, random_source):
    """Damage the running replica's log, and restart it. The operator starts an epoch only if it refuses the log."""
    (replica,) = system.cluster.replicas
    name, fraction = random_source.choice([DATABASE_NAME, f"{DATABASE_NAME}-wal"]), random_source.random()
    mask, offset = 1 << random_source.randrange(8), None
    with contextlib.suppress(FileNotFoundError), (replica.data_directory / "sqlite" / name).open("r+b") as file:
        if content := file.read():
            offset = int(fraction * len(content))
            os.pwrite(file.fileno(), bytes([content[offset] ^ mask]), offset)
    if is_restarted := random_source.random() < 0.5:  # Otherwise a checkpoint may overwrite the damage.
        replica.kill_processes()
    yield f"{name} at {offset}{', restarted' * is_restarted}"
    with replica.stop():
        if not asyncio.run(_can_open_log(replica)):
            try:
                _force_start(system, replica)
            except StorageError:
                _restore_backup(system, replica, *_choose_backup(system, random_source))
