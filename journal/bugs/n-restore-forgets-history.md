# A restore forgot past segments and first contacts

- **Found by** an independent tester (a model) of the operator's tools. A moved store's view lacked its masked increments, and a pilot's
  resent increments had no weight.
- **Cause.** A restore recovered the current settings, but not the history by which views and estimates interpret old increments.
- **Fix.** Each copy also supplies past segments, contacts, enrolment times and past segment limits. A replayed increment adds its cohort's
  segment to its store's.
- **Test.** `test_view_of_a_moved_store_includes_its_masked_increments_after_a_restore` and
  `test_copy_recovers_the_times_by_which_the_estimator_weighs_evidence`.
- **Cost.** Two times and a version per store in each copy.
