"""A fault is a context manager: entering it injects the fault and returns a description, and leaving it heals it."""

import contextlib
import enum
import itertools
import random
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING

from tests.faults.cluster import Cluster
from tests.faults.events import EventWriter, StoreEnrolled
from tests.faults.fleet import Fleet
from tests.faults.probes import BatchProbes, Probes

if TYPE_CHECKING:
    from tests.faults.agent_store import AgentStore


class Requirement(enum.Enum):
    AGGREGATOR = "--privacy distributed"
    RESTORES = "--restores"
    STATE_LOSS = "replicas on this machine, since a load that is run again reuses its lineages"
    REPLICAS = "control of the replica processes"
    PEERS = "at least 3 replicas"
    SINGLE_REPLICA = "--replicas 1"
    NAMESPACES = "user namespaces or root, with unshare and ip"
    STRACE = "strace"
    GATEWAYS = "--gateways"
    LONG_RUN = "--duration 120 or --fault"
    TERMINALS = "an agent on this machine"


@dataclass(frozen=True)
class System:
    """What faults act on. `cluster` is None if the replicas run on other machines."""

    fleet: Fleet
    probes: Probes
    writer: EventWriter
    enrolments: Sequence[StoreEnrolled]
    deployment_directory: Path
    epochs: list[int]
    cluster: Cluster | None = None
    gateways: Cluster | None = None
    aggregator: Cluster | None = None
    aggregator_probes: BatchProbes | None = None
    agent_store: "AgentStore | None" = None
    active_faults: "list[Fault]" = field(default_factory=list)
    """Those that the current round has injected so far."""
    deferred_repairs: list[Callable[[], None]] = field(default_factory=list)
    """They need a quorum, and run once every fault of the round is healed."""
    cap_round_numbers: Iterator[int] = field(default_factory=lambda: itertools.count(1))


@dataclass(frozen=True)
class Fault:
    name: str
    inject: Callable[[System, random.Random], contextlib.AbstractContextManager[str]]
    requirements: frozenset[Requirement]
    exclusion_group: str | None
    """At most one fault of a group is active at a time. The promises cover one lost disk and one wrong clock."""


def define_fault(registry: list[Fault], *requirements: Requirement, exclusion_group: str | None = None):
    def register(generator):
        registry.append(
            Fault(generator.__name__, contextlib.contextmanager(generator), frozenset(requirements), exclusion_group)
        )
        return generator

    return register


@contextlib.contextmanager
def enter_all(contexts: Iterable[contextlib.AbstractContextManager]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for context in contexts:
            stack.enter_context(context)
        yield
