# A replica could crash while it started

- **Found by** a developer (a model), through one failure of `test_replace_a_replica_and_grow_to_five` and the kernel's log.
- **Symptom.** A segmentation fault in libuv's `heap_remove`, without a line in the replica's log.
- **Cause.** After a failed connection, grpclib leaves its deadline's timer to a generator's finalizer. While etcd starts, connections fail, and
  another thread imports modules and triggers garbage collections. That thread then changed uvloop's timers while the loop ran.
- **Fix.** Calls to etcd use `asyncio.timeout` instead of grpclib's deadline.
- **Tests.** `test_failed_connection_leaves_no_timer_to_the_garbage_collector`. With 100 failing clients and a thread that collects all the time,
  one of six runs of 25 s crashed before the fix, and none of six after it.
- **Cost.** etcd learns of a timeout from the stream's reset, not from a header.
