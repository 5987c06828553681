"""Times a change to real stores behind paused ingress workers (journal/bugs/n-recall-behind-paused-workers.md).

python -m experiments.paused_workers --trials 8 [--busy-processes 4] [--full-disk]
"""

import contextlib
import itertools
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click
import psutil

from fedbandit import StoreClient
from fedbandit.coordinator.operator_changes.changes import UpdateOffers
from fedbandit.replication.processes import start_process
from tests.admin.harness import run_chain
from tests.client.test_held_downloads import RarePlanner
from tests.faults import sandbox
from tests.waiting import wait_until

STORE_COUNT = 12
TIMEOUT_S = 60.0
OFFER_ID = "apple"
DISK_BYTES = 32 * 2**20


def time_change(chain, stores, action: str, replica_index: int, lead_s: float, *, stays_paused: bool) -> list[float]:
    """With `stays_paused`, the workers that replace the paused ones are paused too."""

    def pause_children() -> None:
        for child in psutil.Process(chain.cluster.get_pid(replica_index)).children():
            with contextlib.suppress(psutil.Error):
                if child.name() != "etcd":
                    child.suspend()

    pause_children()
    time.sleep(lead_s)
    chain.admin.submit_change(UpdateOffers((OFFER_ID,), is_paused=action == "pause"))
    start_s, delays_s = time.monotonic(), {}
    while len(delays_s) < len(stores) and (elapsed_s := time.monotonic() - start_s) < TIMEOUT_S:
        for index, store in enumerate(stores):
            if any(each.offer_id == OFFER_ID for each in store.get_ranking()) == (action == "resume"):
                delays_s.setdefault(index, round(elapsed_s, 1))
        if stays_paused:
            pause_children()
        time.sleep(0.1)
    chain.cluster.resume_replica(replica_index)
    chain.cluster.wait_until_ready()
    return sorted(delays_s.values()) + [float("inf")] * (len(stores) - len(delays_s))


@click.command(context_settings={"show_default": True})
@click.option("--trials", "trial_count", default=4, help="Resumptions and recalls, in turn.")
@click.option("--busy-processes", "busy_count", default=0, help="They overload this process's CPUs.")
@click.option("--full-disk", "is_disk_full", is_flag=True, help="The stores'. It needs user namespaces.")
@click.option("--seed", default=0)
def main(trial_count: int, busy_count: int, is_disk_full: bool, seed: int) -> None:
    if is_disk_full:
        sandbox.enter_sandbox()
        if not sandbox.is_in_sandbox():
            raise click.UsageError("--full-disk needs user namespaces")
    segments, random_source = {f"{index:03}": "all" for index in range(STORE_COUNT)}, random.Random(seed)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        chain, disk = stack.enter_context(run_chain(directory / "chain", 3, stores=segments)), directory / "stores"
        chain.run_command("offers", "pause", OFFER_ID)  # The stores' saved views then lack the offer.
        if is_disk_full:
            sandbox.mount_disk(disk, DISK_BYTES)
            stack.callback(sandbox.run_command, "umount", "--lazy", disk)
        paths = [shutil.copytree(chain.get_store_path(each).parent, disk / each) / "store.toml" for each in segments]
        stores = [stack.enter_context(StoreClient.open(path, planner=RarePlanner())) for path in paths]
        wait_until(lambda: all(store.get_status().view_version for store in stores))
        while is_disk_full and not all(store.get_status().storage_error for store in stores):
            with contextlib.suppress(OSError), (disk / "ballast").open("ab", buffering=0) as file:
                file.write(bytes(DISK_BYTES))
            for store in stores * 200:  # Their files have free space, which decisions use up.
                store.select_offer()
            time.sleep(0.1)
        for _ in range(busy_count):
            process = start_process([sys.executable, "-c", "while True: pass"], stdin=subprocess.DEVNULL)
            stack.callback(process.kill)
        for action in itertools.islice(itertools.cycle(["resume", "pause"]), trial_count):
            time.sleep(random_source.uniform(2, 8))
            index, lead_s = random_source.randrange(3), random_source.choice([0, 0, 3, 19])
            stays_paused = random_source.random() < 0.5
            delays_s = time_change(chain, stores, action, index, lead_s, stays_paused=stays_paused)
            error_count = sum(store.get_status().storage_error is not None for store in stores)
            click.echo(f"{action} {index=} {stays_paused=} {lead_s=} {error_count=}: {delays_s}")


if __name__ == "__main__":
    main()
