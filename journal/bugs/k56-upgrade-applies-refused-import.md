# K56: an upgrade applied an import that 0.1 had refused

Found by an independent tester (a model) of the operator's tools. After the upgrade, stores were in the segments of a
refused file.

**Cause.** The refused command was in the log, and replayed under 0.2's limit, which ignores empty segments.

**Fix.** The state machine gets each record's format version, and replays format 2 under its own limit. No command field
tells the logs of 0.1 and 0.2 apart. If 0.2 has already applied such an import and has written no snapshot since, 0.3
refuses it again, so the changelog says to upgrade directly.

**Test.** `test_import_replays_under_the_segment_limit_of_its_log_format`.

**Cost.** None.
