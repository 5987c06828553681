"""Install conda-forge's etcd into the running virtual environment, without root, unless a supported etcd exists."""

import asyncio
import sys
from pathlib import Path

import rattler
from rattler.exceptions import GatewayError, SolverError

from fedbandit.replication.configuration import is_etcd_available
from fedbandit.replication.etcd.versions import SUPPORTED_RANGES, SUPPORTED_VERSIONS_TEXT

REQUIREMENT = "etcd " + "|".join(f">={start},<{end}" for start, end in SUPPORTED_RANGES)


async def install_etcd(environment_directory: Path) -> None:
    prefix = environment_directory / "etcd"
    try:
        records = await rattler.solve(["conda-forge"], [REQUIREMENT], virtual_packages=rattler.VirtualPackage.detect())
    except (SolverError, GatewayError) as error:
        sys.exit(f"cannot get etcd from conda-forge: {error}\nInstall it yourself ({SUPPORTED_VERSIONS_TEXT}).")
    await rattler.install(records, prefix, show_progress=False)
    link = environment_directory / "bin" / "etcd"
    link.unlink(missing_ok=True)
    link.symlink_to(prefix / "bin" / "etcd")


if __name__ == "__main__" and not is_etcd_available():
    asyncio.run(install_etcd(Path(sys.prefix)))
