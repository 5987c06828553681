# K39: A restore omitted changes from the API, and applied failed commands

- **Found by** an independent tester (a model) of the operator's tools. Revoked tokens worked again.
- **Cause.** The only source was the operator's list of requests, written before their outcome was known.
- **Fix.** Each replica and the operator keep a copy of the settings, and the newest wins. Only confirmed records are repeated, at
  their logged time.
- **Test.** `tests/admin/test_recovery.py`, `tests/coordinator/test_restore_histories.py` (800 further seeds found one more bug,
  in the period of a resend).
- **Cost.** A file per replica.
- **Open.** A change in no surviving copy has no record. A copy that arrives after new changes is ignored for the fields
  that those set ([details](n-late-copy-loses-revocation.md)).
  No fix can recover a change without a record, so `test_restore_keeps_a_change_of_the_api_that_is_in_no_copy_of_the_settings`
  is expected to fail.
