"""Real StoreClients and the coordinator's state machine in one thread, joined by a fake link, on a manual clock."""

import enum
import itertools
import random
import shutil
from pathlib import Path

from fedbandit import StoreClient
from fedbandit.admin.enrolment import create_enrolment
from fedbandit.client.http.transport import TransportError
from fedbandit.client.storage.copy_detector import CopyDetector
from fedbandit.client.storage.database import Database
from fedbandit.coordinator.operator_changes.changes import SetBudgets
from fedbandit.coordinator.operator_changes.operator_commands import apply_change
from fedbandit.coordinator.serving import store_api
from fedbandit.coordinator.state import genesis
from fedbandit.coordinator.state.commands import ApplyChange, Tick
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.errors import StorageError
from fedbandit.protocol.store_config import PrivacyConfig, StoreConfig
from fedbandit.server.http import hash_token
from tests.client.harness import SnapshotDetector, downgrade_records
from tests.faults import chain, events
from tests.faults.history import History
from tests.faults.planner import EagerPlanner
from tests.faults.recording import Recorder, list_reported_decision_ids

START_S = 1.8e9
UPLOAD_INTERVAL_S = 600.0
TOKEN = "token-of-every-store"
REPLICA_URL = "https://replica.invalid"


class Delivery(enum.Enum):
    NORMAL = enum.auto()
    LOST_REQUEST = enum.auto()
    LOST_REPLY = enum.auto()
    DELAYED_REQUEST = enum.auto()
    DUPLICATED_REQUEST = enum.auto()
    EARLIER_REPLY = enum.auto()
    CRASH_BEFORE_REQUEST = enum.auto()
    CRASH_BEFORE_REPLY = enum.auto()
    CRASH_BEFORE_COMMIT = enum.auto()


class Crash(BaseException):
    """Stands for SIGKILL."""


class Simulation:
    def __init__(self, directory: Path, stores: list[events.StoreEnrolled], is_planner_eager: bool = True) -> None:
        self.directory = directory
        self.is_planner_eager = is_planner_eager
        self.time_s = START_S
        self.catalogue = chain.create_catalogue(START_S)
        self.files = [[events.FileHeader(0, 4, "", "", ""), events.RunStarted(0, 1, 0, UPLOAD_INTERVAL_S), *stores]]
        self.delayed_requests = []
        self.copy_sources: dict[Path, tuple[str, float]] = {}
        """The lineage and the time of each copy of a state directory."""
        self._budget_changes: list[SetBudgets] = []
        self.ids = itertools.count(1)
        enrolments = [
            create_enrolment(
                s.store_id,
                s.segment,
                TOKEN,
                PrivacyConfig(
                    epsilon=s.coordinator_epsilon, renew_every_days=s.renew_every_days and s.renew_every_days / 4
                ),
            )
            for s in stores
        ]
        state = genesis.create_state(
            time_s=START_S,
            admin_token_hash=hash_token("admin"),
            upload_interval_s=UPLOAD_INTERVAL_S,
            catalogue=self.catalogue,
            enrolments=enrolments,
        )
        self.machine = CoordinatorMachine(state)
        self.started_store_ids: set[str] = set()
        self.stores = [SimulatedStore(self, store) for store in stores]

    def __enter__(self) -> "Simulation":
        return self

    def __exit__(self, *_) -> None:
        for store in self.stores:
            store.stop_process()

    def read_time_s(self) -> float:
        """Every reading is later than the last, so that the history is totally ordered."""
        self.time_s += 1e-5
        return self.time_s

    def record_event(self, event_type: type, *fields) -> None:
        self.files[0].append(event_type(self.read_time_s(), *fields))

    def advance_time(self, duration_s: float) -> None:
        self.time_s += duration_s
        self._apply_command(Tick("replica", 1, int(self.time_s * 1000)))

    def answer_request(self, path: str, body: bytes) -> tuple[int, bytes]:
        request = store_api.PARSERS[path](hash_token(TOKEN), body)
        if request.command is not None:
            self._apply_command(request.command)
        response = store_api.answer_request(self.machine.state, request)
        return response.status, response.body

    def deliver_delayed_request(self, index: int) -> None:
        recorder, path, body = self.delayed_requests.pop(index)
        recorder.record_reply(recorder.record_request(REPLICA_URL, path, body), *self.answer_request(path, body))

    def change_budget(self, store_id: str, epsilon: float) -> None:
        start_s, change = self.read_time_s(), SetBudgets((store_id,), period_limit=convert_to_nanoepsilon(epsilon))
        self._apply_command(ApplyChange(f"change-{next(self.ids)}", hash_token("admin"), change, True))
        self._budget_changes.append(change)
        self.record_event(events.BudgetChanged, start_s, store_id, epsilon, True)

    def back_up_coordinator(self) -> bytes:
        return genesis.encode_state(self.machine.state)

    def restart_coordinator(self) -> None:
        self.machine = CoordinatorMachine(genesis.decode_state(self.back_up_coordinator()))

    def restore_coordinator(self, backup: bytes) -> None:
        state = genesis.decode_state(backup)
        backup_version = state.version
        self.advance_time(1)
        genesis.start_epoch(state, unix_time_s=self.time_s)
        for change in self._budget_changes:  # As the operator's command repeats the recorded changes.
            apply_change(state, change)
        self.record_event(events.BackupRestored, backup_version, state.version.epoch)
        self.machine = CoordinatorMachine(state)

    def build_history(self) -> History:
        return History(self.files)

    def _apply_command(self, command) -> None:
        self.machine.apply_commands(self.machine.state.version.position + 1, [command])


