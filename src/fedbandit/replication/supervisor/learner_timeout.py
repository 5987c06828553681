"""Limits how long one learner keeps other replicas from copying the log. etcd permits only one."""

import time

from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor.local_member import LocalMember
from fedbandit.replication.supervisor.messages import GetReport, Report
from fedbandit.replication.supervisor.peers import Peers

INITIAL_RUNNING_TIMEOUT_S = 60.0
"""It doubles whenever it expires, so that the transfer of any database eventually has enough time."""
REQUEST_GAP_S = 60.0
"""A waiting replica repeats its request sooner. After a longer gap, a new wait begins with the initial timeout."""


class LearnerTimeout:
    def __init__(self, local: LocalMember, peers: Peers) -> None:
        self._local = local
        self._peers = peers
        self._running_timeout_s = INITIAL_RUNNING_TIMEOUT_S
        self._peer_url = ""
        """Identifies the learner, since one that keeps failing receives a new member ID each time."""
        self._first_request_s = self._last_request_s = 0.0

    async def require_expiry(self, peer_url: str) -> None:
        """Raise LogUnavailableError unless the learner at `peer_url` has kept another replica waiting for too long."""
        configuration, now_s = self._local.configuration, time.monotonic()
        if now_s > self._last_request_s + REQUEST_GAP_S:
            self._peer_url, self._running_timeout_s = "", INITIAL_RUNNING_TIMEOUT_S
        if peer_url != self._peer_url:
            self._peer_url, self._first_request_s = peer_url, now_s
        self._last_request_s = now_s
        name = next((member.name for member in configuration.members if member.peer_url == peer_url), peer_url)
        if now_s > self._first_request_s + self._running_timeout_s:
            self._running_timeout_s *= 2
        elif now_s < self._first_request_s + configuration.grace_period_s or await self._is_running(name):
            raise LogUnavailableError(f"{name} is copying the log, and must finish or time out first")
        self._peer_url = ""

    async def _is_running(self, name: str) -> bool:
        try:
            return (await self._peers.send(name, GetReport(), Report)).is_running
        except LogUnavailableError:
            return False
