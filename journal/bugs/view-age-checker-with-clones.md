# The fault tests took a clone's request for a store's first

- **Found by** an independent tester (a model): `python -m tests.faults --seed 840101 --stores 12 --gateways 2 --restores --privacy distributed --duration 200`
  reported a view age of 316.9 s where it expected at most 316.0 s.
- **Cause.** The checker was wrong, and the store right. The store asked at 15.80 s and got version 4416 at 17.33 s. Its clone got the same
  version from a request at 16.94 s. `check_view_age_is_not_overstated` kept the first request in the order of the processes' starts, which was the clone's.
- **Fix.** It keeps the first request of each state directory, and takes the earliest. For a store with one state directory, nothing changes.
  The recorded history then had no violation; the run was not repeated.
- **Test.** `test_view_age_counts_from_the_request_of_the_copy_that_asked_first` failed before.
