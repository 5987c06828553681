"""Builds the objects of one store from its saved records, and passes recalls and blocklists to its decider."""

import random
from collections.abc import Callable
from dataclasses import dataclass

from fedbandit.client.agent.terminal_registry import TerminalRegistry
from fedbandit.client.budget.accountant import Accountant
from fedbandit.client.budget.sealed_increments import IncrementTable
from fedbandit.client.budget.sealing import load_mask
from fedbandit.client.decisions.decider import Decider
from fedbandit.client.decisions.decision_log import DecisionLog
from fedbandit.client.http.transport import HoldingTransport, Transport
from fedbandit.client.offers.blocklist import Blocklist
from fedbandit.client.offers.views import load_latest_catalogue, load_view
from fedbandit.client.results import ReachedLimit
from fedbandit.client.storage.charge_backup import has_accounts
from fedbandit.client.storage.copy_detector import CopyDetector
from fedbandit.client.storage.event_journal import EventJournal
from fedbandit.client.storage.file_task import FileTask
from fedbandit.client.storage.recall_file import RecallFile
from fedbandit.client.storage.records import Records, Section
from fedbandit.client.storage.state_writer import StateWriter
from fedbandit.client.sync.download_schedule import DownloadSchedule
from fedbandit.client.sync.exchanger import Exchanger
from fedbandit.client.sync.failover import Failover
from fedbandit.client.sync.recall_poller import RecallPoller
from fedbandit.client.sync.synchronizer import Synchronizer
from fedbandit.client.sync.uploader import Uploader
from fedbandit.client.timeline import Timeline
from fedbandit.learning.store.planner import StorePlanner
from fedbandit.privacy.noise import Sampler
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.errors import ConfigurationError, StorageError
from fedbandit.protocol.store_config import StoreConfig

BLOCKLIST_START_TIMEOUT_S = 5.0


@dataclass(frozen=True, slots=True, kw_only=True)
class Dependencies:
    clock: Clock
    transport: Transport
    recall_poller: RecallPoller | None
    recall_file: RecallFile
    create_sampler: Callable[[], Sampler]
    random_source: random.Random
    create_planner: Callable[[bytes | None], StorePlanner]
    """Takes the planner's saved state, if there is one."""
    uploader_class: type[Uploader]
    copy_detector: CopyDetector
    blocklist: Blocklist
    decision_log: DecisionLog | None
    journal: EventJournal
    is_threaded: bool
    """If False, the caller runs the steps at its own pace."""
    has_file_workers: bool
    """If False, the steps access files directly."""
    is_journal_inline: bool
    """If True, each slot writes the journal, which has no thread."""
    terminals: TerminalRegistry | None
    """Only an agent has it."""


