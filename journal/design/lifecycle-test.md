# The lifecycle test

Growth, gateways and upgrades each had a test with a fresh chain and a final count of increments. None ran them on one chain,
under the fault harness's checkers, or from the text that an operator follows.

**The docs are the script.** bash runs the shell blocks of `docs/operations.md`. `fedbandit`, `rsync` and `ssh` are functions that pass their
arguments to the harness, which maps the example hosts to network namespaces. Splitting lines with `shlex`, as the first test of gateways does, cannot run a loop.
Each host has its own directory, so a file that a procedure forgets to copy is missing. Growth and upgrades were prose, and became blocks.

**Faults during a step** are those that touch no file. The operator then repeats a command that gives up. Any fault can occur between steps.

**The next build checks the history,** because this one refuses the snapshot of a finalized cluster. For the same reason, restores end with the finalization.

## What "no failed upload" means

A stopping server refuses the uploads that arrive after its last hold has ended, and a starting gateway those that precede its link. The store
then asks its next URL. In one run with 11 stores and three gateways, 16 planned stops refused 24 of 3,919 reservations and uploads. None needed more than two
retries or 0.3 s.

| Rule | Why not |
|---|---|
| No attempt is refused | granian owns the listener, so a worker cannot close it before it exits |
| Every increment is acknowledged in the end | That also holds if all servers stop at once |
| A time limit alone | A loaded machine exceeds it with one timeout |
| **An answer within three retries, or else within 2 s** | |

The server must also exit by itself, with code 0, within the unit's 30 s.

## A false violation

A forced start after the growth failed `check_totals`. The harness had recorded the survivor's position in the replicated log, but views
count on from the embedded log's last one. With that offset added, the same history has no violation.
