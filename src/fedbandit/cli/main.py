"""Entry point. A subcommand's module is imported only when that subcommand runs."""

import importlib
import os
import pkgutil
from typing import Any, cast

import click

from fedbandit.cli import commands
from fedbandit.protocol.errors import FedbanditError, RecallDeferredError
from fedbandit.protocol.version import VERSION


class LazyGroup(click.Group):
    """Finds subcommands in `fedbandit.cli.commands`, and prints expected errors without a traceback."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(module.name for module in pkgutil.iter_modules(commands.__path__))

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in self.list_commands(ctx):
            return None
        # The matrices are small, so BLAS threads only spin. OpenBLAS reads this when the command imports numpy.
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        return cast(click.Command, importlib.import_module(f"{commands.__name__}.{cmd_name}").command)

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise  # click exits quietly when the reader of standard output has closed it.
        except RecallDeferredError as error:
            return click.echo(str(error))
        except (FedbanditError, OSError) as error:
            raise click.ClickException(str(error)) from error


@click.group(cls=LazyGroup)
@click.version_option(VERSION, prog_name="fedbandit")
def main() -> None:
    """Federated, differentially private coupon selection for a chain of stores."""
