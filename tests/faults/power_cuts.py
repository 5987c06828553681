"""Cuts the power of an agent, a terminal, a library store and three replicas, and compares the bill with own books.

The books hold what the clients have returned. Whatever an export or `sync_to_disk` has covered must survive, and so
must each report that the terminal has saved. Any other print may be lost, and its store is asked whether it was.
"""

import csv
import functools
import io
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

import click
import msgspec

from fedbandit import StoreClient, TerminalClient
from fedbandit.protocol.catalogue import Offer
from fedbandit.server.deployment import find_free_ports
from tests.admin.harness import Chain, upload_increments
from tests.faults.power_disks import Disk, change_boot_id, enter_namespace
from tests.waiting import wait_until

AGENT_ID, LIBRARY_ID, UPLOADER_ID = "001", "002", "003"
BILLED_IDS = ("apple", "bread")
CHECKOUT_COUNT = 20
TARGETS = (("agent",), ("agent", "terminal", "library"), ("agent", "terminal", "library", "replicas"))
"""Of consecutive cuts."""


def has_delivered(terminal: TerminalClient, agent_id: str) -> bool:
    revision = terminal._link.dated_ranking.ranking.offers_revision or [None]
    agent_ids = {revision[0], *(progress.instance_id for progress, _ in list(terminal._queue._deliveries))}
    return agent_ids == {agent_id} and terminal.get_status().is_connected and not terminal._queue


def serve_calls(kind: str, *arguments: str) -> None:
    """The program of a `ClientProcess`."""
    if kind == "library":
        client = StoreClient.open(arguments[0])
    else:
        client = TerminalClient(arguments[0], state_path=arguments[1], timeout_s=60)
        client.sync_to_disk = client._storage_task.wait_for_step
        client.has_delivered = functools.partial(has_delivered, client)
    with client:
        for name, *parameters in map(json.loads, sys.stdin):
            result = getattr(client, name)(*parameters)
            reply = {"offer_id": result.offer_id, "code": result.coupon_code} if name == "select_offer" else result
            print(msgspec.json.encode(reply).decode(), flush=True)


def wait_for_commit(get_save_progress) -> None:
    """A store obeys a recall before it has saved it."""
    count = get_save_progress()["started_count"]
    wait_until(lambda: get_save_progress()["written_count"] > count + 1)


