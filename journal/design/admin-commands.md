# Admin commands: crash safety, restores and the store path

## An import must never strand a store without its token

The cluster holds token hashes, and the store needs the token. Two systems change, and either can fail first.

| Option | Why not, or why |
|---|---|
| Write `store.toml`, sync, then enrol | Needs a sync of 120,000 files and directories. A repeat must parse them all to find their tokens. |
| Enrol, then write | A crash in between loses the tokens. A repeat cannot tell "lost" from "delivered and deleted". |
| Derive each token from one secret | Stateless, but rotation needs a generation counter per store in the state machine. |
| Record the tokens in one SQLite transaction, enrol, then write files from the hashes that the cluster reports (chosen) | One sync. Every file is a function of the cluster and the records, so a repeat or a lost file ends in the same state. |

The choice also gave `stores write-configs`, which new replica addresses and a new authority need anyway.

## A restore must not bring back a revoked token

Stores recover the increments that a backup lacks, but nothing recovered the operator's own changes. A store enrolled
after the backup was locked out, and a revoked token worked again. Comparing the restored state with the `store.toml`
files would miss revocations, exclusions and offers. Repeating the changes through the API after the start leaves a
window in which a revoked token works.

Each command therefore records its change, with the cluster's epoch and change count, before it sends it. A restore
applies the later records to the new genesis, offline. The option `--changes` is required, because forgetting it would
be silent. The limit: changes made through the API or from another directory are not recorded.

## Rotating the authority

The first plan was the usual one: send every store a bundle of both authorities, then reissue. The coordinator cannot
see which stores have the bundle, so the switch would cut off an unknown number. With a cross certificate the order no
longer matters. It costs one more certificate in each handshake, and only after a rotation.

## Keeping admin work off the store path

`python -m benchmarks.admin_commands` downloads views without a pause while each command runs, and reports the longest
wait. Reports over all stores copy two dictionaries and then yield after every 500 stores: `status` at 120,000 stores
leaves the longest wait at 13-20 ms, against 11 ms for a command that reads no store.

The one long wait is an import of 120,000 new stores, which is a single atomic command. It was 2.1 s (one replica). On a
loaded machine its parts took: JSON decoding 0.27 s, a check that the command decodes 0.27 s, a plan before the proposal
0.21 s, decoding from the log 0.25 s, and applying it 0.24 s. The plan was redundant, because applying validates again.
Without it the wait is 1.1-1.4 s (three replicas; the two were not run alternately, and the plan explains only part of the
difference). Staging the import over many commands would remove the rest, at the price of staged state in snapshots. For
something that a chain does once, it was not built. A repeated import sends only the differences.

The slowest commands are those that write one directory and one 6 KB file per store. Per store, two runs of 30,000:

| Writer | 1 thread | 4 threads |
|---|---|---|
| pathlib and `open` (kept) | 102, 125 µs | 244, 293 µs |
| bare `os.mkdir`, `os.open`, `os.write` | 100, 118 µs | 71, 86 µs |

The guess that pathlib was the cost was wrong: the time is the kernel's. Threads gain 30% at best and lose with
pathlib. An import instead skips the files that exist, which makes a repeat about five times faster than the first run.

## When the budget runs out

The first forecast extrapolated each store's spending, and showed the first and the median store. On a running cluster
of 600 stores it said "now" for both after four hours: 391 stores had spent everything on one increment and 209 nothing.
A store has no spending rate. The forecast now divides the chain's remaining budget by the chain's spending in the last day.

## Command times of release 0.1.0

`python -m benchmarks.admin_commands --stores N`: three replicas and 60 offers on one otherwise idle 32-vCPU AMD EPYC
virtual machine, on commit `7482c21`: median (worst) of three runs, Python's start included. The wait is the longest time that a store's download
took meanwhile, at the same replica; without a command it is about one round, 20 ms.

| Command | Seconds, 12,000 stores | Seconds, 120,000 | Wait in ms, 12,000 | Wait in ms, 120,000 |
|---|---|---|---|---|
| `stores import --dry-run` | 0.8 (1.3) | 2.9 (3.0) | 46 (56) | 332 (370) |
| `stores import`, all new | 3.0 (3.7) | 21.1 (21.4) | 95 (106) | 542 (637) |
| `stores import`, repeated | 1.0 (1.3) | 3.8 (4.0) | 40 (43) | 189 (245) |
| `stores write-configs` | 2.7 (2.9) | 22.1 (22.4) | 39 (41) | 194 (221) |
| `stores list` | 0.7 (0.9) | 1.8 (1.9) | 41 (46) | 189 (199) |
| `stores rotate-token` | 0.7 (0.9) | 1.0 (1.0) | 41 (41) | 40 (44) |
| `offers pause` | 0.8 (0.8) | 1.2 (1.3) | 36 (37) | 46 (64) |
| `offers rank` | 0.6 (0.6) | 0.7 (0.8) | 36 (38) | 37 (91) |
| `status` | 0.6 (0.6) | 0.8 (1.1) | 32 (33) | 33 (110) |
| `backup create` | 0.8 (0.9) | 1.0 (1.2) | 36 (40) | 45 (65) |
| the dashboard page | 0.03 (0.04) | 0.15 (0.20) | 23 (23) | 29 (29) |
| `backup restore` | 0.8 (0.9) | 1.0 (1.1) |  |  |
| `init` with the stores | 2.6 (2.6) | 21.0 (22.0) |  |  |

The slowest commands spend most of their time in the file system, about 100 µs for each `store.toml`. An import is
one atomic command, so every replica pauses while it applies a large one. Split the file to shorten that pause.

## Where a restore finds the settings

Offers, stores, tokens, budgets, users and the audit trail come from these sources, whoever made the change:

| Source | Written |
|---|---|
| `settings.backup` beside each `replica.toml` | By each change, whose reply says if a majority has it. Set `settings_path` to keep it on another disk than `data`, and add its directory to the unit's `ReadWritePaths`. `status` warns while it cannot be written, and a file that cannot be read is not replaced |
| The log of the restoring replica | It is used up to the first entry whose replay crashes or takes 60 s. The command names what it left out |
| The copy in `changes.sqlite` | By `backup create`, and by each change and `status`. Above 1 MB, those two renew it only after a change from elsewhere |
| The confirmed commands in `changes.sqlite` | By each change. Those after the newest copy are repeated |

Start the restored replica first, and then every other surviving one. A copy that arrives later, even after further restores,
supplies each field that no newer change has set. An import sets only the columns of its file, and undoes no pause or retirement.
