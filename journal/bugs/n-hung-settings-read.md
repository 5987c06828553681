# A hung read of `settings_path` gave no warning, and could stop the leader's work

- **Found by** an independent tester (a model) of the core. A replica that started with that disk became the leader, and no masked upload or estimate followed.
- **Cause.** Only the write had a timer. The start waited for the read without limit, while etcd already ran.
- **Fix.** The read has the timer too. After 10 s the replica starts without its copy, and reports it when a later read returns.
- **Test.** `test_read_that_hangs_is_an_error_and_its_copy_is_reported_when_it_ends`.
- **Cost.** After a restore, a change that only this copy has is missing until then, as with an unreadable copy. `status` warns meanwhile.
