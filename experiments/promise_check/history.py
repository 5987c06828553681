"""The history: one file of JSON lines for each process. Times are Unix times of one machine."""

import hashlib
import json
import os
import struct
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from types import SimpleNamespace

CHECKSUM_MODULUS = 2**61 - 1
BUDGET_NANOEPSILON = 10**15
"""So large that a masked increment can pay for noise that is always 0, which makes its sums checkable."""
PLAIN_OFFER_IDS = [f"plain-{index}" for index in range(60)]
RECALL_OFFER_IDS = [f"recall-{index}" for index in range(4)]
AGE_LIMITED_OFFER_ID, MAX_VIEW_AGE_S = "age-limited", 60
PROBED_OFFER_IDS = [*RECALL_OFFER_IDS, AGE_LIMITED_OFFER_ID]
RENEWAL_S = 43.2

Record = SimpleNamespace


class HistoryWriter:
    """Each record is one unbuffered write, so it survives SIGKILL."""

    def __init__(self, directory: Path, **common_fields) -> None:
        self._common_fields = common_fields | {"process": f"{os.getpid()}-{time.time_ns()}"}
        path = directory / f"{self._common_fields['process']}.jsonl"
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def write_record(self, kind: str, **fields) -> None:
        record = {"kind": kind, "time_s": time.time()} | self._common_fields | fields
        os.write(self._descriptor, f"{json.dumps(record)}\n".encode())


class History(defaultdict):
    """The records of each kind, by time. `counts` has what the checks have covered."""

    def __init__(self, records: list[Record]) -> None:
        super().__init__(list)
        self.by_store, self.counts = defaultdict(lambda: defaultdict(list)), Counter()
        self.increments: dict[str, Record] = {}
        for record in records:
            self[record.kind].append(record)
            if hasattr(record, "store_id"):
                self.by_store[record.kind][record.store_id].append(record)


def read_history(directory: Path) -> list[Record]:
    lines = (line for path in directory.glob("*.jsonl") for line in path.read_text().splitlines(keepends=True))
    records = [Record(**json.loads(line)) for line in lines if line.endswith("\n")]
    return sorted(records, key=lambda record: record.time_s)


def compute_plan_id(offer_ids: Iterable[str]) -> int:
    """A plan is a random set of offers, so its ID survives in every copy of the state that has its decisions."""
    return int.from_bytes(hashlib.sha256(" ".join(sorted(offer_ids)).encode()).digest()[:6])


def compute_checksum(rows: Iterable[list]) -> tuple[int, int]:
    """Each row has an offer ID, an increment count, a decision count, a noised count and a noised sum."""
    row_count = fingerprint = 0
    for offer_id, *values in rows:
        weights = struct.unpack("<4Q", hashlib.sha256(offer_id.encode()).digest())
        row_count += values[0]
        fingerprint += sum(weight * value for weight, value in zip(weights, values, strict=True))
    return row_count, fingerprint % CHECKSUM_MODULUS
