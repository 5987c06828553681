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
