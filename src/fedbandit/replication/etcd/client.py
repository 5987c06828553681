"""Requests to the local etcd member, which fail as soon as the leader changes.

etcd itself waits several seconds for a proposal that it forwarded to a failed leader.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from aetcd import rpc
from grpclib.client import Channel, StreamStreamMethod, UnaryUnaryMethod
from grpclib.exceptions import GRPCError, StreamTerminatedError
from h2.exceptions import H2Error, NoAvailableStreamIDError

from fedbandit.replication.log import LogUnavailableError

BUSY_POLL_INTERVAL_S = 0.025
IDLE_POLL_INTERVAL_S = 0.5
# Longer than etcd's internal request timeout at the default election timeout.
READ_INDEX_RECOVERY_S = 10.0
MAX_TRANSACTION_OPERATION_COUNT = 128
CONFLICT_KEY = b"conflict"

# grpclib raises AttributeError if etcd closes a connection before its first stream opens.
_CALL_ERRORS = (GRPCError, StreamTerminatedError, H2Error, OSError, AttributeError)
_COMPACTED_MESSAGE = "etcdserver: mvcc: required revision has been compacted"
_ABSENT_KEY = b"absent"
_EMPTY_WRITE = rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=_ABSENT_KEY))
_CONFLICT_WRITE = rpc.RequestOp(request_put=rpc.PutRequest(key=CONFLICT_KEY))
"""A failed comparison takes a revision too. Otherwise one damaged key would shift that member's later positions."""


class CompactedError(LogUnavailableError):
    def __init__(self, revision: int = 0) -> None:
        super().__init__("etcd has compacted the requested revision")
        self.revision = revision
        """The oldest one that etcd retains. Only a watch reports it."""


