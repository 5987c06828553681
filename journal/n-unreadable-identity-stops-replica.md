# A read error on `identity` ends the replica, although `identity.copy` is intact (open)

**Found by:** an independent tester (a model) of the core.

**Trigger:** Reads of `identity` fail with EIO, as on a bad sector.

**Reproduction:** Kill one of three replicas, move its `identity` to PATH and leave a symbolic link. Start it under
`strace -f --trace=read --inject=read:error=EIO --trace-path=PATH`. It repeated in 3 of 3 runs.

**How it showed:** The replica exits with "Error: [Errno 5] Input/output error", which names no file. The others keep
serving. This breaks R3.

**Cause:** `data_directory._read_verified` catches only `FileNotFoundError` and `DamagedDataError`, so `read_identity`
never tries the copy.

**Fix:** None yet. An error on both files should still raise, so that a transient one cannot archive an intact log.
