"""Faults under distributed privacy: every replica fault on the aggregator, and requests that it must not honour."""

import itertools
import random
from dataclasses import replace

from fedbandit.protocol.aggregation import BatchRequest, CohortMember, MaskTerms
from tests.faults import events
from tests.faults.checkers.cohorts import OVERLAP_MEMO
from tests.faults.fault import Fault, Requirement, System, define_fault
from tests.faults.history import History
from tests.faults.replica_faults import REPLICA_FAULTS
from tests.faults.waiting import wait_until

MAX_READ_EVENT_COUNT = 500
MAX_MEMBER_COUNT = 4


def _move_to_aggregator(fault: Fault) -> Fault:
    def inject(system: System, random_source: random.Random):
        return fault.inject(replace(system, cluster=system.aggregator, probes=system.aggregator_probes), random_source)

    group = fault.exclusion_group and f"aggregator {fault.exclusion_group}"
    return Fault(f"aggregator_{fault.name}", inject, fault.requirements | {Requirement.AGGREGATOR}, group)


AGGREGATOR_FAULTS = [_move_to_aggregator(fault) for fault in REPLICA_FAULTS]


def _choose_used_members(system: System, random_source: random.Random) -> tuple[CohortMember, ...]:
    """Return some masked increments that were acknowledged, and are therefore in a batch."""
    paths = sorted(system.fleet.stores[0].assignment.history_directory.glob("store-*"))
    paths = random_source.sample(paths, min(len(paths), 8))
    history = History(itertools.islice(events.read_events(path), MAX_READ_EVENT_COUNT) for path in paths)
    increments = [r.increment for r in history.increments.values() if r.increment.envelope and r.acknowledged_uploads]
    increments = random_source.sample(increments, min(len(increments), random_source.randint(1, MAX_MEMBER_COUNT)))
    return tuple(CohortMember(MaskTerms.from_increment(increment), increment.envelope) for increment in increments)


def _send_used_members(system: System, random_source: random.Random, choose_number) -> str:
    probes = system.aggregator_probes
    wait_until(lambda: probes.batch_count > 1, timeout_s=10)
    members = _choose_used_members(system, random_source)
    answer_count = sum(
        probes.request_batch(url, BatchRequest(choose_number(probes.batch_count), (members,), OVERLAP_MEMO)) is not None
        for url in (probes.replica_urls * 3 if members else ())
    )
    return f"with {len(members)} members, answered {answer_count} times"


@define_fault(AGGREGATOR_FAULTS, Requirement.AGGREGATOR)
def replay_batch_request(system, random_source):
    """Ask for a stored batch with other members, as a coordinator would that wants a second draw of the noise."""
    yield _send_used_members(system, random_source, lambda batch_count: random_source.randint(1, max(1, batch_count)))


@define_fault(AGGREGATOR_FAULTS, Requirement.AGGREGATOR)
def request_overlapping_cohort(system, random_source):
    """Ask for a new batch of used members, as a coordinator would that wants the difference of two sums."""
    yield _send_used_members(system, random_source, lambda batch_count: batch_count + 1)
