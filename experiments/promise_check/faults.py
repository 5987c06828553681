"""The faults. Each injector has its own thread, so faults of replicas, gateways, stores and terminals overlap."""

import contextlib
import random
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from experiments.promise_check.chain import Chain, Client, Service, wait_until

DATABASE_PATTERN = "store.sqlite3*"
COPY_FAULTS = ["roll_back", "roll_back", "roll_back_database", "clone", "wipe", "lose_database", "swap_state"]
COPY_FAULTS += ["wipe_while_running", "roll_back_while_running"]


class Injector:
    """Each `inject_NAME` method runs one fault from its start to its end."""

    fault_names = ("kill", "pause", "restart")
    interval_s = (8.0, 40.0)

    def __init__(self, chain: Chain, target: Service, seed: str) -> None:
        self.chain, self.target, self.random = chain, target, random.Random(seed)
        self._names = self._shuffle_names()

    def _shuffle_names(self) -> Iterator[str]:
        while True:
            yield from self.random.sample(self.fault_names, len(self.fault_names))

    def run_faults(self, end_s: float) -> None:
        while (start_s := time.time() + self.random.uniform(*self.interval_s)) < end_s:
            time.sleep(max(0.0, start_s - time.time()))
            self.run_fault(next(self._names))

    def run_fault(self, name: str) -> None:
        start_s = time.time()
        getattr(self, f"inject_{name}")()
        self.wait_for_recovery()
        self.chain.writer.write_record("fault", fault=name, target=self.target.name, start_s=start_s)

    def wait_for_recovery(self) -> None:
        pass

    def wait_during_fault(self, max_duration_s: float = 5.0) -> None:
        time.sleep(self.random.uniform(0.5, max_duration_s))

    @contextlib.contextmanager
    def keep_down(self, *services: Service) -> Iterator[None]:
        for service in services:
            start_s = time.time()
            service.kill_process()
            self.chain.writer.write_record("kill", target=service.name, start_s=start_s)
        self.wait_during_fault(3.0)
        yield
        for service in services:
            service.start_process()

    def inject_kill(self) -> None:
        with self.keep_down(self.target):
            pass

    def inject_restart(self) -> None:
        self.chain.writer.write_record("stop", target=self.target.name, exit_code=self.target.stop_process())
        self.target.start_process()

    def inject_pause(self) -> None:
        start_s = time.time()
        with self.target.pause_process():
            self.wait_during_fault(8.0)
        self.chain.writer.write_record("pause", target=self.target.name, start_s=start_s)


class LinkInjector(Injector):
    """It runs beside the target's other injector, so processes also stop and start while they are cut off."""

    fault_names, interval_s = ("cut",), (10.0, 60.0)

    def inject_cut(self) -> None:
        self.target.link.mode = self.random.choice(("silent", "one_way", "refused", "flaky"))
        self.wait_during_fault(15.0)
        self.target.link.mode = "up"


