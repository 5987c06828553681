"""Install conda-forge's etcd into the running virtual environment, without root."""

import asyncio
import sys
from pathlib import Path

import rattler
from rattler.exceptions import GatewayError, SolverError


async def install_etcd(environment_directory: Path) -> None:
    prefix = environment_directory / "etcd"
    try:
        records = await rattler.solve(["conda-forge"], ["etcd >=3.4"], virtual_packages=rattler.VirtualPackage.detect())
    except (SolverError, GatewayError) as error:
        sys.exit(f"cannot get etcd from conda-forge: {error}\nInstall etcd 3.4 or later with your package manager.")
    await rattler.install(records, prefix, show_progress=False)
    link = environment_directory / "bin" / "etcd"
    link.unlink(missing_ok=True)
    link.symlink_to(prefix / "bin" / "etcd")


if __name__ == "__main__":
    asyncio.run(install_etcd(Path(sys.prefix)))
