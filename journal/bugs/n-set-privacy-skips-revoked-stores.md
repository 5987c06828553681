# `set-privacy` skipped revoked stores

A lead from an independent tester (a model) of the operator's tools. A revoked store that later got a token was back in
the old privacy mode.

**Cause.** The mode was recorded only for a valid token, and the next token inherits the last record and the file's
settings.

**Fix.** The mode is recorded for every token of the store, and written to a revoked store's existing file.

**Test.** `test_privacy_mode_of_a_revoked_store_applies_to_its_next_token`.

**Cost.** None.
