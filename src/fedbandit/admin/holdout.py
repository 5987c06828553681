"""Draws the holdout, and keeps the draw on the operator's machine.

Invariant: a draw is on disk before the cluster learns it, and is not drawn again until it has been stopped.
"""

import itertools
import random
from collections.abc import Mapping
from pathlib import Path

import msgspec

from fedbandit.coordinator.holdout.assignment import STORES_PER_GROUP, Assignment, Block
from fedbandit.protocol.errors import ConfigurationError, InputError
from fedbandit.protocol.files import write_atomically

FILE_NAME = "holdout.json"


def draw_blocks(
    traffic: Mapping[str, float], segments: Mapping[str, str], share: float, random_source: random.Random
) -> list[Block]:
    """Sort each segment's stores by traffic, cut them into blocks, and draw two stores of each block.

    Segments that are smaller than a block are pooled.
    """
    block_size = round(STORES_PER_GROUP / share)
    if len(traffic) < block_size:
        raise InputError(f"--share {share:g} needs at least {block_size:,} stores, and the file lists {len(traffic):,}")
    ordered = sorted(traffic, key=lambda store_id: (segments[store_id], traffic[store_id]))
    groups = [list(group) for _, group in itertools.groupby(ordered, segments.__getitem__)]
    strata = sorted((group for group in groups if len(group) >= block_size), key=len)
    pooled = [store_id for group in groups if len(group) < block_size for store_id in group]
    if len(pooled) < block_size:
        pooled += strata.pop(0)
    blocks = []
    for stratum in [*strata, sorted(pooled, key=traffic.__getitem__)]:
        block_count = round(len(stratum) / block_size)
        block_count = min(block_count, len(stratum) // (2 * STORES_PER_GROUP))
        bounds = [len(stratum) * index // block_count for index in range(block_count + 1)]
        for start, end in itertools.pairwise(bounds):
            store_ids = random_source.sample(stratum[start:end], end - start)
            blocks.append(Block(store_ids[:STORES_PER_GROUP], store_ids[STORES_PER_GROUP:]))
    return blocks


def load_assignment(path: Path) -> Assignment:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Assignment)
    except FileNotFoundError:
        raise InputError(f"{path} does not exist; `fedbandit holdout start` writes it") from None
    except msgspec.DecodeError as error:
        raise ConfigurationError(f"invalid holdout file {path}: {error}") from error


def save_assignment(path: Path, assignment: Assignment) -> None:
    write_atomically(path, msgspec.json.format(msgspec.json.encode(assignment)))
