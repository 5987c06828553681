# N17: a store on 0.1 never ended a token rotation

Found by an independent tester (a model) of the operator's tools. It stayed on the list of previous tokens, and was
shown as silent.

**Cause.** Only status 200 counted as a contact, and such a store usually gets the refusal that asks for an upgrade.

**Fix.** That refusal counts too. It implies a valid token and a current catalogue.

**Test.** `test_store_with_the_current_offers_ends_its_token_rotation`.

**Cost.** None.
