"""Which etcd may run, and on which data. The supervisor reads and writes etcd's files, so no other version starts."""

import functools
import os
import re
import signal
import subprocess
from pathlib import Path
from typing import NamedTuple, Self

from fedbandit.protocol.errors import ConfigurationError

VERSION_TIMEOUT_S = 30


class EtcdVersion(NamedTuple):
    major: int
    minor: int
    patch: int = 0

    def __str__(self) -> str:
        return f"{self.major}.{self.minor}.{self.patch}"

    @classmethod
    def parse(cls, text: str) -> Self | None:
        match = re.search(r"(?i)etcd version: (\d{1,9})\.(\d{1,9})\.(\d{1,9})\b", text)
        return cls(*map(int, match.groups())) if match else None


SUPPORTED_RANGES = ((EtcdVersion(3, 4, 16), EtcdVersion(3, 5)), (EtcdVersion(3, 5, 16), EtcdVersion(3, 6)))
"""Half-open. Each starts at the oldest version on which tests/replication has passed."""
SUPPORTED_VERSIONS_TEXT = "3.4 from 3.4.16, and 3.5 from 3.5.16"

VERSION_ERROR_PATTERN = re.compile("invalid downgrade|cannot be downgraded|too many learner member")
"""What etcd logs when it exits because another version wrote its data."""


def get_inherited_settings() -> dict[str, str]:
    """etcd inherits only the variable without which upstream builds of 3.4 exit on arm64."""
    return {name: value for name, value in os.environ.items() if name == "ETCD_UNSUPPORTED_ARCH"}


def read_etcd_version(executable: Path) -> EtcdVersion:
    """Raise ConfigurationError unless the version is supported. The executable runs again only after it changed."""
    status = executable.stat()
    version = _run_version_command(executable, (status.st_ino, status.st_ctime_ns))
    if not any(start <= version < end for start, end in SUPPORTED_RANGES):
        raise ConfigurationError(f"{executable} is etcd {version}; supported are {SUPPORTED_VERSIONS_TEXT}")
    return version


def validate_upgrade(previous: EtcdVersion | None, version: EtcdVersion) -> None:
    """Raise ConfigurationError unless `version` can open the data that `previous` wrote."""
    if previous is None:
        return
    if previous >= SUPPORTED_RANGES[-1][1]:
        remedy = "restore a backup (`fedbandit backup restore`)"
    elif version[:2] < previous[:2]:
        remedy = f"install {previous.major}.{previous.minor} again"
    else:
        return
    raise ConfigurationError(f"etcd {version} cannot open the log of etcd {previous}; {remedy}")


@functools.cache
def _run_version_command(executable: Path, file_signature: object) -> EtcdVersion:
    # For a wrapper script: a timeout also ends its children, and no server starts if it drops its arguments.
    with subprocess.Popen(
        [executable, "--version"],
        env={"PATH": os.pathsep.join(os.get_exec_path()), "ETCD_DATA_DIR": os.devnull, **get_inherited_settings()},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        process_group=0,
        errors="replace",
    ) as process:
        try:
            output, _ = process.communicate(timeout=VERSION_TIMEOUT_S)
        except subprocess.TimeoutExpired as error:
            os.killpg(process.pid, signal.SIGKILL)
            raise ConfigurationError(f"`{executable} --version` did not end in {VERSION_TIMEOUT_S} s") from error
    if version := EtcdVersion.parse(output):
        return version
    raise ConfigurationError(f"`{executable} --version` prints no etcd version: {output[:200]!r}")
