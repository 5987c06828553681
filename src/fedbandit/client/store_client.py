"""The public client of one store."""

import logging
import os
import random
import select
import sys
import threading
import time
import traceback
from collections.abc import Collection, Mapping
from contextlib import closing
from pathlib import Path
from types import TracebackType
from typing import Any, Self

import numpy as np

from fedbandit.client.agent.terminal_registry import TerminalRegistry
from fedbandit.client.arguments import Checkout, ClosedError, check_checkout, check_offer_count, check_outcome
from fedbandit.client.background.components import Components, Dependencies
from fedbandit.client.background.engine import PERSIST_INTERVAL_REAL_S, Engine
from fedbandit.client.background.wakeup import Wakeup
from fedbandit.client.decisions.decider import Decider
from fedbandit.client.decisions.decision_log import DecisionLog
from fedbandit.client.decisions.offline_decisions import OfflineDecision
from fedbandit.client.http.transport import HttpsTransport, Transport, TransportError
from fedbandit.client.offers import blocklist
from fedbandit.client.offers.terminal_ranking import TerminalRanking
from fedbandit.client.process_hooks import ForkedError, ProcessHooks, check_monkey_patches
from fedbandit.client.results import (
    AllowedOffers,
    Decision,
    OutcomeResult,
    RankedOffer,
    SaveProgress,
    StoreStatus,
    filter_receipt,
)
from fedbandit.client.storage.copy_detector import CopyDetector
from fedbandit.client.storage.database import FILE_NAME, Database
from fedbandit.client.storage.database_reader import retry_read
from fedbandit.client.storage.event_journal import EventJournal
from fedbandit.client.storage.recall_file import RecallFile
from fedbandit.client.storage.records import Records
from fedbandit.client.storage.saved_state import sync_state
from fedbandit.client.storage.state_writer import StateWriter
from fedbandit.client.sync.recall_poller import RecallPoller
from fedbandit.client.sync.uploader import Uploader
from fedbandit.learning.store.planner import StorePlanner
from fedbandit.privacy.noise import NoisePool, Sampler
from fedbandit.privacy.padding import find_next_slot_s
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.errors import ConfigurationError, ProtocolError, StorageError
from fedbandit.protocol.store_config import StoreConfig, read_store_config
from fedbandit.protocol.view import ViewVersion

logger = logging.getLogger(__name__)

CLOSE_TIMEOUT_S = 60.0
_MIN_CLOSE_POLL_INTERVAL_S, _MAX_CLOSE_POLL_INTERVAL_S = 0.002, 1.0
"""It grows, because on a busy machine the polls would take the core from the thread that saves."""
_SYNC_POLL_INTERVAL_S = 0.01
_REAL_TIME_CLOCK = Clock()


