# K449: a store with a read-only disk forgets a recall at an offline restart (no fix)

- **Found by** an independent tester (a model).
- **Why no fix exists.** Take two stores with equal files on read-only disks. One receives a recall, and the other none. Both reboot without a link.
  They now have the same files, memory and inputs, so they serve the same offers. Either the first serves the recalled offer, or the second withholds
  offers that nobody recalled, and then every offer, since any may be the recalled one. That breaks the promise that a store decides offline and with a disk fault.
- **What bounds it.** `max_view_age_s` lets the operator choose withholding for an offer. A terminal with `state_path` keeps the recall, and decides alone.
  A full disk is covered, because `recalls.backup` is allocated in advance.
- **Considered.** A copy in `/dev/shm` would survive a restart of the process but no reboot, and the shipped unit would need another writable path that other users can reach.
- **Test.** `test_recall_that_no_write_has_saved_is_forgotten_until_a_view_or_max_view_age_s` shows the limit and its bound.
- **Check.** An independent tester (a model) found the proof sound only for a reboot. A `RuntimeDirectory=` that systemd preserves would cover a restart of the process, so that case is an open bug.
