# A store's clock, disk, resolver and process

Fourteen reproductions lost outcomes or served a wrong offer on ce64bd3. They had five causes.

## The wall clock was trusted across a reboot

One boot in 1970 and the next with the right time added 57 years to elapsed time, which evicted every decision.

| Option | Why not |
|---|---|
| Evict on proven time only | Windows would still close early, so increments would count open coupons as not redeemed |
| Add downtime only when the coordinator confirms it | Elapsed time jumps at the first view, which closes the windows of decisions made since the boot. A store without views would count no nights |
| Accept up to 3 days; apply the rest only to dates and view age | Chosen. An error in the safe direction keeps windows open longer |

The downtime is the lower plausible result of two hypotheses: the clock has its old error, or none. Until the next view
the store keeps following the wall clock, because a machine without a real-time clock boots at its shutdown time and is
corrected later. A suspend needed only `CLOCK_BOOTTIME`. A paused virtual machine looks like a jump of the wall clock, and
is corrected by the next view.

## Reading needed SQLite's locks

Exclusive mode avoided the shared-memory file on a full disk, but failed beside a reader and on a read-only disk. The
directory's lock already excludes writers, so the store now reads without locks (`unix-none`, or `immutable` without a log).
The schema is compared with its definition: 2,024 flipped bits each give the same records or a `StorageError`.

## Faults failed open

- A store whose writes failed sent no request, so a full disk hid recalls. It now downloads, and uses an unsaved view only
  to withhold offers, because its version could go backward after a restart. The durability checker had inferred a
  successful write from a later request, and now reads the status.
- Blocklist: persisting the last good list would miss the line that was just added. Withholding everything for one
  accented letter would stop a store's coupons. So an unknown encoding withholds the listed ASCII IDs and all others that
  are not ASCII, and only an unreadable file withholds everything.
- `max_view_age_s` pauses an offer instead of moving its end date, which is also the learner's horizon. It has no default:
  P4 promises decisions through a partition of any length, and only the operator knows which offers can be recalled.

## Saving shared a thread with a blocking call

With a 10 s resolver timeout, the oldest lost outcome was 8.1 s old; with a resolver thread, 0.8 s. The terminal had the
same fault, and got a storage thread. With one row per report it writes 8.8 kB for a new report beside 20,000 queued ones.

## Limits were fixed counts

Retention follows the longest window, and the cap of 3,000,000 entries now applies only to closed windows. At 2.5 checkouts
a second that cap was 14 days. A deadline per request would not have stopped 512 reconnecting slow peers, so a full agent
evicts a connection that has completed no request.

## Each disk fault as handled

| Fault | The store | Recovery |
|---|---|---|
| Full or read-only disk, or no response from it for 15 s | Decides from the saved view, obeys recalls, uploads nothing. On a full disk, the preallocated `recalls.backup` keeps them across a restart | Automatic |
| File deleted, replaced or overwritten | The same | Restart |
| An `-events` file deleted or unreadable | A crash loses what followed the last commit, up to 10 s | Restart |
| `-wal` or `-shm` file deleted | Saves its commits again with the next write | Automatic. If the store ends first, its next start recovers the log from the hard link `store.sqlite3.link`, provided that `store.sqlite3` is unchanged. On a read-only disk, the state then counts as unreadable |
| File damaged, too new, or unreadable for 1.3 s at the start | Decides from new views, saves only their recalls, uploads nothing | Repair the disk and restart. If the error stays: stop, move `store.sqlite3*` away, and start with the link up. Keep `recalls.backup` and `charges.backup`, so that the store obeys its recalls and goes on sharing |

`blocklist.txt` in the state directory lists offer IDs, one per line, and applies within a second. If it is not UTF-8,
  non-ASCII IDs are withheld too. If it is unreadable or a dangling link, or a read blocks for 5 s, all offers are.

## A terminal's faults as handled

| Event | Behaviour |
|---|---|
| A checkout times out | The terminal decides alone and withdraws the checkout. The agent forgets its own decision, and logs a `withdrawal` |
| The view or the active offers change | The checkout waits, within `timeout_s`, until the new ranking is fetched and saved. While it is unsaved, decisions obey it but report the saved `view_version`, so that a restart cannot lower the version |
| The agent has an older view | The terminal decides alone until the agent has caught up, and still obeys the agent's recalls and blocklist, and delivers its reports. For a new chain, delete `state_path` |
| A restart without the agent | The ranking's age includes the downtime that the wall clock shows, also after a later correction. While that clock is behind, offers with an end or a `max_view_age_s` are withheld |
| A backlog on a slow link | Batches shrink to about a second each. Refreshes and checkouts use other connections |