class StoreInjector(Injector):
    target: Client
    interval_s = (4.0, 24.0)

    def __init__(self, chain: Chain, target: Client, seed: str, *, copies_state: bool) -> None:
        self.fault_names = (*self.fault_names, "crash_at_reply", *(COPY_FAULTS if copies_state else ()))
        self._copy_directory = target.directory / "copy"
        super().__init__(chain, target, seed)

    def inject_crash_at_reply(self) -> None:
        self.target.process.send_signal(signal.SIGUSR1)
        wait_until(lambda: self.target.process.poll() is not None, 5.0)
        self.inject_kill()

    def _copy_state(self, destination: Path) -> None:
        start_s = time.time()
        with self.target.pause_process():
            shutil.copytree(self.target.state_directory, destination)
        self.chain.writer.write_record("pause", target=self.target.name, start_s=start_s)

    @contextlib.contextmanager
    def _replace_state(self) -> Iterator[None]:
        with self.keep_down(self.target):
            yield
            self.target.options["lineage"] += "+"
            self.chain.writer.write_record("replacement", target=self.target.name)

    def _delete_database(self) -> None:
        for path in self.target.state_directory.glob(DATABASE_PATTERN):
            path.unlink()

    def inject_wipe(self) -> None:
        with self._replace_state():
            shutil.rmtree(self.target.state_directory)

    def inject_lose_database(self) -> None:
        with self._replace_state():
            self._delete_database()

    def inject_roll_back(self) -> None:
        self._copy_state(self._copy_directory)
        self.wait_during_fault(8.0)
        with self._replace_state():
            shutil.rmtree(self.target.state_directory)
            self._copy_directory.rename(self.target.state_directory)

    def inject_roll_back_database(self) -> None:
        """The other files of the state directory stay current."""
        self._copy_state(self._copy_directory)
        self.wait_during_fault(8.0)
        with self._replace_state():
            self._delete_database()
            for path in self._copy_directory.glob(DATABASE_PATTERN):
                shutil.copy2(path, self.target.state_directory)
            shutil.rmtree(self._copy_directory)

    def inject_wipe_while_running(self) -> None:
        shutil.rmtree(self.target.state_directory, ignore_errors=True)
        self.wait_during_fault(8.0)
        with self._replace_state():
            pass

    def inject_roll_back_while_running(self) -> None:
        """The old files overwrite the open ones. The documented remedy for a damaged database follows."""
        self._copy_state(self._copy_directory)
        self.wait_during_fault(8.0)
        for path in self._copy_directory.iterdir():
            if not path.name.endswith("-shm"):  # Truncating a mapped file causes SIGBUS.
                (self.target.state_directory / path.name).write_bytes(path.read_bytes())
        shutil.rmtree(self._copy_directory)
        self.wait_during_fault(8.0)
        with self._replace_state():
            pass
        time.sleep(2)
        if self.target.read_status().storage_error:
            self.inject_lose_database()

    def inject_swap_state(self) -> None:
        """The store runs without its state directory for a while, as when a volume is not mounted."""
        with self._replace_state():
            self.target.state_directory.rename(self._copy_directory)
        self.wait_during_fault(10.0)
        with self._replace_state():
            shutil.rmtree(self.target.state_directory, ignore_errors=True)
            self._copy_directory.rename(self.target.state_directory)

    def inject_clone(self) -> None:
        target, options = self.target, {name: self.target.options[name] for name in ("cost", "customer_count")}
        clone = Client(self.chain, f"{target.name}-clone-{time.time_ns() % 10**6}", target.store_id, "store", **options)
        for name in ("store.toml", "offers.initial"):
            shutil.copy(target.directory / name, clone.directory)
        self._copy_state(clone.state_directory)
        self.chain.writer.write_record("clone", target=target.name)
        self.chain.clients.append(clone)
        clone.start_process()
        self.wait_during_fault(15.0)
        clone.kill_process()
        self.chain.clients.remove(clone)


