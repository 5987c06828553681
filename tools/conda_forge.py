"""What the installers share."""

import asyncio
import os
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

import rattler
from rattler.exceptions import GatewayError, SolverError


def install_packages(prefix: Path, requirements: Sequence[str], advice: str = "") -> None:
    """End the process with `exit_process` afterwards. `advice` follows the error if `requirements` are unavailable."""

    async def install() -> None:
        records = await rattler.solve(["conda-forge"], requirements, virtual_packages=rattler.VirtualPackage.detect())
        await rattler.install(records, prefix, show_progress=False)

    try:
        asyncio.run(install())
    except (SolverError, GatewayError) as error:
        print(f"cannot get {requirements[0]} from conda-forge: {error}\n{advice}".rstrip(), file=sys.stderr)
        exit_process(1)


def exit_process(exit_code: int) -> NoReturn:
    """Skip the interpreter's finalization, in which rattler's threads can abort the process."""
    sys.stderr.flush()
    os._exit(exit_code)
