"""Requests to the local etcd member, which fail as soon as the leader changes.

etcd itself waits several seconds for a proposal that it forwarded to a failed leader.
"""

import asyncio
import time
from collections.abc import Callable, Sequence
from typing import Any

import grpc
from aetcd import rpc

from fedbandit.replication.log import LogUnavailableError

BUSY_POLL_INTERVAL_S = 0.025
IDLE_POLL_INTERVAL_S = 0.25
# Longer than etcd's internal request timeout at the default election timeout.
READ_INDEX_RECOVERY_S = 8.0

_CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_retries", 0),
    ("grpc.http2.bdp_probe", 0),
    ("grpc.http2.lookahead_bytes", 4 << 20),
    ("grpc.default_authority", "localhost"),
)
_EMPTY_WRITE = rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=b"absent"))


class EtcdClient:
    def __init__(self, target: str, timeout_s: float, on_change: Callable[[], None] = lambda: None) -> None:
        self._channel = grpc.aio.insecure_channel(target, options=_CHANNEL_OPTIONS)
        self._kv = rpc.KVStub(self._channel)
        self._watch = rpc.WatchStub(self._channel)
        self._cluster = rpc.ClusterStub(self._channel)
        self._maintenance = rpc.MaintenanceStub(self._channel)
        self.timeout_s = timeout_s
        self._on_change = on_change
        self._call_start_times: dict[Any, float] = {}
        self._read_index_recovery_time = 0.0
        self._is_closed = False
        self.member_id = 0
        self.leader_id = 0
        """0 while the member knows no leader, or does not answer."""
        self.term = 0
        self.is_learner = False
        self._monitor_task = asyncio.create_task(self._monitor_leader())

    @property
    def is_leader(self) -> bool:
        return self.leader_id == self.member_id != 0

    async def close(self) -> None:
        self._is_closed = True
        self.leader_id = 0
        self._monitor_task.cancel()
        await self._channel.close()

    async def put(self, key: bytes, value: bytes) -> Any:
        """Return the response header."""
        return (await self._call(self._kv.Put, rpc.PutRequest(key=key, value=value))).header

    async def read(self, key: bytes, *, keys_only: bool = False) -> Any | None:
        """Return the current key-value pair, confirmed by a quorum."""
        request = rpc.RangeRequest(key=key, keys_only=keys_only)
        if time.monotonic() > self._read_index_recovery_time:
            response = await self._call(self._kv.Range, request)
        else:
            # In etcd 3.4, one ReadIndex message that is lost in an election delays all later reads. A write does not.
            transaction = rpc.TxnRequest(success=[rpc.RequestOp(request_range=request), _EMPTY_WRITE])
            response = (await self._call(self._kv.Txn, transaction)).responses[0].response_range
        return response.kvs[0] if response.kvs else None

    async def read_local(self, key: bytes, revision: int = 0) -> Any | None:
        """Return this member's key-value pair as of `revision` (0: its latest), without a quorum."""
        response = await self._call(self._kv.Range, rpc.RangeRequest(key=key, revision=revision, serializable=True))
        return response.kvs[0] if response.kvs else None

    async def compare_and_put(
        self, key: bytes, previous: Any | None, value: bytes, deleted_ranges: Sequence[tuple[bytes, bytes]] = ()
    ) -> bool:
        """Write `value` and delete the key ranges, atomically, if `key` is unchanged since `previous` was read."""
        comparison = rpc.Compare(key=key, target=rpc.Compare.MOD, mod_revision=previous.mod_revision if previous else 0)
        operations = [rpc.RequestOp(request_put=rpc.PutRequest(key=key, value=value))] + [
            rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=start, range_end=end))
            for start, end in deleted_ranges
        ]
        response = await self._call(self._kv.Txn, rpc.TxnRequest(compare=[comparison], success=operations))
        return bool(response.succeeded)

    async def compact(self, revision: int) -> None:
        await self._call(self._kv.Compact, rpc.CompactionRequest(revision=revision))

    def watch(self, key: bytes, start_revision: int) -> "Watch":
        self._require_open()
        request = rpc.WatchRequest(create_request=rpc.WatchCreateRequest(key=key, start_revision=start_revision))
        return Watch(self._watch.Watch(iter([request])))

    async def list_members(self) -> list[Any]:
        """Return the membership that this member has applied. It is current after a `read`."""
        return list((await self._call(self._cluster.MemberList, rpc.MemberListRequest())).members)

    async def add_learner(self, peer_url: str) -> list[Any]:
        request = rpc.MemberAddRequest(peerURLs=[peer_url], isLearner=True)
        return list((await self._call(self._cluster.MemberAdd, request)).members)

    async def promote_learner(self, member_id: int) -> None:
        await self._call(self._cluster.MemberPromote, rpc.MemberPromoteRequest(ID=member_id))

    async def remove_member(self, member_id: int) -> None:
        await self._call(self._cluster.MemberRemove, rpc.MemberRemoveRequest(ID=member_id))

    async def move_leader(self, member_id: int) -> None:
        self._require_open()
        await _await_reply(
            self._maintenance.MoveLeader(rpc.MoveLeaderRequest(targetID=member_id), timeout=self.timeout_s)
        )
        await self.refresh_status()

    def _require_open(self) -> None:
        if self._is_closed:
            raise LogUnavailableError("the local etcd member has stopped")

    async def _call(self, method: Callable[..., Any], request: Any) -> Any:
        self._require_open()
        call = method(request, timeout=self.timeout_s)
        self._call_start_times[call] = time.monotonic()
        try:
            return await _await_reply(call)
        except LogUnavailableError:
            self._read_index_recovery_time = time.monotonic() + READ_INDEX_RECOVERY_S
            raise
        finally:
            del self._call_start_times[call]

    async def _monitor_leader(self) -> None:
        next_poll_time = 0.0
        while True:
            now = time.monotonic()
            oldest_start_time = next(iter(self._call_start_times.values()), now)
            if not self.leader_id or now >= next_poll_time or now - oldest_start_time > BUSY_POLL_INTERVAL_S:
                await self.refresh_status()
                next_poll_time = now + IDLE_POLL_INTERVAL_S
            await asyncio.sleep(BUSY_POLL_INTERVAL_S)

    async def refresh_status(self) -> None:
        previous = (self.leader_id, self.term)
        try:
            self._require_open()
            status = await _await_reply(
                self._maintenance.Status(rpc.StatusRequest(), timeout=self.timeout_s, wait_for_ready=True)
            )
        except LogUnavailableError:
            self.leader_id = 0
        else:
            self.member_id, self.is_learner = status.header.member_id, status.isLearner
            self.leader_id, self.term = status.leader, status.raftTerm
        if (self.leader_id, self.term) != previous:
            self._read_index_recovery_time = time.monotonic() + READ_INDEX_RECOVERY_S
            for call in self._call_start_times:
                call.cancel()
            self._on_change()


class Watch:
    def __init__(self, call: Any) -> None:
        self._call = call

    async def read(self) -> Any:
        response = await _await_reply(self._call.read())
        if response is grpc.aio.EOF:
            raise LogUnavailableError("etcd closed the watch")
        return response

    def close(self) -> None:
        self._call.cancel()


async def _await_reply(call: Any) -> Any:
    task = asyncio.current_task()
    assert task is not None
    cancellation_count = task.cancelling()
    try:
        return await call
    except grpc.aio.AioRpcError as error:
        raise LogUnavailableError(f"etcd request failed: {error.details()}") from None
    except asyncio.CancelledError:
        # grpc raises this for a cancelled call as well as for a cancelled task.
        if task.cancelling() > cancellation_count:
            raise
        raise LogUnavailableError("the leader changed, or the local etcd member stopped") from None