class CoordinatorInjector(Injector):
    """At most one disk is lost at a time, except before a restore."""

    interval_s = (2.0, 7.0)

    def __init__(self, chain: Chain, backup_paths: list[Path], seed: str, *, has_restores: bool) -> None:
        self.fault_names = ("kill", "pause", "restart", "kill_all", "kill_child")
        if len(chain.replicas) > 1:
            self.fault_names += ("cut", "cut_inbound", "pause_majority", "empty_disk", "old_disk", "wrong_clock")
        if has_restores:
            self.fault_names += ("restore", "restore_without_settings", "restore_twice", "force_start")
        self._backup_paths = backup_paths
        super().__init__(chain, chain.replicas[0], seed)

    def run_fault(self, name: str) -> None:
        self.target = self.random.choice([self.chain.wait_for_replicas(), self.random.choice(self.chain.replicas)])
        print(time.strftime("%H:%M:%S"), name, self.target.name, flush=True)
        super().run_fault(name)

    def wait_for_recovery(self) -> None:
        self.chain.wait_for_replicas()

    def inject_kill_all(self) -> None:
        with self.keep_down(*self.chain.replicas):
            pass

    def inject_kill_child(self) -> None:
        children = self.target.list_processes()[1:]
        for child in self.random.sample(children, (len(children) + 1) // 2):
            child.kill()
        self.wait_during_fault()

    def inject_pause_majority(self) -> None:
        with contextlib.ExitStack() as stack:
            for replica in self.random.sample(self.chain.replicas, len(self.chain.replicas) // 2 + 1):
                stack.enter_context(replica.pause_process())
            self.wait_during_fault(8.0)

    def inject_cut_inbound(self) -> None:
        self.target.link.mode = "silent"
        self.wait_during_fault(12.0)
        self.target.link.mode = "up"

    def inject_cut(self) -> None:
        """Stores and gateways still reach the replica. It can last until the others have fenced it."""
        target = self.target
        for replica in self.chain.replicas:
            replica.link.list_cut_ports = lambda: target.list_source_ports()  # Each function has its own cache.
        target.link.mode = "silent"
        self.wait_during_fault(22.0)
        for replica in self.chain.replicas:
            replica.link.list_cut_ports, replica.link.mode = None, "up"

    def inject_wrong_clock(self) -> None:
        """With `clock_origin_s` 0, `clock_scale` acts as an offset."""
        path, offset_s = self.target.config_path, self.random.choice((40 * 86_400, 600, -7_200))
        text = path.read_text()
        with self.keep_down(self.target):
            path.write_text(text.replace("clock_scale = 1.0", f"clock_scale = {1 + offset_s / time.time()}"))
        self.chain.wait_for_replicas()
        self.wait_during_fault(10.0)
        with self.keep_down(self.target):
            path.write_text(text)

    def inject_empty_disk(self) -> None:
        with self.keep_down(self.target):
            shutil.rmtree(self.target.directory / "data")

    def _copy_disk(self) -> None:
        ignored = shutil.ignore_patterns("etcd-socket", "superseded-*")
        with self.target.pause_process():
            shutil.copytree(self.target.directory / "data", self.target.directory / "copy", ignore=ignored)
        self.wait_during_fault()

    def _roll_back_disk(self) -> None:
        shutil.rmtree(self.target.directory / "data")
        (self.target.directory / "copy").rename(self.target.directory / "data")

    def inject_old_disk(self) -> None:
        self._copy_disk()
        with self.keep_down(*self.random.choice([[self.target], self.chain.replicas])):
            self._roll_back_disk()

    @contextlib.contextmanager
    def _start_epoch(self, *arguments) -> Iterator[None]:
        """The last replica of the others may start late, with a copy of the settings that is newer than the epoch's."""
        others = [replica for replica in self.chain.replicas if replica is not self.target]
        late_replicas = [others.pop()] if others and self.random.random() < 0.5 else []
        for replica in late_replicas:
            replica.kill_process()
        with self.keep_down(self.target, *others):
            for replica in self.chain.replicas:
                for path in (replica.directory / "data").glob("superseded-*"):
                    shutil.rmtree(path)
            yield
            result = self.chain.run_command(*arguments, self.target.config_path, "--changes=changes.sqlite", check=True)
            self.chain.writer.write_record("epoch", output=result.stdout + result.stderr)
        for replica in late_replicas:
            self.wait_during_fault(20.0)
            replica.start_process()

    def inject_restore(self, *, loses_settings: bool = False) -> None:
        replicas = self.chain.replicas
        with self._start_epoch("backup", "restore", self.random.choice(self._backup_paths)):
            for replica in replicas:
                if loses_settings or self.random.random() < 0.7:
                    shutil.rmtree(replica.directory / "data")
                if loses_settings:
                    (replica.directory / "settings.backup").unlink(missing_ok=True)

    def inject_restore_without_settings(self) -> None:
        self.inject_restore(loses_settings=True)

    def inject_restore_twice(self) -> None:
        """The second epoch starts during the first one's resends."""
        self.inject_restore()
        self.chain.wait_for_replicas()
        self.wait_during_fault(2.0)
        self.target = self.random.choice(self.chain.replicas)
        self.inject_restore()

    def inject_force_start(self) -> None:
        """The survivor's log lacks the last seconds."""
        self._copy_disk()
        with self._start_epoch("replicas", "force-start"):
            self._roll_back_disk()
