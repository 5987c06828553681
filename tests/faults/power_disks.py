"""Disks that can lose power: ext4 in image files, which hold only what the kernel has written to their loop devices.

It needs root, and a private mount namespace, with which every mount ends.
"""

import os
import shutil
import subprocess
import sys
import uuid
from pathlib import Path

from tests.faults.sandbox import run_command
from tests.waiting import wait_until

UNSHARE_COMMAND = ("unshare", "--mount", "--propagation=private")
_MARKER_VARIABLE = "FEDBANDIT_POWER_NAMESPACE"
_BOOT_ID_PATH = "/proc/sys/kernel/random/boot_id"
_DISK_BYTES = 2**30
"""The images are sparse."""


def can_create_disks() -> bool:
    return (
        os.geteuid() == 0 and os.path.exists("/dev/loop-control") and all(map(shutil.which, ("unshare", "mkfs.ext4")))
    )


def enter_namespace() -> None:
    """Execute this program again in a private mount namespace, unless it is in one."""
    if _MARKER_VARIABLE not in os.environ:
        command = [*UNSHARE_COMMAND, sys.executable, *sys.orig_argv[1:]]
        os.execvpe(command[0], command, os.environ | {_MARKER_VARIABLE: "1"})


def change_boot_id(directory: Path) -> None:
    """Processes that start later see a reboot."""
    is_mounted = (path := directory / "boot_id").exists()
    path.write_text(f"{uuid.uuid4()}\n")
    if not is_mounted:
        run_command("mount", "--bind", path, _BOOT_ID_PATH)


class Disk:
    """Mounted at `path`, with a synced copy of the files that were there."""

    def __init__(self, path: Path, image_directory: Path) -> None:
        self.path, self._image_path = path, image_directory / uuid.uuid4().hex
        self._copy_path = self._image_path.with_suffix(".copy")
        path.mkdir(exist_ok=True)
        with self._image_path.open("wb") as file:
            file.truncate(_DISK_BYTES)
        options = ("-q", "-b4096", "-N4096", "-Jsize=4", "-E", "lazy_itable_init=0,lazy_journal_init=0")
        run_command("mkfs.ext4", *options, "-d", path, self._image_path)
        self._mount_image()

    def copy_image(self) -> None:
        """Call it while every writer is stopped. It repeats the copy until the device has written nothing during it."""
        while True:
            counts = self._read_write_counts()
            run_command("cp", "--sparse=always", self._image_path, self._copy_path)
            if counts == self._read_write_counts() and not counts[1]:
                return

    def mount_copy(self) -> None:
        """Call it after the writers have exited."""
        self.unmount_image()
        self._copy_path.replace(self._image_path)
        self._mount_image()

    def unmount_image(self) -> None:
        wait_until(lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0)

    def _mount_image(self) -> None:
        run_command("mount", "-t", "ext4", "-o", "loop", self._image_path, self.path)

    def _read_write_counts(self) -> tuple[int, int]:
        """Return the completed writes, and the requests in flight."""
        device = self.path.stat().st_dev
        fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
        return int(fields[4]), int(fields[8])
