# A first deployment from the docs alone

A model that had not written the code followed README.md and docs/ without opening src/, made common mistakes on purpose,
and only then read the code to fix what it had found.

## Set-up

A fresh clone and `pip install .`; seven network namespaces on one machine (the operator, five replica hosts and an
aggregator), with host names and separate directories. Local `rsync` and plain processes replaced ssh and systemd, so
**the systemd units and the `apt-get` and `useradd` steps were not run**. The chain had 13 stores.

These worked as written: `make install` and the README's commands; enrolment; the library; the agent with curl, the
JavaScript example, TLS and a token; a terminal whose agent is killed; the blocklist; offer changes and the count of
outdated stores; token and authority rotation; the dashboard in headless Chromium; `promtool check metrics`; replacing a
replica; growing to five; a restore; a forced start after losing three of five. No mistake produced a traceback.

The hardest case was a restore after all five disks were deleted, from a backup older than the aggregator, an enrolment
and two rotations of the admin token. All 7 increments (6 masked) had returned after about two minutes, each once.

## Wrong or silent results

| Finding | Cause | Change |
|---|---|---|
| After `token rotate`, `status --wait` failed with "unauthenticated" once in a rolling restart, and again while growing to five. The documented loop then stops | A replica that replays its log checks the token against an earlier state | The probe waits for readiness before it believes a refusal |
| Importing `City` when `city` is enrolled moved the store to a new, empty segment | Spellings were compared only within the file | The enrolled spelling is used, with a warning |
| A terminal restarted while the agent was down served no offer, and its queue was gone | Both were only in memory | `state_path` |
| `select_offer([1])` returned no offer, and `record_outcome(decision, True)` returned `UNKNOWN`, although the docs promise `InputError` | Elements and the ID were not checked | Both raise. The check costs 0.4 µs for 30 offers |
| A mistyped `replicas add --host` put two replicas on one host, on other ports | Meant for clusters on one machine | Refused without `--port` |
| `finish-rotation` said "Removed the old authority" when there had never been a rotation | No check | Refused |
| Found in the code: an offer `007` that a spreadsheet saved as `7` would be added again | Only store IDs were checked | One check for both |
| `backup restore` on the operator's copy of a replica's directory reported success | It cannot know its host, for example behind NAT | It names the directory and the host. It is still not refused |

The first one did not reproduce in two plain restarts: it needs a probe during the replay. Its test uses a fake link.

## Missing

| Finding | Change |
|---|---|
| No command switched enrolled stores to an aggregator, and `write-configs` discards a manual edit | `stores set-privacy` |
| The agent answered 411 to a chunked body, and 400 to the null `decision_id` that it had issued | Both are accepted |
| `https://REPLICA:8440/` was a 404 | It redirects to the dashboard |
| No word on installing in a store, the agent's certificate or systemd unit, `fedbandit audit` in client.md, the aggregator's order of steps, or a restore onto new hosts | Added |
| The README's commands leave keys in an untracked `chain/` | Ignored by git |

## Confusing

| Finding | Change |
|---|---|
| `status` called a running replica that waits for the others `down` | `waiting` |
| Errors began with `malformed:` or `not_found:`, and one printed Unix times | The message alone, with dates |
| "the token is missing or wrong" did not say which | It names `admin.toml` |
| `--config` refused the deployment directory | Accepted |
| An `.xlsx` file got advice on encodings; a file without any known column got "no such line" | Each names its cause |
| A repeated `replicas add` said "only 3 replicas can grow, by 2 hosts; got 5 replicas and 2 hosts" | It points to `replicas replace` |
| The epoch jumps from 1 to a ten-digit number, and a restarted replica has no `position` to compare before a forced start | Documented |
| The dashboard's picture showed a budget that ran out in 49 minutes | Retaken about 40 hours into a 67-hour demo of `week` with 400 stores |

## Spreadsheets

The example files were rewritten in 70 (offers) and 51 (stores) ways. None was misread. These were refused although they
have one meaning, and are now read: a segment in another case or width or with a final period (3), thousands separators
in `outcome_window_s` (3), full-width digits (1), and a final totals row without a name (1). `expires` and `expiry`
were ignored with a warning, which left offers without an end; they now mean `end`.

Still refused, with the line and the cause: a date's serial number (the 1900 and 1904 systems differ by four years), a row
of units under the header, a Markdown fence, control characters, and cells that are empty or not numbers.

## The terminal's state

| Option | Trade-off |
|---|---|
| A default file in the home directory | Needs no argument, but several terminals on a machine would share it, and a library would write where nobody asked |
| One row for each report | Writes are proportional to the change, but the queue and the table must agree through resends and overflow |
| **One SQLite row with the whole state, in a file that the caller names** | One atomic write and a lock from SQLite. It rewrites the whole queue after each change |

Encoding takes 0.1-0.2 ms for 1,000 reports and 7-23 ms for the limit of 200,000, during which a checkout waits for the
GIL. A save took 120-400 ms of the background thread at either size, on a machine with a load average over 250.

## Not changed

- **The forecast extrapolates the launch.** In the demo above it said "runs out in 15 h" at about hour 25, after 10
  hours without any increment. It becomes useful once the launch is more than a day old.
- **An import of 120,000 new stores still pauses the replicas for 1.3 s.** The time is spread over four steps that each
  hold the GIL ([admin-commands.md](admin-commands.md)), so a thread would not help, and batches would not be atomic.
- **`aggregator connect` does not contact the aggregator,** and the aggregator has no `status` command.
- **`fedbandit serve` with an aggregator's `replica.toml`** fails only when it has loaded the snapshot, with "the
  coordinator's snapshot has 1 parts". A wrong kind of TOML file is reported by its first unknown or missing field.
- **A saved view that does not decode marks the store's whole state as damaged,** although it could be downloaded again.
  The trial hit this by upgrading between two commits whose model formats differed under one version number. A release
  that changes the model must keep reading the earlier format.
- **The JavaScript example** keeps its queue in memory and takes no eligible offers.

## Second trial

Another model followed the README and the pages on operations, the client and the agent, on one machine. The 70 and 51 rewritten
spreadsheets were again all read correctly or refused with the cause. A restore, a new authority, growth to five replicas and a moved
deployment directory worked.

| Finding | Change |
|---|---|
| An offer ID from a numpy array made the decision log raise before each commit, so outcomes were not saved. `TerminalClient` used the same encoder | A subclass of `str` is encoded as a string |
| A store whose state directory was deleted kept writing to the unlinked file, without an error | Each commit checks the inode. The store stops synchronizing and says so |
| A blocklist line in the wrong case, in quotes or with a comment blocked nothing, silently | `last_error` names a line that matches no offer |
| A second `cluster up` took the first one's answers for its own, and then restarted its replicas forever | It checks the ports first |
| `audit` of a store that had never run said "unable to open database file" | It names the cause |
| A demo without an upload reported P1 and P3 as passed | It says that those checks saw no increment |
