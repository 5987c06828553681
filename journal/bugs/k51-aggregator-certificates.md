# K51: The aggregator's certificates could not be renewed

Found by an independent tester (a model) of platforms. An aggregator that was created 830 days earlier did not serve,
and no command renewed it.

**Cause.** The `certificates` commands required an admin.toml.

**Fix.** They also work in an aggregator's directory, where they update link.toml.

**Test.** `tests/admin/test_deployment_files.py`: `test_aggregator_gets_new_certificates`.

**Cost.** None.
