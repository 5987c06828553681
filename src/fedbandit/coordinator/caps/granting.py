"""The leader's loop that logs the rounds of tranches."""

import asyncio
import contextlib
import time

from fedbandit.coordinator.caps.planning import plan_grants
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.pacing import SLICE_S, wait_for_turn

POLL_INTERVAL_S = 0.2
MAX_IDLE_DUTY_CYCLE = 0.005
"""Of the checks that find nothing to grant, as for an offer whose limits leave it no store."""


async def grant_quotas(group_commit: GroupCommit[CoordinatorMachine]) -> None:
    machine = group_commit.replicated.machine
    while True:
        await group_commit.wait_for_leadership()
        state, command, busy_s, start_s = machine.state, None, 0.0, time.thread_time()
        quotas, change_count = state.quotas, state.change_count
        for command in plan_grants(state):
            if command is None and (slice_s := time.thread_time() - start_s) > SLICE_S:
                await wait_for_turn()
                busy_s, start_s = busy_s + slice_s, time.thread_time()
                if machine.state.quotas is not quotas:  # A snapshot or a new epoch has replaced it.
                    break
        busy_s += time.thread_time() - start_s
        if command is not None:
            with contextlib.suppress(LogUnavailableError):
                await group_commit.commit(command)
        next_check_s = time.monotonic() + (busy_s / MAX_IDLE_DUTY_CYCLE if command is None else 0.0)
        await asyncio.sleep(POLL_INTERVAL_S)
        while time.monotonic() < next_check_s and machine.state.change_count == change_count:
            await asyncio.sleep(POLL_INTERVAL_S)
