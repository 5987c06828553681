"""The store processes of a run. Like a service manager, the fleet restarts each one that dies."""

import contextlib
import multiprocessing
import shutil
import threading
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path

from fedbandit.protocol.store_config import StoreConfig
from tests.faults import events, store_process
from tests.faults.controls import create_controls
from tests.faults.store_process import Load, StoreAssignment

RESTART_INTERVAL_S = 0.2

PROCESS_CONTEXT = multiprocessing.get_context("forkserver")
PROCESS_CONTEXT.set_forkserver_preload(["tests.faults.fork_server"])


@dataclass(eq=False)
class Store:
    assignment: StoreAssignment
    process: multiprocessing.Process | None = None
    stop_count: int = 0
    """How many faults keep the process from being restarted."""
    backup_directories: list[Path] = field(default_factory=list)
    is_copied: bool = False

    @property
    def store_id(self) -> str:
        return self.assignment.config.store_id

    @property
    def index(self) -> int:
        return self.assignment.slot_index


class Fleet:
    """Store i has control slot i, and its clone has slot i + store count."""

    def __init__(self, configs: list[StoreConfig], load: Load, directory: Path, history_directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        controls_path = history_directory / "controls"
        self._all_controls = create_controls(controls_path, 2 * len(configs))
        self.controls = self._all_controls[: len(configs)]
        self.stores = [
            Store(
                StoreAssignment(config, load, directory / str(i), config.store_id, history_directory, controls_path, i)
            )
            for i, config in enumerate(configs)
        ]
        self._clones: list[Store] = []
        self._copy_sources: dict[Path, tuple[str, float]] = {}
        self._lock = threading.Lock()
        self._is_closed = threading.Event()
        self._restarter = threading.Thread(target=self._restart_stores, daemon=True)

    def __enter__(self) -> "Fleet":
        self._start_processes()
        self._restarter.start()
        return self

    def __exit__(self, *_) -> None:
        self.close()

    def close(self) -> None:
        self._is_closed.set()
        self._restarter.join()
        for store in self.stores + self._clones:
            self._kill_process(store)

    def hold_uploads(self, until_s: float) -> None:
        """Fail every reservation until the Unix time `until_s`, when each store learns that its link is back."""
        self._all_controls["hold_until_s"] = until_s

    @contextlib.contextmanager
    def stop_store(self, store: Store) -> Iterator[None]:
        with self._lock:
            store.stop_count += 1
            self._kill_process(store)
        yield
        store.stop_count -= 1

    def replace_state(self, store: Store, source_directory: Path | None, writer: events.EventWriter) -> None:
        """Wipe the state directory of a stopped store, and copy `source_directory` to it if given."""
        shutil.rmtree(store.assignment.state_directory, ignore_errors=True)
        if source_directory:
            shutil.copytree(source_directory, store.assignment.state_directory)
        writer.write(events.StateDiscarded(time.time(), store.assignment.lineage))
        store.assignment = replace(store.assignment, lineage=self._start_lineage(store, source_directory, writer))

    def copy_state(self, store: Store) -> Path:
        """Return a copy of the state directory as a crash would leave it."""
        directory = store.assignment.state_directory.with_name(f"{store.index}-{uuid.uuid4().hex}")
        with self.stop_store(store):
            store.assignment.state_directory.mkdir(exist_ok=True)
            self._copy_sources[directory] = (store.assignment.lineage, time.time())
            return shutil.copytree(store.assignment.state_directory, directory)

    @contextlib.contextmanager
    def run_clone(self, store: Store, writer: events.EventWriter) -> Iterator[None]:
        changes = {"state_directory": self.copy_state(store), "slot_index": store.index + len(self.stores)}
        lineage = self._start_lineage(store, changes["state_directory"], writer)
        clone = Store(replace(store.assignment, lineage=lineage, is_clone=True, **changes))
        with self._lock:
            self._clones.append(clone)
        yield
        with self.stop_store(clone), self._lock:
            self._clones.remove(clone)
        writer.write(events.StateDiscarded(time.time(), lineage))
        shutil.rmtree(clone.assignment.state_directory)

    def _start_lineage(self, store: Store, source_directory: Path | None, writer: events.EventWriter) -> str:
        lineage, store.is_copied = uuid.uuid4().hex, True
        origin = self._copy_sources[source_directory] if source_directory else ("", 0.0)
        writer.write(events.StateCopied(time.time(), store.store_id, lineage, *origin))
        return lineage

    def _restart_stores(self) -> None:
        while not self._is_closed.wait(RESTART_INTERVAL_S):
            self._start_processes()

    def _start_processes(self) -> None:
        for store in self.stores + self._clones:
            with self._lock:
                is_current = not store.assignment.is_clone or store in self._clones
                if is_current and not store.stop_count and not (store.process and store.process.is_alive()):
                    process = PROCESS_CONTEXT.Process(target=store_process.run_store, args=[store.assignment])
                    process.start()
                    store.process = process

    @staticmethod
    def _kill_process(store: Store) -> None:
        if store.process:
            store.process.kill()
            store.process.join()
