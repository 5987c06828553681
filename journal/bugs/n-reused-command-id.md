# N11: a reused command ID confirmed another change

Found by an independent tester (a model) of the operator's tools. The second change got 200 and was not applied.
Conversely, the repetition of an applied change could get 400.

**Cause.** Outcomes were stored by ID alone, and a request was validated before its ID was looked up.

**Fix.** A receipt holds the change's digest, and another change under its ID gets 400. Only a new ID is validated. An
ID that only a snapshot of 0.2.0 remembers has no digest. A later tester (a model) reused one, so it now gets 200 only if the
change is in effect.

**Test.** `test_reused_command_id_confirms_only_an_applied_change`, `test_command_id_without_a_receipt_confirms_only_a_change_that_is_in_effect` and
`test_repeated_command_is_confirmed_although_it_is_no_longer_valid`.

**Cost.** The repetition of a command from before the upgrade can get 400 if a later change has overridden it.
