"""The commands and replicas run in a minimal, locked-down container."""

import ctypes
import errno
import os
import platform
import shutil
import struct
import subprocess
import sys
from pathlib import Path

import pytest

import fedbandit
from fedbandit.replication.configuration import find_etcd
from fedbandit.server.overload import set_syn_filter
from tests.admin.harness import Chain, run_chain, upload_evidence
from tests.waiting import wait_until

pytestmark = pytest.mark.skipif(
    platform.machine() != "x86_64" or os.geteuid() != 0, reason="needs root and the system call numbers of x86-64"
)

MOUNT_SCRIPT = 'mount --bind -o ro "$0" "$0" && mount -t tmpfs -o ro none /dev/shm && exec env -i "$@"'
SETSOCKOPT, SETPRIORITY, SCHED_SETSCHEDULER, SETRLIMIT, SCHED_SETAFFINITY, PRLIMIT = 54, 141, 144, 160, 203, 302
SO_ATTACH_FILTER = 26
PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 22, 2


def refuse_tuning_calls():
    """As systemd's `SystemCallFilter=~@resources` does, for this process and its descendants."""
    load, jump_if_equal = 0x20, 0x15
    refuse, allow = (0x06, 0, 0, 0x50000 | errno.EPERM), (0x06, 0, 0, 0x7FFF0000)
    load_number, load_third_argument = (load, 0, 0, 0), (load, 0, 0, 32)
    instructions = [load_number]
    for number in (SETPRIORITY, SCHED_SETSCHEDULER, SETRLIMIT, SCHED_SETAFFINITY):
        instructions += [(jump_if_equal, 0, 1, number), refuse]
    instructions += [(jump_if_equal, 0, 4, PRLIMIT), load_third_argument, (jump_if_equal, 1, 0, 0), refuse, allow]
    instructions += [(jump_if_equal, 0, 3, SETSOCKOPT), load_third_argument, (jump_if_equal, 0, 1, SO_ATTACH_FILTER)]
    instructions += [refuse, allow]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in instructions))
    descriptor = struct.pack("HP", len(instructions), ctypes.addressof(program))
    assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, descriptor) == 0


def run_restricted(directory, *arguments):
    """Run Python without a writable installation, a home directory, time zones or any program but etcd."""
    (directory / "bin").mkdir(exist_ok=True)
    shutil.copy(find_etcd(), directory / "bin")
    variables = [f"PATH={directory / 'bin'}", f"HOME={os.devnull}", "PYTHONTZPATH=", "OPENBLAS_NUM_THREADS=1"]
    launcher = ["unshare", "--mount", "sh", "-c", MOUNT_SCRIPT, Path(fedbandit.__file__).parent, *variables]
    command = [*launcher, sys.executable, *map(str, arguments)]
    options = {"cwd": Path(__file__).parents[1], "capture_output": True, "text": True}
    result = subprocess.run(command, preexec_fn=refuse_tuning_calls, **options)
    assert result.returncode == 0, result.stderr
    return result.stdout


def serve_chain(directory):
    with run_chain(directory, replica_count=3) as chain:
        chain.run_command("offers", "import", chain.write_file("offers.csv", OFFER_ROWS), "--time-zone", "Asia/Tokyo")
        upload_evidence(chain, "001", "002")
        wait_until(lambda: chain.admin.get_status().estimates_time_s)
        print(chain.admin.get_status().merged_count)


OFFER_ROWS = "offer_id,name,value,end\ntea,Tea,1,2199-12-31\n"


def test_help_lists_every_command(tmp_path):
    assert "simulate" in run_restricted(tmp_path, "-m", "fedbandit", "--help")


def test_three_replicas_merge_uploads_and_publish_estimates(tmp_path):
    assert int(run_restricted(tmp_path, "-m", "tests.test_restricted_host", tmp_path / "chain")) >= 2


def test_forced_start_replays_the_log(tmp_path):
    chain = Chain(tmp_path / "chain", 1)
    arguments = ("force-start", chain.cluster.config_paths[0], "--changes", chain.directory / "changes.sqlite")
    assert "starts from the state of" in run_restricted(tmp_path, "-m", "fedbandit", "replicas", *arguments)


def test_refused_overload_filter_is_no_error(tmp_path):
    program = f"import socket, {set_syn_filter.__module__} as m; m.set_syn_filter(socket.socket(), 1.0)"
    assert run_restricted(tmp_path, "-c", f"{program}; print('serving')") == "serving\n"


if __name__ == "__main__":
    serve_chain(Path(sys.argv[1]))