class Components:
    """Only `decider` is thread-safe."""

    def __init__(
        self, config: StoreConfig, dependencies: Dependencies, saved: Records, database: StateWriter | StorageError
    ) -> None:
        """`database` is the error if the state is unreadable. Then only recalls are saved, and nothing is uploaded."""
        saved_store_id = saved.decode_section(Section.STORE_ID, str)
        if saved_store_id not in (None, config.store_id):
            raise ConfigurationError(
                f"the state directory belongs to store {saved_store_id!r}, not {config.store_id!r}"
            )
        self.config = config
        self.mask = load_mask(config.privacy)
        self.dependencies = dependencies
        self.sampler = dependencies.create_sampler()
        clock = dependencies.clock
        self.database = None if isinstance(database, StorageError) else database
        self.open_error = database if isinstance(database, StorageError) else None
        self.unsaved = Records() if self.database is None else self.database.recovered
        self.has_recovered_records = bool(self.unsaved.tables)
        self.unsaved.put_section(Section.STORE_ID, config.store_id)
        log_path = b"" if dependencies.decision_log is None else bytes(dependencies.decision_log.path)
        if log_path != (saved.decode_section(Section.DECISION_LOG_PATH, bytes) or b""):
            self.unsaved.put_section(Section.DECISION_LOG_PATH, log_path)
        if dependencies.decision_log is not None:
            dependencies.decision_log.load_state(saved)
        self.timeline = Timeline(clock, saved)
        self.start_s = self.timeline.get_elapsed_s()
        """The origin of the grid of snapshots. The rest of the start takes a time that depends on outcomes."""
        charges = Records()
        if self.database is not None and saved_store_id is None:
            charges = self.database.charge_backup.load_charges(config.store_id)
            saved.apply_changes(charges)
            self.unsaved.apply_changes(charges)
        self.accountant = Accountant(config.privacy, saved, self.unsaved)
        increments = IncrementTable(self.database, self.unsaved)
        self.uploader = dependencies.uploader_class(config, self.accountant, increments, saved, self.unsaved)
        is_original = dependencies.copy_detector.verify_marker(saved)
        if is_original is False:
            self.uploader.mark_as_copy()
        if has_accounts(charges):
            self.uploader.mark_as_rebuilt()
        if self.has_recovered_records:  # The recovered records can hold a seal, which needs a new marker.
            dependencies.copy_detector.expire_marker()
        if self.database is None:
            dependencies.journal.events.clear()
        else:
            dependencies.journal.load_events(saved)
        view = load_view(saved)
        self.blocklist_task = FileTask(
            "fedbandit-blocklist", self._reload_blocklist, is_threaded=dependencies.has_file_workers
        )
        first_read = self.blocklist_task.run_first_time(dependencies.blocklist.reload_file, BLOCKLIST_START_TIMEOUT_S)
        if is_read_late := not first_read.done():
            dependencies.blocklist.mark_unreadable("the read does not return")
        self.decider = Decider(
            store_id=config.store_id,
            catalogue=config.catalogue,
            time_zone=config.time_zone,
            view=view,
            planner=dependencies.create_planner(saved.decode_section(Section.PLAN, bytes)),
            timeline=self.timeline,
            accountant=self.accountant,
            saved=saved,
            is_original=bool(is_original),
            is_masking=config.privacy.aggregator_key is not None,
            blocklist=dependencies.blocklist,
            decision_log=dependencies.decision_log,
            journal=dependencies.journal,
        )
        if is_read_late:
            first_read.add_done_callback(lambda _: self.decider.apply_blocklist())
        self.failover = Failover(config.replica_urls, dependencies.random_source, clock.scale)
        self.synchronizer = Synchronizer(
            config.store_id,
            is_masking=config.privacy.aggregator_key is not None,
            uploader=self.uploader,
            accountant=self.accountant,
            failover=self.failover,
            schedule=DownloadSchedule(
                clock,
                config.min_download_interval_s,
                can_hold=config.download_mode == "held" and isinstance(dependencies.transport, HoldingTransport),
            ),
            timeline=self.timeline,
            initial_catalogue=config.catalogue,
            view=view,
            latest_catalogue=load_latest_catalogue(saved, view, dependencies.recall_file.load_catalogue()),
            unsaved=self.unsaved,
            discard_evidence=self._discard_evidence,
            is_budget_exhausted=self.is_budget_exhausted,
            quotas=self.decider.quotas,
        )
        self.exchanger = Exchanger(dependencies.transport, self.synchronizer, self.timeline)
        self.recall_offers()

    def is_budget_exhausted(self) -> bool:
        """Each download has it, so it must depend on no outcome and no eligibility."""
        reached_limit, traffic = self.accountant.find_reached_limit(self.decider.plan_cost), self.decider.traffic
        if reached_limit is ReachedLimit.KEYLESS_ACCOUNT:
            return traffic.lacks_unspent_keys or not traffic.has_recent_keys
        return reached_limit is not None

    def recall_offers(self) -> None:
        poller, latest = self.dependencies.recall_poller, self.synchronizer.latest_catalogue
        polled = None if poller is None else poller.latest_catalogue
        if polled is not None and (latest is None or polled.version > latest.version):
            self.synchronizer.adopt_catalogue(latest := polled)
        if latest is not None:
            self.decider.recall_offers(latest)

    def poll_blocklist(self) -> None:
        self.blocklist_task.run_unless_busy()
        if self.blocklist_task.is_blocked and self.dependencies.blocklist.mark_unreadable("the read does not return"):
            self.decider.apply_blocklist()

    def renew_budget(self) -> None:
        """A period lasts until its pending increment is settled, or the next one would carry two budgets."""
        if self.uploader.pending is None:
            self.accountant.renew_budget(self.timeline.get_proven_s())

    def _reload_blocklist(self) -> None:
        if self.dependencies.blocklist.reload_file():
            self.decider.apply_blocklist()

    def _discard_evidence(self) -> None:
        """Another copy of this store may exist. If it was made from this memory, it has the same unused draws."""
        self.decider.discard_evidence()
        self.sampler = self.dependencies.create_sampler()