class EtcdClient:
    def __init__(self, socket_path: str, timeout_s: float, on_change: Callable[[], None] = lambda: None) -> None:
        self._channel = Channel(path=socket_path)
        self.socket_path = socket_path
        self.timeout_s = timeout_s
        self._on_change = on_change
        self._open_calls: set[asyncio.Task[Any]] = set()
        self._has_slow_call = asyncio.Event()
        self._read_index_recovery_time = 0.0
        self._is_closed = False
        self.member_id = self.cluster_id = 0
        self.leader_id = 0
        """0 while the member knows no leader, or does not answer."""
        self.term = 0
        self.is_learner = False
        self.has_space_alarm = False
        self.has_applied_all = False
        """Whether the member has applied every entry that it knows to be committed."""
        self.applied_index = self.revision = 0
        self.last_slow_call_s = -math.inf
        self._monitor_task = asyncio.create_task(self._monitor_leader())

    @property
    def is_leader(self) -> bool:
        return self.leader_id == self.member_id != 0

    def check_monitor(self) -> None:
        """Raise the exception that ended the task which updates `leader_id`, if there is one."""
        if self._monitor_task.done() and not self._is_closed:
            self._monitor_task.result()

    async def close(self) -> None:
        self._is_closed = True
        self.leader_id = 0
        self._monitor_task.cancel()
        self._channel.close()

    async def put(self, key: bytes, value: bytes) -> Any:
        """Return the response header."""
        return (await self._call_method("KV/Put", rpc.PutRequest(key=key, value=value))).header

    async def read(self, key: bytes, *, keys_only: bool = False) -> Any | None:
        """Return the current key-value pair, confirmed by a quorum."""
        request = rpc.RangeRequest(key=key, keys_only=keys_only)
        if time.monotonic() > self._read_index_recovery_time:
            response = await self._call_method("KV/Range", request)
        else:
            # In etcd 3.4, one ReadIndex message that is lost in an election delays all later reads. A write does not.
            transaction = rpc.TxnRequest(success=[rpc.RequestOp(request_range=request), _EMPTY_WRITE])
            response = (await self._call_method("KV/Txn", transaction)).responses[0].response_range
        return response.kvs[0] if response.kvs else None

    async def read_local(self, key: bytes, revision: int = 0) -> Any | None:
        """Return this member's key-value pair as of `revision` (0: its latest), without a quorum."""
        response = await self._call_method("KV/Range", rpc.RangeRequest(key=key, revision=revision, serializable=True))
        return response.kvs[0] if response.kvs else None

    async def list_local_keys(self, key_range: tuple[bytes, bytes], revision: int) -> list[Any]:
        """Return this member's key-value pairs as of `revision`, without their values."""
        start, end = key_range
        request = rpc.RangeRequest(key=start, range_end=end, revision=revision, serializable=True, keys_only=True)
        return list((await self._call_method("KV/Range", request)).kvs)

    async def read_local_revision(self) -> int:
        request = rpc.RangeRequest(key=_ABSENT_KEY, serializable=True)
        return int((await self._call_method("KV/Range", request)).header.revision)

    async def count_local_keys(self, keys: Sequence[bytes], revision: int) -> int:
        """Return how many of `keys` this member's index has as of `revision`."""
        requests = (rpc.RangeRequest(key=key, revision=revision, serializable=True, count_only=True) for key in keys)
        operations, key_count = [rpc.RequestOp(request_range=request) for request in requests], 0
        for start in range(0, len(operations), MAX_TRANSACTION_OPERATION_COUNT):
            transaction = rpc.TxnRequest(success=operations[start : start + MAX_TRANSACTION_OPERATION_COUNT])
            response = await self._call_method("KV/Txn", transaction)
            key_count += sum(item.response_range.count for item in response.responses)
        return key_count

    async def compare_and_put(
        self, key: bytes, previous: Any | None, value: bytes, deleted_ranges: Sequence[tuple[bytes, bytes]] = ()
    ) -> bool:
        """Write `value` and delete the key ranges, atomically, if `key` still has the value of `previous`.

        A revision has no checksum. If a damaged one were compared, the write would succeed on this member alone.
        """
        condition = {"target": "VALUE", "value": previous.value} if previous else {"target": "MOD", "mod_revision": 0}
        comparison = rpc.Compare(key=key, **condition)
        operations = [rpc.RequestOp(request_put=rpc.PutRequest(key=key, value=value))] + [
            rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=start, range_end=end))
            for start, end in deleted_ranges
        ]
        transaction = rpc.TxnRequest(compare=[comparison], success=operations, failure=[_CONFLICT_WRITE])
        response = await self._call_method("KV/Txn", transaction)
        return bool(response.succeeded)

    async def compact(self, revision: int, *, is_physical: bool = False) -> None:
        """If `is_physical`, wait until this member has removed the earlier revisions from its file."""
        await self._call_method("KV/Compact", rpc.CompactionRequest(revision=revision, physical=is_physical))

    async def clear_space_alarms(self) -> None:
        """An alarm is stored in the log, and refuses all writes even after its quota is gone."""
        for alarm in (await self._call_method("Maintenance/Alarm", rpc.AlarmRequest())).alarms:
            request = rpc.AlarmRequest(action="DEACTIVATE", memberID=alarm.memberID, alarm="NOSPACE")
            await self._call_method("Maintenance/Alarm", request)
        await self.refresh_status()

    def watch(self, key: bytes, start_revision: int, range_end: bytes = b"") -> "Watch":
        self._require_open()
        request = rpc.WatchCreateRequest(key=key, range_end=range_end, start_revision=start_revision)
        return Watch(self._channel, rpc.WatchRequest(create_request=request))

    async def list_members(self) -> list[Any]:
        """Return the membership that this member has applied. It is current after a `read`."""
        return list((await self._call_method("Cluster/MemberList", rpc.MemberListRequest())).members)

    async def add_learner(self, peer_url: str) -> list[Any]:
        request = rpc.MemberAddRequest(peerURLs=[peer_url], isLearner=True)
        return list((await self._call_method("Cluster/MemberAdd", request)).members)

    async def promote_learner(self, member_id: int) -> None:
        await self._call_method("Cluster/MemberPromote", rpc.MemberPromoteRequest(ID=member_id))

    async def remove_member(self, member_id: int) -> None:
        await self._call_method("Cluster/MemberRemove", rpc.MemberRemoveRequest(ID=member_id))

    async def update_member(self, member_id: int, peer_urls: Sequence[str]) -> None:
        await self._call_method("Cluster/MemberUpdate", rpc.MemberUpdateRequest(ID=member_id, peerURLs=peer_urls))

    async def move_leader(self, member_id: int) -> None:
        await _await_reply(self._start_call("Maintenance/MoveLeader", rpc.MoveLeaderRequest(targetID=member_id)))
        await self.refresh_status()

    def _require_open(self) -> None:
        if self._is_closed:
            raise LogUnavailableError("the local etcd member has stopped")

    def _start_call(self, name: str, request: Any) -> asyncio.Task[Any]:
        """grpclib reports a failure by cancelling the calling task, so each call has its own."""
        self._require_open()
        reply_type = getattr(rpc, type(request).__name__.replace("Request", "Response"))
        method = UnaryUnaryMethod(self._channel, f"/etcdserverpb.{name}", type(request), reply_type)
        return asyncio.create_task(self._send_request(method, request))

    async def _send_request(self, method: UnaryUnaryMethod[Any, Any], request: Any) -> Any:
        try:
            # After a failed connection, the garbage collector would cancel grpclib's own timer on any thread.
            async with asyncio.timeout(self.timeout_s):
                return await method(request)
        except NoAvailableStreamIDError:
            self._channel.close()  # An HTTP/2 connection carries 2**30 requests. The next call opens another.
            raise

    async def _call_method(self, name: str, request: Any) -> Any:
        call = self._start_call(name, request)
        self._open_calls.add(call)
        timer = asyncio.get_running_loop().call_later(BUSY_POLL_INTERVAL_S, self._record_slow_call)
        try:
            return await _await_reply(call)
        except LogUnavailableError:
            self._read_index_recovery_time = time.monotonic() + READ_INDEX_RECOVERY_S
            raise
        finally:
            timer.cancel()
            self._open_calls.remove(call)
            if not self._open_calls:
                self._has_slow_call.clear()

    def _record_slow_call(self) -> None:
        self.last_slow_call_s = time.monotonic()
        self._has_slow_call.set()

    async def _monitor_leader(self) -> None:
        while True:
            await self.refresh_status()
            if not self.leader_id or self._has_slow_call.is_set():
                await asyncio.sleep(BUSY_POLL_INTERVAL_S)
                continue
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(IDLE_POLL_INTERVAL_S):
                    await self._has_slow_call.wait()

    async def refresh_status(self) -> None:
        previous = (self.leader_id, self.term)
        try:
            status = await _await_reply(self._start_call("Maintenance/Status", rpc.StatusRequest()))
        except LogUnavailableError:
            self.leader_id, self.has_applied_all = 0, False
        else:
            self.member_id, self.is_learner = status.header.member_id, status.isLearner
            self.leader_id, self.term = status.leader, status.raftTerm
            self.cluster_id, self.applied_index = status.header.cluster_id, status.raftAppliedIndex
            self.revision = status.header.revision
            self.has_applied_all = status.raftAppliedIndex >= status.raftIndex
            self.has_space_alarm = any("NOSPACE" in error for error in status.errors)
        if (self.leader_id, self.term) != previous:
            self._read_index_recovery_time = time.monotonic() + READ_INDEX_RECOVERY_S
            for call in self._open_calls:
                call.cancel()
            self._on_change()


