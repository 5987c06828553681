# etcd did not inherit `ETCD_UNSUPPORTED_ARCH`

**Found by:** a review of the code by a model. It was not run on arm64.

**How it showed:** Upstream builds of 3.4 are said to exit on arm64 without the variable.

**Cause:** etcd starts with an environment of its own.

**Fix:** That one variable is passed on, also to `etcd --version`.

**Test:** `test_etcd_inherits_the_variable_that_permits_an_unsupported_architecture`.

**Cost:** None.
