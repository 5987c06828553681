# Rolling upgrades, and growth from one replica

## Problem

Every upgrade stopped all replicas and had no way back. MessagePack decoding ignored a struct's trailing fields, so in a mixed
cluster an old replica would have applied part of a command and diverged. A pilot on one replica could not grow.

## The cluster version

The state has a `cluster_version`. Records and snapshots carry it as their format, instead of the release's own highest one.
Rules already read their record's format, so a new release applies the old rules until `upgrade finalize` logs the new version.
The command checks that every replica and gateway serves with one release, and that `replica_urls` reaches every replica. The replica that logs it checks only its own,
because a replica can go back between any check and the commit; one that cannot read the new version stops and says so.

**What the next release must do**

- Raise `FORMAT_VERSION`, and make each new rule depend on `state.log_format_version`.
- Override `get_min_cluster_version` for a new change, or for a new field that is set. Log any other new command only at that version.
- Append new fields with a default, in structs with `omit_defaults`, so that they are not encoded before the finalization.
- Leave new fields of the state at their defaults until then. The previous release drops them when it reads a snapshot.
- Put no new value into an enumerated field of an admin reply until then: the operator still runs the previous command line.

`tests/admin/next_build.py` is such a release.

**Detecting an unknown field**

| Option | Result |
|---|---|
| `forbid_unknown_fields` on every logged struct | `Offer` and `Catalogue` also go to stores, which must ignore new fields. A forgotten struct would be silent |
| Encode the decoded batch again, and compare the lengths | An integer in a float field gains eight bytes and hides a dropped field |
| Compare the shapes of both encodings | `omit_defaults` can drop a known field from the second one. That false alarm would stop every replica for good |
| Equal bytes, or else walk the untyped batch against the declared types | Chosen. The walk cannot fail on what this release encodes, and batches of the same release skip it |

## The first upgrade that rolled

`tests/compatibility` has the files and the logs of 0.4.0. `tests/faults/rolling_upgrade.py` rolls that release's replicas, aggregator and gateways forward, back and forward, with
stores of both releases, and replays each stopped replica's log with both. Cluster version 6 is raised once, for all new rules. A new field of `Settings` is `UNSET` until then,
because that struct is logged and has no `omit_defaults`.

## From one replica to three

| Question | Options | Choice |
|---|---|---|
| Views' positions must not fall, and etcd's start at 1 | A new epoch, as a forced start makes; or an offset | The offset, in the snapshot's header. A new epoch is a restore to the stores: they resend, and those never seen become unconfirmed |
| How the genesis is built | Replay the log; or put the snapshot and the later entries into it | The second. It needs no state machine, and takes a copy's time |
| Who may begin the log | A forced genesis with empty partners; or three founders as after `init` | Founders. A forced genesis blocks for good if its partner crashes before its first write. The price is that the new replicas need their `data` directory |
| A start with three members and an embedded log | Serve from it until the others answer; or wait | Wait. It can be an old copy of the disk, from before the growth |

An independent tester (a model) found three gaps, each now with a test in `tests/admin/test_growth.py`:

- A single replica compares its log with `settings.backup`, and one with three members did not. A rolled-back disk therefore
  became the genesis, and a pause and a revocation were lost without a message. Checking after the start would be too late,
  because the other two would serve. The check now precedes the conversion.
- A mistyped host had no way back: `replicas replace` removes the founder's marker, a second `replicas add` grows to five, and
  the previous `replica.toml` is overwritten. Keeping the marker in `replace` would give every later replacement one, so
  `replicas cancel-growth` undoes the step instead.
- A replica on a loopback address could convert its log for members that cannot reach it.

An image of the whole machine from before the growth still serves alone, because nothing on it knows of the others and a single
replica has no control port on which they could say so. A store's witness stops it, and `status` fails while it runs.

The running replica keeps serving until both others answer with their markers, so the order of the operator's steps does not matter.
Its log always has the epoch 1, which the new replicas can know without asking. The state keeps its own epoch.

30 runs of `tests/admin/test_growth.py` with further seeds, each with three rounds of kills from the conversion on, ended with one working cluster.