class Watch:
    def __init__(self, channel: Channel, request: Any) -> None:
        self._responses: asyncio.Queue[Any] = asyncio.Queue(1)
        self._task = asyncio.create_task(self._receive_responses(channel, request))

    async def read(self) -> Any:
        response = await self._responses.get()
        if isinstance(response, Exception):
            raise response
        return response

    def close(self) -> None:
        self._task.cancel()
        self._responses = asyncio.Queue()  # grpclib can swallow the cancellation, and the task must not block.

    async def _receive_responses(self, channel: Channel, request: Any) -> None:
        method = StreamStreamMethod(channel, "/etcdserverpb.Watch/Watch", rpc.WatchRequest, rpc.WatchResponse)
        failure: Exception = LogUnavailableError("etcd closed the watch")
        try:
            with contextlib.suppress(*_CALL_ERRORS):
                async with method.open() as stream:
                    await stream.send_message(request, end=True)
                    async for response in stream:
                        await self._responses.put(response)
        except Exception as error:
            failure = error
        await self._responses.put(failure)


async def _await_reply(call: Awaitable[Any]) -> Any:
    task = asyncio.current_task()
    assert task is not None
    cancellation_count = task.cancelling()
    try:
        return await call
    except (*_CALL_ERRORS, asyncio.CancelledError) as error:
        if task.cancelling() > cancellation_count:
            raise asyncio.CancelledError from None
        if isinstance(error, asyncio.CancelledError):
            raise LogUnavailableError("the leader changed") from None
        cause = error.message if isinstance(error, GRPCError) else str(error)
        if cause == _COMPACTED_MESSAGE:
            raise CompactedError from None
        raise LogUnavailableError(f"etcd request failed: {cause}") from None
