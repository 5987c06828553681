# The installers aborted at exit

**Symptom.** At a load average of 240 on 32 cores, `tools/install_python.py` installed everything and then exited with SIGABRT in 4 of 8 runs.
`tools/install_etcd.py` had the same code, so `make demo` could fail on a busy machine without etcd.

**Cause.** Not confirmed by a core dump. py-rattler completes its futures from tokio threads, and pyo3-async-runtimes has no shutdown
(its issue 40), so such a thread can take the GIL while the interpreter is being finalized.

**Fix.** Both installers end with `os._exit`. 16 of 16 runs then passed under a similar load. A sleep would only have narrowed the race.
There is no test, because it needs the network and an overloaded machine.