class SimulatedStore:
    """One state directory and its current process. It is also that process's transport."""

    def __init__(
        self,
        simulation: Simulation,
        enrolment: events.StoreEnrolled,
        source: Path | None = None,
        is_snapshot: bool = False,
    ) -> None:
        """A snapshot is a copy that the store cannot tell from the original."""
        self._is_snapshot = is_snapshot
        self.enrolment = enrolment
        self.is_disk_full = False
        self.clock_offset_s = 0.0
        self._simulation = simulation
        self._delivery = Delivery.NORMAL
        self._faulty_path = ""
        self._earlier_replies = {}
        self._lineage = str(next(simulation.ids))
        self._directory = simulation.directory / self._lineage
        shutil.copytree(source, self._directory) if source else self._directory.mkdir()
        if enrolment.store_id in simulation.started_store_ids:
            has_increments = source is not None and (source / "store.sqlite3").exists()
            origin = simulation.copy_sources[source] if has_increments else ("", 0.0)
            has_only_charges = source is not None and not has_increments
            flags = (is_snapshot, has_only_charges, simulation.copy_sources[source] if has_only_charges else ("", 0.0))
            simulation.record_event(events.StateCopied, enrolment.store_id, self._lineage, *origin, *flags)
        simulation.started_store_ids.add(enrolment.store_id)
        self._start_process()

    def run_steps(self, deliveries, step_s: float = UPLOAD_INTERVAL_S / 2, path: str = "") -> events.DecisionMade:
        """For each delivery serve checkouts, advance the time and run a step. Return the last decision."""
        for delivery in deliveries:
            self._recorder.serve_checkouts(6, lambda offer_id: offer_id.endswith("1"))
            self._simulation.advance_time(step_s)
            self.run_step(delivery, path)
        return self._recorder.serve_checkouts(1, lambda _: False)

    def run_step(self, delivery: Delivery = Delivery.NORMAL, path: str = "") -> None:
        """`delivery` applies to a request if its path starts with `path`."""
        self._delivery, self._faulty_path = delivery, path
        try:
            self.client.run_step()
        except Crash:
            self.crash_process()
        self._delivery = Delivery.NORMAL

    def copy_state(self) -> Path:
        directory = shutil.copytree(self._directory, self._simulation.directory / str(next(self._simulation.ids)))
        self._simulation.copy_sources[directory] = (self._lineage, self._simulation.read_time_s())
        return directory

    def discard_state(self) -> None:
        self.stop_process()
        self._simulation.stores.remove(self)
        self._simulation.record_event(events.StateDiscarded, self._lineage)

    def crash_process(self) -> None:
        self.client._database.close()
        decision_ids = list_reported_decision_ids(self._file)
        self._start_process()
        for decision_id in decision_ids:
            self._recorder.repeat_outcome(decision_id)

    def upgrade_state(self) -> None:
        self.stop_process()
        downgrade_records(self._directory)
        self._simulation.record_event(events.StoreUpgraded, self.enrolment.store_id)
        self._start_process()

    def stop_process(self) -> None:
        self._delivery = Delivery.NORMAL
        try:
            self.client.close()
        except StorageError:
            if not self.is_disk_full:
                raise

    def post(self, replica_url, path, body, timeout_s, on_wait) -> tuple[int, bytes]:
        delivery, recorder = self._delivery if path.startswith(self._faulty_path) else Delivery.NORMAL, self._recorder
        exchange_id = recorder.record_request(replica_url, path, body, is_from_client=True)
        if delivery in (Delivery.DELAYED_REQUEST, Delivery.DUPLICATED_REQUEST):
            self._simulation.delayed_requests.append((recorder, path, body))
        if delivery is Delivery.CRASH_BEFORE_REQUEST:
            raise Crash
        if delivery in (Delivery.LOST_REQUEST, Delivery.DELAYED_REQUEST):
            raise TransportError(delivery.name)
        reply = recorder.record_reply(exchange_id, *self._simulation.answer_request(path, body))
        if delivery is Delivery.CRASH_BEFORE_REPLY:
            raise Crash
        if delivery is Delivery.LOST_REPLY:
            raise TransportError(delivery.name)
        recorder.record_return(exchange_id, reply[0])
        earlier_reply, self._earlier_replies[path] = self._earlier_replies.get(path, reply), reply
        return earlier_reply if delivery is Delivery.EARLIER_REPLY and earlier_reply[0] == 200 else reply

    def close(self) -> None:
        """The fake link has no connection to close."""

    def _start_process(self) -> None:
        simulation, store = self._simulation, self
        file = self._file = [events.FileHeader(simulation.read_time_s(), 4, "", self.enrolment.store_id, self._lineage)]
        simulation.files.append(file)
        self._recorder = Recorder(file.append, simulation.read_time_s, self.enrolment.store_id)

        class ManualClock(Clock):
            def get_time_s(self) -> float:
                return simulation.time_s + store.clock_offset_s

            def get_monotonic_s(self) -> float:
                return simulation.time_s - START_S

        class FaultyDatabase(Database):
            def commit_records(self, records, *, is_durable: bool) -> None:
                if store._delivery is Delivery.CRASH_BEFORE_COMMIT:
                    raise Crash
                if store.is_disk_full:
                    simulation.record_event(events.StoreDiskFailed, store.enrolment.store_id)
                    raise StorageError("no space left on device")
                super().commit_records(records, is_durable=is_durable)

        class Client(StoreClient):
            database_class = FaultyDatabase
            copy_detector_class = SnapshotDetector if store._is_snapshot else CopyDetector

        config = StoreConfig(
            format_version=2,
            store_id=self.enrolment.store_id,
            token=TOKEN,
            replica_urls=(REPLICA_URL,),
            ca_certificate="",
            upload_interval_s=UPLOAD_INTERVAL_S,
            privacy=PrivacyConfig(
                epsilon=self.enrolment.store_epsilon, renew_every_days=self.enrolment.renew_every_days
            ),
            catalogue=simulation.catalogue,
        )
        random_source = random.Random(next(simulation.ids))
        planner = EagerPlanner(
            [offer.offer_id for offer in config.catalogue.offers],
            self._directory,
            random_source,
            customers=self._recorder.customers,
            create_plan_id=lambda: next(simulation.ids),
            may_plan=lambda: True,
            download_interval_s=UPLOAD_INTERVAL_S,
            wait_s=0.1,
        )
        self.client = self._recorder.client = Client(
            config,
            self._directory,
            clock=ManualClock(),
            transport=self,
            random_source=random_source,
            planner=planner if simulation.is_planner_eager else None,
            start_thread=False,
        )
