"""Checks the models with Spin. The rules must hold, and each weaker variant must violate an assertion."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple


class Case(NamedTuple):
    replica_count: int
    max_term: int
    weakening: str | None = None
    model_name: str = "start_rules"
    faulty_name: str | None = None
    """The member whose disk is lost, in a model whose members differ."""


LONG_CASES = [
    Case(5, 3),
    Case(5, 2, None, "growth", "D"),
    *(Case(3, 3, None, "fencing", faulty_name) for faulty_name in "BC"),
]
CASES = [
    Case(5, 2, None, "growth", "B"),
    Case(3, 3, "UNCOMMITTED_MARKER", "fencing", "B"),
    Case(5, 2),
    Case(3, 4),
    *(
        Case(replica_count, 2, weakening)
        for replica_count in (3, 5)
        for weakening in ("UNGATED", "NO_BARRIER", "START_ALL", "HIDE_FAILING_LOG")
    ),
    # With five replicas this needs two unreachable members, and the model has one.
    Case(3, 2, "MAJORITY_OF_REPORTS"),
    *(
        Case(5, 2, weakening)
        for weakening in ("ADMISSION_KEEPS_TERM", "ONLY_BEST_LOG", "NO_TERM_SKIP", "SKIP_ONLY_REPORTED_TERMS")
    ),
    *(Case(3, 2, None, "fencing", faulty_name) for faulty_name in "BC"),
    *(
        Case(3, 2, weakening, "fencing", "B")
        for weakening in (
            "NO_MARKER",
            "IGNORE_REMOVED_LOG",
            "IGNORE_PROMOTED_LOG",
            "FENCE_IN_ONE_LOG",
            "IGNORE_PENDING_PROMOTION",
            "REJOIN_WITHOUT_THIRD",
            "CAMPAIGN_BEFORE_REPLAY",
        )
    ),
    *(
        Case(5, 2, weakening, "growth", "B")
        for weakening in ("COUNT_LEARNER_LOGS", "SECOND_BEST_LOG", "THIRD_KEEPS_LOG")
    ),
    *(
        Case(replica_count, 1, weakening, "forced_start")
        for replica_count in (3, 5)
        for weakening in (None, "ANY_MAJORITY", "START_ALL_REPORTED")
    ),
    *(
        Case(3, 1, weakening, "verification")
        for weakening in (
            None,
            "SOURCE_SKIPS_CHECKSUMS",
            "SOURCE_SKIPS_COMPARISON",
            "UNVERIFIED_REJOIN",
            "UNVERIFIED_COLD_START",
            "UNVERIFIED_RECEIPT",
        )
    ),
]


def run_verifier(case: Case) -> str:
    macros = [f"-DREPLICA_COUNT={case.replica_count}", f"-DMAX_TERM={case.max_term}"]
    if case.weakening:
        macros.append(f"-DWEAK_{case.weakening}")
    if case.faulty_name:
        macros.append(f"-DFAULTY={case.faulty_name}")
    model_path = Path(__file__).with_name(f"{case.model_name}.pml")
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["spin", *macros, "-a", shutil.copy(model_path, directory)], cwd=directory, check=True)
        subprocess.run(["gcc", "-O2", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"], cwd=directory, check=True)
        return subprocess.run(["./pan", "-m100000", "-w26"], cwd=directory, capture_output=True, text=True).stdout


def check_case(case: Case) -> bool:
    start_s = time.monotonic()
    output = run_verifier(case)
    if "assertion violated" in output:
        result = "violated"
    elif "errors: 0" in output and not re.search("too small|not completed|out of memory", output):
        result = "holds"
    else:
        result = f"inconclusive\n{output}"
    is_expected = result == ("violated" if case.weakening else "holds")
    state_count = "".join(re.findall(r"(\S+) states, stored", output))
    print(
        f"{'ok  ' if is_expected else 'FAIL'} {case.model_name}, {case.replica_count} replicas, {case.max_term} terms, "
        f"{f'disk of {case.faulty_name}, ' if case.faulty_name else ''}"
        f"{case.weakening or 'all rules'}: {result} ({state_count} states, {time.monotonic() - start_s:.0f} s)",
        flush=True,
    )
    return is_expected


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--long", action="store_true", help="also check more terms (about 12 minutes and 12 GB)")
    cases = LONG_CASES + CASES if parser.parse_args().long else CASES
    if not (shutil.which("spin") and shutil.which("gcc")):
        sys.exit("the model check needs spin and gcc on PATH")
    with ThreadPoolExecutor(max_workers=4) as executor:
        sys.exit(not all(list(executor.map(check_case, cases))))
