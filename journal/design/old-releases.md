# What stays of old releases

**Problem.** 0.3.0 served stores of 0.1 through `/v2`, built three forms of each catalogue, and converted backups back to 0.2. That code caused
four known issues (K213 to K216), and every change of the wire would have had to keep it working.

**Decision.** Stored data of every release opens. Of old programs, only the stores of the previous release are served, while a fleet upgrades.

## Records without an outcome (K213, K214)

Format 2 of `changes.sqlite` recorded a change before its request, and never whether it took effect.

| Option | Result |
|---|---|
| Repeat them all (0.2.0) | Repeats a cancelled command |
| Infer the outcome from the cluster's position (0.3.0) | A rollback by one change looks like a cancelled command, so it was wrong in both directions |
| Skip and name them | By default, a revoked token works again |
| **List those after the newest copy of the settings, and stop until the operator names the applied ones** | Chosen. Nothing is guessed. One `status` on 0.3 or later makes a copy, after which there is no question |

## The flags in logged commands stay

A review proposed to replace seven flags, such as `Reserve.waives_resend_limits`, by the record's format version. Their positions must stay decodable,
two of them vary within format 4, and the rest would save about 30 lines at the risk of a different replay. New rules use the format version.

## Fixtures

The fixture of 0.2.0's logs came from a generator that knew nothing of restores. For 0.3.0, a pytest plugin records the logs of that release's own
tests instead (`tests/compatibility/record_logs.py`), so the fixture has each case that anybody had thought of: 934 logs with 4,617 operator changes, 556 late copies
of the settings and 526 resends, in 0.5 MB. The expected state comes from a replay by the release, not from the test's own state, which tests may have written to.
