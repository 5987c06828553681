# A late copy of the settings undid `confirm-new`

- **Found by** an independent tester (a model) of the operator's tools. The store was unconfirmed again, and spent its budget at its first start.
- **Cause.** Each copy marked every account as recovered.
- **Fix.** A confirmation holds for its epoch, unless a copy shows a grant.
- **Test.** `test_confirmation_of_a_new_store_holds_unless_the_copy_shows_a_grant`.
- **Cost.** None.
