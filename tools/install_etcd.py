"""Install conda-forge's etcd into the running virtual environment, without root, unless a supported etcd exists."""

import sys
from pathlib import Path

from conda_forge import exit_process, install_packages

from fedbandit.replication.configuration import is_etcd_available
from fedbandit.replication.etcd.versions import SUPPORTED_RANGES, SUPPORTED_VERSIONS_TEXT

REQUIREMENT = "etcd " + "|".join(f">={start},<{end}" for start, end in SUPPORTED_RANGES)


def install_etcd(environment_directory: Path) -> None:
    prefix = environment_directory / "etcd"
    install_packages(prefix, [REQUIREMENT], f"Install it yourself ({SUPPORTED_VERSIONS_TEXT}).")
    link = environment_directory / "bin" / "etcd"
    link.unlink(missing_ok=True)
    link.symlink_to(prefix / "bin" / "etcd")


if __name__ == "__main__" and not is_etcd_available():
    install_etcd(Path(sys.prefix))
    exit_process(0)