class StoreClient:
    """Selects offers for one store, and synchronizes with the coordinator in a background thread. Thread-safe.

    with StoreClient.open("store.toml") as client:
        decision = client.select_offer(customer_key="card-4711")
        if decision.offer_id is not None:
            client.record_outcome(decision.decision_id, redeemed=True)
    """

    uploader_class: type[Uploader] = Uploader
    database_class: type[Database] = Database
    copy_detector_class: type[CopyDetector] = CopyDetector
    planner_class: type[StorePlanner] = StorePlanner
    noise_pool_class: type[NoisePool] = NoisePool
    wakeup_class: type[Wakeup] = Wakeup
    has_file_workers = True
    """Only for simulations. If False, the background thread accesses files itself, and a hung disk stops it."""

    def __init__(
        self,
        config: StoreConfig,
        state_directory: Path,
        *,
        decision_log_path: str | os.PathLike[str] | None = None,
        clock: Clock = _REAL_TIME_CLOCK,
        transport: Transport | None = None,
        sampler: Sampler | None = None,
        random_source: random.Random | None = None,
        planner: StorePlanner | None = None,
        start_thread: bool = True,
        terminals: TerminalRegistry | None = None,
        config_path: Path | None = None,
    ) -> None:
        """The parameters after `decision_log_path` are for the agent, simulations and tests. No file sets them."""
        if start_thread:
            check_monkey_patches()
            if not hasattr(select, "poll"):
                raise ConfigurationError(
                    "StoreClient needs select.poll, which eventlet.monkey_patch() removes; "
                    "run `fedbandit agent` and use TerminalClient"
                )
        random_source = random_source or random.SystemRandom()
        generator = np.random.default_rng(random_source.getrandbits(128))

        def create_planner(state: bytes | None) -> StorePlanner:
            if planner is not None:
                return planner
            default_planner = self.planner_class(generator, config.min_download_interval_s, config.store_id)
            if state:
                default_planner.restore_state(state)
            return default_planner

        can_poll = transport is None and start_thread and config.download_mode == "held"
        has_workers = start_thread and self.has_file_workers
        self._dependencies = Dependencies(
            clock=clock,
            transport=transport or HttpsTransport(config),
            recall_poller=RecallPoller(config, HttpsTransport(config)) if can_poll else None,
            recall_file=RecallFile(state_directory, config),
            create_sampler=lambda: sampler or self.noise_pool_class().add_noise,
            random_source=random_source,
            create_planner=create_planner,
            uploader_class=self.uploader_class,
            copy_detector=self.copy_detector_class(state_directory),
            blocklist=blocklist.Blocklist(state_directory / blocklist.FILE_NAME),
            decision_log=None if decision_log_path is None else DecisionLog(Path(decision_log_path).absolute()),
            journal=EventJournal(state_directory, lambda: self._database.is_directory_locked()),
            is_threaded=start_thread,
            has_file_workers=has_workers,
            is_journal_inline=not self.has_file_workers,
            terminals=terminals,
        )
        self._database: Database = self.database_class(state_directory)
        copy_detector = self._dependencies.copy_detector
        self._writer = StateWriter(
            config, state_directory, self._database, copy_detector, is_threaded=has_workers, config_path=config_path
        )
        try:
            self._engine = Engine(self._load_components(config, state_directory))
        except BaseException:
            self._writer.close()
            raise
        self.state_directory = state_directory.absolute()
        self._decider: Decider = self._engine.store.decider
        self._instance_id = self._engine.get_save_progress().instance_id
        self._process = ProcessHooks()
        self._sync_request_count = 0
        self._is_closed = self._is_finished = self._has_close_returned = False
        self._close_error: Exception | None = None
        self._logged_error: str | None = None
        self._step_lock = threading.Lock()
        self._wakeup = self.wakeup_class()
        if has_workers and self._engine.store.database is not None:
            self._dependencies.journal.start_thread()
        self._thread = threading.Thread(target=self._run_thread, name="fedbandit-store", daemon=True)
        if start_thread:
            self._thread.start()
            self._process.close_at_exit(self.close)

    @classmethod
    def open(cls, config_path: str | os.PathLike[str], **options: Any) -> Self:
        """Open the store that `store.toml` describes, without waiting for the network. `options` go to `__init__`."""
        config, state_directory = load_store_config(Path(config_path))
        return cls(config, state_directory, config_path=Path(config_path), **options)

    def select_offer(
        self,
        eligible_offer_ids: Collection[str] | None = None,
        customer_key: str | None = None,
        *,
        match_levels: Mapping[str, int] | None = None,
        is_private: bool = False,
        checkout_id: str | None = None,
    ) -> Decision:
        """Decide one checkout, without network or disk access. Call it once per checkout, even if nothing is eligible.

        Args:
            eligible_offer_ids: The offers that this customer may get, or None for all. Unknown IDs are ignored.
                They may depend on outcomes or on the offers served earlier only if `is_private` is set.
            customer_key: A stable identifier of the customer. With it, the budget covers all of that customer's
                visits to this store. Without it, the budget covers one checkout per increment.
            match_levels: By offer ID, a label from 0 to 7 for how this customer matches the offer, such as from
                `compute_match_levels`. An absent offer has level 0, and unknown IDs are ignored.
            is_private: Keeps the checkout out of every increment. It must itself depend on no outcome, offer or
                eligibility: for "never the same coupon twice", set it for each customer who has visited before.
            checkout_id: A terminal's ID of the checkout, which the agent passes for `withdraw_checkout`.
        """
        if self._process.is_inherited:  # A call of `check_owner` takes 1% of a decision.
            raise ForkedError
        checkout = check_checkout(eligible_offer_ids, customer_key, is_private, checkout_id, match_levels)
        return self._decider.select_offer(checkout)

    def select_offers(
        self,
        count: int,
        eligible_offer_ids: Collection[str] | None = None,
        customer_key: str | None = None,
        *,
        match_levels: Mapping[str, int] | None = None,
        is_private: bool = False,
        checkout_id: str | None = None,
    ) -> list[Decision]:
        """Decide one checkout with `count` distinct offers, or with all eligible ones if there are fewer.

        Print them in the order returned. `count` must depend on no outcome and no eligibility.
        """
        decisions = self.decide_receipt(
            count, check_checkout(eligible_offer_ids, customer_key, is_private, checkout_id, match_levels)
        )
        return filter_receipt(decisions)

    def decide_checkout(self, checkout: Checkout) -> Decision:
        """`select_offer` for the agent."""
        self._process.check_owner()
        return self._decider.select_offer(checkout)

    def decide_receipt(self, count: int, checkout: Checkout) -> list[Decision]:
        """`select_offers` for the agent: return exactly `count` decisions, including those without an offer."""
        self._process.check_owner()
        return self._decider.select_offers(check_offer_count(count), checkout)

    def record_outcome(self, decision_id: str | None, redeemed: bool) -> OutcomeResult:
        """Report whether a decision's offer was redeemed. The first report counts, and is written within 0.25 s.

        `decision_id` may also be a `Decision.coupon_code`, of this store or of another.
        """
        if self._process.is_inherited:
            raise ForkedError
        check_outcome(decision_id, redeemed)
        if decision_id is None:
            return OutcomeResult.UNKNOWN
        return self._decider.record_outcome(decision_id.strip(), redeemed)

    def sync_to_disk(self, timeout_s: float = 10.0) -> None:
        """Return once the earlier decisions and outcomes survive a power cut, usually within 0.3 s.

        Raises `StorageError` if they are not written within `timeout_s`. A call must not depend on an outcome.
        """
        self._process.check_owner()
        journal, end_s = self._dependencies.journal, time.monotonic() + timeout_s
        position = journal.get_end_position()
        while journal.get_saved_position() < position:
            if time.monotonic() > end_s:
                raise StorageError(f"nothing was written within timeout_s={timeout_s}: {self.get_status().last_error}")
            time.sleep(_SYNC_POLL_INTERVAL_S)
        if (error := self.get_status().storage_error) is not None:  # A deleted file takes writes too.
            raise StorageError(error)
        sync_state(self.state_directory)

    def import_outcome(self, decision_id: str, redeemed: bool, time_s: float | None) -> OutcomeResult:
        """`record_outcome` for a terminal's report. `time_s` is the campaign time at which the terminal took it."""
        self._process.check_owner()
        return self._decider.record_outcome(decision_id, redeemed, time_s)

    def import_decision(
        self, decision: OfflineDecision, time_s: float | None = None, *, is_provisional: bool = False
    ) -> str:
        """Register a private decision that a terminal made by itself, once. Return its ID for `record_outcome`.

        Set `is_provisional` if `decision` and `time_s` are those of an outcome. It then counts no print.
        """
        self._process.check_owner()
        return self._decider.import_decision(decision, time_s, is_provisional)

    def is_not_redeemed(self, decision_id: str) -> bool:
        """For `coupons import`: whether the outcome that a `DUPLICATE` has left in place is False."""
        self._process.check_owner()
        return self._decider.is_not_redeemed(decision_id)

    def withdraw_checkout(self, checkout_id: str) -> None:
        """Forget the decisions of a checkout whose terminal got no reply in time, or refuse it if it is yet to come."""
        self._process.check_owner()
        self._decider.withdraw_checkout(checkout_id)

    def get_offers_revision(self) -> tuple[str, int]:
        """Return this process's ID, and a number that rises whenever the offers of `get_ranking` may have changed."""
        self._process.check_owner()
        return self._instance_id, self._decider.offers_revision

    def get_campaign_s(self) -> float:
        self._process.check_owner()
        return self._engine.store.timeline.get_campaign_s()

    def get_recall_version(self) -> ViewVersion | None:
        """Return the version of the first catalogue, or of the last one that changed the withheld offers."""
        self._process.check_owner()
        return self._decider.recall_version

    def get_status(self) -> StoreStatus:
        self._process.check_owner()
        return self._engine.get_status()

    def get_save_progress(self) -> SaveProgress:
        """Call it after `record_outcome`. A later result then tells whether that outcome is saved."""
        self._process.check_owner()
        return self._engine.get_save_progress()

    def get_ranking(self) -> list[RankedOffer]:
        """Return the active offers, best first. The order depends on raw outcomes, so it must stay in the store."""
        self._process.check_owner()
        return self._decider.get_ranking()

    def get_terminal_ranking(self) -> TerminalRanking:
        self._process.check_owner()
        return self._decider.get_terminal_ranking()

    def get_allowed_offers(self, offer_ids: list[str]) -> AllowedOffers:
        """For a terminal that ranks `offer_ids`, and whose view is newer than this store's."""
        self._process.check_owner()
        return self._decider.get_allowed_offers(offer_ids)

    def request_sync(self) -> None:
        """Contact the coordinator now, for example when the link returns. Never call it in reaction to an outcome."""
        self._process.check_owner()
        self._sync_request_count += 1
        self._wakeup.interrupt_wait()

    def run_step(self) -> float:
        """Do the background work that is due, and return the campaign seconds until more is. Sends at most one request.

        With `start_thread=False`, the caller must call it.
        """
        self._process.check_owner()
        with self._step_lock:
            if self._is_closed:
                raise ClosedError
            if self._sync_request_count:
                self._sync_request_count = 0
                self._engine.store.exchanger.cancel_waits()
            return self._engine.run_step(self._handle_wait)

    def close(self) -> None:
        """Abandon any request, save the state and unlock the state directory. A pending increment stays pending.

        Raises `StorageError` if the state cannot be written. A normal exit calls it too, and a signal handler may.
        """
        if self._has_close_returned or self._process.is_inherited:
            return
        with self._decider.refuse_calls():
            self._is_closed = self._writer.is_closing = True
            self._wakeup.interrupt_wait()
            if not self._dependencies.is_threaded:
                self._save_and_unlock()
            # The background thread saves, where no signal interrupts it. A lock could deadlock in a nested call.
            start_s = time.monotonic()
            while not self._is_finished and (waited_s := time.monotonic() - start_s) < CLOSE_TIMEOUT_S:
                time.sleep(min(max(waited_s / 2, _MIN_CLOSE_POLL_INTERVAL_S), _MAX_CLOSE_POLL_INTERVAL_S))
        self._has_close_returned = True
        self._process.cancel_exit_hook()
        if not self._is_finished:
            raise StorageError(
                f"the background thread has not saved and unlocked the state in {CLOSE_TIMEOUT_S:.0f} s; "
                f"its stack is: {_describe_stack(self._thread)}"
            )
        if self._close_error is not None:
            raise self._close_error
        if (decision_log := self._dependencies.decision_log) is not None and decision_log.error is not None:
            logger.error("closed with unsaved changes: %s", decision_log.error)

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        self.close()

    def _load_components(self, config: StoreConfig, state_directory: Path) -> Components:
        try:
            with self._writer.disable_timeout():  # The uploader reads more of the state while it is constructed.
                return retry_read(
                    lambda: Components(config, self._dependencies, self._writer.load_records(), self._writer)
                )
        except StorageError as error:
            storage_error = error
        except ProtocolError as error:
            storage_error = StorageError(f"{state_directory / FILE_NAME} is damaged: {error}")
        logger.error("%s", storage_error)
        return Components(config, self._dependencies, Records(), storage_error)

    def _handle_wait(self) -> int:
        if self._is_closed:
            raise TransportError("the StoreClient is closing")
        self._engine.persist_during_request()
        return self._sync_request_count

    def _save_and_unlock(self) -> None:
        try:
            with self._step_lock, closing(self._writer):
                self._dependencies.transport.close()
                self._engine.commit_final_state()
        except Exception as error:
            self._close_error = error
        self._is_finished = True
        if self._dependencies.recall_poller is not None:
            self._dependencies.recall_poller.close()

    def _run_thread(self) -> None:
        self._run_steps()
        self._save_and_unlock()

    def _run_steps(self) -> None:
        """The thread must survive every error, or the store would never persist or sync again."""
        clock = self._dependencies.clock

        def get_retry_delay_s() -> float:
            end_s = clock.get_monotonic_s()
            return find_next_slot_s(start_s, PERSIST_INTERVAL_REAL_S * clock.scale, end_s) - end_s

        while True:
            start_s = clock.get_monotonic_s()
            try:
                delay_s = self.run_step()
            except ClosedError:
                return
            except Exception as error:
                self._report_error(error)
                delay_s = get_retry_delay_s()
            try:
                self._wakeup.wait(clock.to_real_s(delay_s), self._engine.reply_descriptor)
            except Exception as error:
                self._report_error(error)
                time.sleep(clock.to_real_s(get_retry_delay_s()))

    def _report_error(self, error: Exception) -> None:
        self._engine.store.synchronizer.last_error = f"internal error: {error!r}"
        if repr(error) != self._logged_error:  # A log handler blocks once its pipe is full.
            logger.exception("a background step failed")
        self._logged_error = repr(error)


def _describe_stack(thread: threading.Thread) -> str:
    frame = sys._current_frames().get(thread.ident or 0)
    entries = [] if frame is None else traceback.extract_stack(frame)
    return " < ".join(f"line {each.lineno} in {each.name}" for each in reversed(entries)) or "empty"


def load_store_config(config_path: Path) -> tuple[StoreConfig, Path]:
    """Return the configuration and its state directory."""
    config = read_store_config(config_path)
    return config, config_path.absolute().parent / config.state_directory
