"""Tables on standard output, and the option --json."""

import contextlib
import sys
import unicodedata
from collections.abc import Iterable, Sequence
from pathlib import Path

import click
import msgspec

from fedbandit.protocol.errors import InputError
from fedbandit.protocol.files import sync_paths

_JSON_STREAM_KEY = f"{__name__}.json_stream"


def _reserve_stdout(context: click.Context, _parameter: click.Parameter, path: Path | None) -> Path | None:
    """With `--json -`, the command's text goes to standard error. A missing directory fails before the command acts."""
    if path is not None and not path.parent.is_dir():
        raise InputError(f"cannot write {path}: {path.parent} is not a directory")
    if path == Path("-"):
        context.meta[_JSON_STREAM_KEY] = sys.stdout
        context.with_resource(contextlib.redirect_stdout(sys.stderr))
    return path


json_option = click.option(
    "--json",
    "json_path",
    type=click.Path(dir_okay=False, allow_dash=True, path_type=Path),
    callback=_reserve_stdout,
    help="Also write the result as JSON to this file, or with - to standard output.",
)
format_option = click.option(
    "--format", "output_format", type=click.Choice(["table", "csv", "json"]), default="table", show_default=True
)


def write_json(path: Path | None, result: object, *, is_private: bool = False) -> None:
    """With `is_private`, only the owner can read a regular file, also one that existed."""
    if path is None:
        return
    data = msgspec.json.format(msgspec.json.encode(result))
    if path == Path("-"):
        click.echo(data, click.get_current_context().meta[_JSON_STREAM_KEY])
        return
    if is_private and (path.is_file() or not path.exists()):
        path.touch(0o600)
        path.chmod(0o600)
    path.write_bytes(data + b"\n")
    if path.is_file():  # Not a pipe or a terminal.
        sync_paths([path, path.resolve().parent], path.parent)


def print_table(titles: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    lines = [list(titles), *(["-" if cell is None else _escape_controls(str(cell)) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    click.echo("\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines))


def _escape_controls(text: str) -> str:
    if text.isprintable():
        return text
    return "".join(repr(each)[1:-1] if unicodedata.category(each) == "Cc" else each for each in text)
