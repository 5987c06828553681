# The default number of workers ignored a cgroup's CPU quota

- **Found by** an independent tester (a model), from the code.
- **Cause.** It followed the CPU affinity, so a gateway with a quota of 2 CPUs on a large host started 16 workers.
- **Fix.** It follows the lower of the two, as the demo did already.
- **Test.** `tests/server/test_deployment.py` and `tests/demo/test_resources.py`.
- **Cost.** None.
