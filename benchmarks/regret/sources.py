"""Immutable copies of the source that a run imports, so that editing the working tree cannot change a run."""

import functools
import hashlib
import io
import os
import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

ROOT = Path(__file__).parents[2]
LOCAL_CACHE_DIRECTORY = ROOT / ".regret-cache"
RELEASES = {"0.1.0": "ce64bd3", "0.2.0": "fb9d3b9", "0.3.0": "da033c8"}
RESULT_SOURCES = ("experiments", *(f"src/fedbandit/{name}" for name in ("learning", "privacy", "simulation")))
"""The directories on which a simulated result depends."""


@functools.cache
def identify_source(revision: str) -> str:
    """Return the commit that `revision` names, or for an empty `revision` a hash of the working tree."""
    if revision in RELEASES:
        return RELEASES[revision]
    if revision:
        command = ["git", "rev-parse", "--verify", "--quiet", "--short=7", f"{revision}^{{commit}}"]
        if commit := subprocess.run(command, cwd=ROOT, capture_output=True, text=True).stdout.strip():
            return commit
        raise ValueError(f"revision {revision!r} is no release and no commit")
    paths = sorted(path for directory in RESULT_SOURCES for path in (ROOT / directory).rglob("*.py"))
    return "tree-" + hashlib.sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()[:12]


def _copy_working_tree(directory: Path) -> None:
    """The copy shares the working tree's numba cache, whose entries are keyed by their source."""
    for name in ("src", "experiments", "benchmarks"):
        shutil.copytree(ROOT / name, directory / name, ignore=shutil.ignore_patterns("__pycache__", "*.egg-info"))
    for initializer in (ROOT / "src/fedbandit/simulation").rglob("__init__.py"):
        cache = initializer.with_name("__pycache__")
        cache.mkdir(exist_ok=True)
        (directory / cache.relative_to(ROOT)).symlink_to(cache)


def _extract_commit(commit: str, directory: Path) -> None:
    archive = subprocess.run(["git", "archive", commit], cwd=ROOT, capture_output=True, check=True).stdout
    with tarfile.open(fileobj=io.BytesIO(archive)) as file:
        file.extractall(directory, filter="data")


def copy_source(revision: str) -> Path:
    """Return a directory with the source of `revision`, or of the working tree if that is empty."""
    identifier = identify_source(revision)
    directory = LOCAL_CACHE_DIRECTORY / "sources" / identifier
    if not directory.exists():
        directory.parent.mkdir(parents=True, exist_ok=True)
        fill_directory = functools.partial(_extract_commit, identifier) if revision else _copy_working_tree
        with tempfile.TemporaryDirectory(dir=directory.parent) as temporary:
            fill_directory(Path(temporary) / identifier)
            if not directory.exists():  # Another process may have made the same copy.
                os.rename(Path(temporary) / identifier, directory)
    return directory
