# A free port that browsers refuse

- **Found by** CI: two browser tests got `ERR_UNSAFE_PORT` for a replica on port 6566.
- **Cause.** `find_free_ports` could return one of the Fetch standard's bad ports. The demo's pages would fail there too.
- **Fix.** It skips them.
- **Test.** `test_free_ports_exclude_those_that_browsers_refuse`.
