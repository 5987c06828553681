# The demo no longer fits 12,000 stores into 32,768 process IDs (open)

- **Found by** a developer (a model) who ran `fedbandit demo --stores 12000 --real-time`.
- **Symptom.** The demo refuses to start, because it needs 60,300 processes and threads. 0.2.0 ran that fleet on one machine.
- **Cause.** The fixes for hung disks and blocking files gave each store more threads.
- **Not tried.** There is no fix and no test yet.
- **Cost.** None.