class Process:
    def __init__(self, disk: Disk, *arguments: object) -> None:
        self.disk, self._command = disk, [sys.executable, *map(str, arguments)]

    def start_process(self) -> None:
        self.process = subprocess.Popen(self._command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def kill_process(self) -> None:
        with self.process:
            self.process.kill()


class ClientProcess(Process):
    def __init__(self, disk: Disk, *arguments: object) -> None:
        program = f"import sys, {__spec__.name} as module; module.serve_calls(*sys.argv[1:])"
        super().__init__(disk, "-c", program, *arguments)

    def call_method(self, *arguments: object):
        print(json.dumps(arguments), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())


class Run:
    def __init__(self, directory: Path, stack: ExitStack, seed: int, cut_count: int) -> None:
        self._directory, self._random = directory, random.Random(seed)
        self._recalled_ids = [f"recalled-{index}" for index in range(cut_count)]
        offers = tuple(Offer(each, outcome_window_s=0.1) for each in (*BILLED_IDS, *self._recalled_ids))
        self._chain = chain = Chain(directory / "chain", 3, offers)
        (directory / "exports").mkdir()

        def add_disk(path: Path) -> Disk:
            stack.callback((disk := Disk(path, directory)).unmount_image)
            return disk

        self._replica_disks = [add_disk(path.parent) for path in chain.cluster.config_paths]
        agent_path, library_path = map(chain.get_store_path, (AGENT_ID, LIBRARY_ID))
        port, terminal_disk = find_free_ports(1), add_disk(directory / "terminal")
        self._url = f"http://127.0.0.1:{port}"
        self._agent = Process(add_disk(agent_path.parent), "-m", "fedbandit", "agent", agent_path, f"--port={port}")
        self._terminal = ClientProcess(terminal_disk, "terminal", self._url, terminal_disk.path / "state")
        self._library = ClientProcess(add_disk(library_path.parent), "library", library_path)
        self._processes = {"agent": self._agent, "terminal": self._terminal, "library": self._library}
        stack.enter_context(chain.cluster)
        for process in self._processes.values():
            process.start_process()
            stack.callback(process.kill_process)
        self._prints: dict[str, tuple[str, str]] = {}
        """The store and the offer, by coupon code."""
        self._redeemed_codes: set[str] = set()
        self._probed_codes: set[str] = set()
        self.lost_file_count = 0

    def run_round(self, index: int) -> None:
        targets, recalled_id = TARGETS[index % len(TARGETS)], self._recalled_ids[index]
        library, terminal = self._library, self._terminal
        self._wait_for_delivery()
        self._chain.run_command("offers", "pause", recalled_id)
        for client in (terminal, library):
            wait_until(lambda client=client: not self._serves_offer(client, recalled_id))
        wait_for_commit(lambda: self._call_agent("/v2/ranking")["save_progress"])
        wait_for_commit(lambda: library.call_method("get_save_progress"))
        with self._chain.open_store(UPLOADER_ID) as uploader:
            upload_increments(uploader)
            sequence = uploader.get_status().acknowledged_sequence
        self._set_replicas_paused(True)  # A view would be committed with a sync.
        self._agent.kill_process()
        self._serve_customers(terminal, AGENT_ID)
        self._agent.start_process()
        self._wait_for_delivery()
        self._serve_customers(terminal, AGENT_ID)
        wait_until(lambda: self._sum_totals(self._export_totals(AGENT_ID)) == self._sum_books(AGENT_ID))
        unsynced_codes = self._serve_customers(terminal, AGENT_ID)
        terminal.call_method("sync_to_disk", 60)
        self._serve_customers(library, LIBRARY_ID)
        library.call_method("sync_to_disk", 60)
        self._cut_power(targets)
        self._wait_for_delivery()
        self._remove_lost_prints(unsynced_codes)
        for client in (terminal, library):
            assert not self._serves_offer(client, recalled_id), f"{recalled_id} is served again"
        self._resume_replicas(targets)
        merged_sequence = self._chain.admin.get_store(UPLOADER_ID).merged_sequence
        assert merged_sequence >= sequence, f"the acknowledged sequence {sequence} is lost"
        paused_ids = {each.offer_id for each in self._chain.admin.get_catalogue().offers if each.is_paused}
        assert recalled_id in paused_ids, f"the confirmed pause of {recalled_id} is lost"

    def check_bill(self) -> int:
        """Return the number of prints."""
        for client in (self._terminal, self._library):
            client.process.communicate()
        self._agent.process.terminate()
        self._agent.process.wait()
        last_totals = self._sum_totals(*map(self._export_totals, (AGENT_ID, LIBRARY_ID)))
        expected, bill = self._sum_books(AGENT_ID, LIBRARY_ID), self._sum_totals(self._directory / "exports")
        assert bill == expected, f"the bill is {bill}, and the books have {expected}"
        assert last_totals == expected, f"the stores have {last_totals}, and the books have {expected}"
        return len(self._prints)

    def check_recalls_without_a_database(self) -> None:
        """`recalls.backup` alone must survive a cut that follows a recall."""
        self._library.start_process()
        self._chain.run_command("offers", "pause", BILLED_IDS[0])
        wait_until(lambda: not self._serves_offer(self._library, BILLED_IDS[0]))
        wait_for_commit(lambda: self._library.call_method("get_save_progress"))
        self._set_replicas_paused(True)
        self._cut_power(("library",), lost_pattern="store.sqlite3*")
        assert not self._serves_offer(self._library, BILLED_IDS[0]), "recalls.backup has lost a recall"

    def _serves_offer(self, client: ClientProcess, offer_id: str) -> bool:
        decision = client.call_method("select_offer", [offer_id])
        if decision["offer_id"] is not None:
            self._prints[decision["code"]] = LIBRARY_ID if client is self._library else AGENT_ID, offer_id
            client.call_method("sync_to_disk", 60)
            if client is self._terminal:
                wait_until(lambda: self._sum_totals(self._export_totals(AGENT_ID)) == self._sum_books(AGENT_ID))
        return decision["offer_id"] is not None

    def _serve_customers(self, client: ClientProcess, store_id: str) -> list[str]:
        """Return the new coupons' codes. Some redemptions are of earlier coupons, and some are repeated."""
        codes = []
        for _ in range(CHECKOUT_COUNT):
            decision = client.call_method("select_offer", [self._random.choice(BILLED_IDS)])
            codes.append(decision["code"])
            self._prints[codes[-1]] = store_id, decision["offer_id"]
            code = self._random.choice([code for code, (each, _) in self._prints.items() if each == store_id])
            if code not in self._probed_codes:
                client.call_method("record_outcome", code, True)
                self._redeemed_codes.add(code)
        return codes

    def _remove_lost_prints(self, codes: list[str]) -> None:
        for code in codes:
            if self._call_agent("/v2/outcomes", {"decision_id": code, "redeemed": False})["result"] == "unknown":
                del self._prints[code]
        self._probed_codes.update(codes)

    def _wait_for_delivery(self) -> None:
        """Wait until the terminal is connected to the running agent, and has repeated what earlier ones had taken."""

        def is_delivered() -> bool:
            try:
                agent_id = self._call_agent("/v2/ranking")["offers_revision"][0]
            except OSError:
                return False
            return self._terminal.call_method("has_delivered", agent_id)

        wait_until(is_delivered)

    def _call_agent(self, path: str, message: object = None) -> dict:
        body = None if message is None else json.dumps(message).encode()
        with build_opener(ProxyHandler({})).open(Request(self._url + path, body)) as response:
            return json.load(response)

    def _set_replicas_paused(self, is_paused: bool) -> None:
        cluster = self._chain.cluster
        for index in range(len(self._replica_disks)):
            cluster.pause_replica(index) if is_paused else cluster.resume_replica(index)

    def _resume_replicas(self, targets: tuple[str, ...]) -> None:
        if "replicas" in targets:
            for index in range(len(self._replica_disks)):
                self._chain.cluster.start_replica(index)
        self._set_replicas_paused(False)
        self._chain.cluster.wait_until_ready()

    def _cut_power(self, targets: tuple[str, ...], lost_pattern: str | None = None) -> None:
        """The replicas are paused. Every other target restarts."""
        processes = [self._processes[name] for name in targets if name != "replicas"]
        disks = [each.disk for each in processes] + self._replica_disks * ("replicas" in targets)
        for each in processes:
            each.process.send_signal(signal.SIGSTOP)
            os.waitpid(each.process.pid, os.WUNTRACED)
        for disk in disks:
            (disk.path / "unsynced").write_text(content := str(self._random.random()))
            disk.copy_image()
        for each in processes:
            each.kill_process()
        for index in range(len(self._replica_disks)) if "replicas" in targets else ():
            self._chain.cluster.kill_replica(index)
        for disk in disks:
            disk.mount_copy()
            for path in disk.path.rglob(lost_pattern) if lost_pattern else ():
                path.unlink()
        self.lost_file_count += not (path := disks[-1].path / "unsynced").exists() or path.read_text() != content
        change_boot_id(self._directory)
        for each in processes:
            each.start_process()

    def _export_totals(self, store_id: str) -> Path:
        path = self._directory / "exports" / f"{len(list((self._directory / 'exports').iterdir()))}.csv"
        path.write_text(self._chain.run_command("coupons", "totals", self._chain.get_store_path(store_id)))
        return path

    def _sum_totals(self, *paths: Path) -> dict[tuple[str, str], tuple[int, int]]:
        output = self._chain.run_command("coupons", "totals", *paths, "--by=store_id", "--by=offer_id")
        rows = [row for row in csv.reader(io.StringIO(output)) if len(row) == 4][1:]
        return {(store_id, offer_id): (int(prints), int(count)) for store_id, offer_id, prints, count in rows}

    def _sum_books(self, *store_ids: str) -> dict[tuple[str, str], tuple[int, int]]:
        prints = Counter(key for key in self._prints.values() if key[0] in store_ids)
        redemptions = Counter(key for code, key in self._prints.items() if code in self._redeemed_codes)
        return {key: (count, redemptions[key]) for key, count in prints.items()}


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--seed", default=0)
@click.option("--cuts", "cut_count", type=click.IntRange(1), default=len(TARGETS))
def main(seed: int, cut_count: int) -> None:
    enter_namespace()
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        run = Run(Path(name), stack, seed, cut_count)
        for index in range(cut_count):
            run.run_round(index)
        print_count = run.check_bill()
        run.check_recalls_without_a_database()
        assert run.lost_file_count, "no cut has lost an unsynced file"
    click.echo(f"The bill has exactly the books' {print_count} prints after {cut_count} power cuts.")


if __name__ == "__main__":
    main()
