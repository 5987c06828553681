# N11: a reused command ID confirmed another change

Found by an independent tester (a model) of the operator's tools. The second change got 200 and was not applied.
Conversely, the repetition of an applied change could get 400.

**Cause.** Outcomes were stored by ID alone, and a request was validated before its ID was looked up.

**Fix.** A receipt holds the change's digest, and another change under its ID gets 400. Only a new ID is validated. An
ID that only a snapshot of 0.2.0 remembers has no digest, and is not checked.

**Test.** `test_reused_command_id_confirms_only_an_applied_change` and
`test_repeated_command_is_confirmed_although_it_is_no_longer_valid`.

**Cost.** None.
