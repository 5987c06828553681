# The demo no longer fitted 12,000 stores into 32,768 process IDs

- **Found by** a developer (a model) who ran `fedbandit demo --stores 12000 --real-time`.
- **Symptom.** The demo refused to start, because it needed 60,300 processes and threads. 0.2.0 ran that fleet on one machine.
- **Cause.** The fixes for hung disks and blocking files gave each store up to three more threads.
- **Fix.** The demo's stores access their files in the background thread. Real stores keep their workers. Threads that end
  when idle were rejected: on saturated cores most stores wait for one at once, and a replica could then start no thread.
- **Test.** `test_threads_of_12000_stores_fit_the_default_process_limit`.
- **Cost.** The demo does not exercise the workers; the fault tests do. In a fleet of 100 on Python 3.11, a store still takes
  1.4 times the CPU of 0.2.0's, and 9.0 MiB instead of 8.1, so the capacity check reserves 1 MiB more.
