# K562: one request without a token stopped every store

- **Found by** an independent tester (a model). The holder of any backup signed a witness that proved a rollback.
- **Cause.** The key derived from `cluster_id`, which every backup holds and no command replaces, and the witness was read before the token.
- **Fix.** Replicas sign with `shared.key`, which is derived from the authority's key and written with their certificates. `certificates rotate-authority` replaces it. A replica without the file keeps the old key, but takes a witness only from an authenticated store, and `status` warns.
- **Test.** `test_holder_of_a_backup_cannot_stop_the_cluster`.
- **Rejected.** A key in the replicated state would have to be stripped from backups, and a restore could then not verify the witness of a higher epoch. Requiring a token with the secret key too would hide a rollback to before a rotation.
- **Cost.** While replicas have different keys, as during that rolling restart, one ignores another's witnesses.
