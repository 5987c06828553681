"""Install conda-forge's newest Python that matches a requirement, without root: install_python.py PREFIX REQUIREMENT"""

import asyncio
import sys
from pathlib import Path

import rattler
from rattler.exceptions import GatewayError, SolverError


async def install_python(prefix: Path, requirement: str) -> None:
    requirements = [requirement, "python-gil"]  # The dependencies have no wheels for the free-threaded build.
    try:
        records = await rattler.solve(["conda-forge"], requirements, virtual_packages=rattler.VirtualPackage.detect())
    except (SolverError, GatewayError) as error:
        sys.exit(f"cannot get {requirement} from conda-forge: {error}")
    await rattler.install(records, prefix, show_progress=False)


if __name__ == "__main__":
    asyncio.run(install_python(Path(sys.argv[1]).absolute(), sys.argv[2]))
