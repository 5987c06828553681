# N502 to N506: the merge of two histories misjudged what each had written

- **Found by** an independent tester (a model), who checked the fix of K571.
- **Cause.** The merge reads each history's writes from the audit trail, which was made for people.

| | How it showed | What the trail lacked | Fix |
|---|---|---|---|
| N502 | The latest pause was undone | A named offer that already had the value | From cluster version 6, an entry ends with a hidden line of the IDs that it does not list |
| N503 | An import was lost beyond 1,000 stores | The other stores' IDs, so the later import counted as a write of all | The same line |
| N504 | A leaked token was valid again | Nothing: a rotation's overlap was copied from its own history | The overlap is with the other history's token, as for a late copy |
| N505 | A removed tag and a lower default ε returned | Nothing: a profile and a budget were one field each | They are merged by part |
| N506 | The change that had won was named as lost | Which entries the merge had renumbered | The restore leaves those out |

- **What failed.** The IDs as a JSON list made the entry of 25,000 stores 322 kB, against a bound of 200 kB. zlib's output can differ between replicas, and a store's index
  between histories. The IDs are now sorted, and share their prefixes.
- **Test.** `test_merge_equals_both_changes_in_their_order` and `test_merge_keeps_the_part_of_a_value_that_the_later_change_only_copied`.
- **Before the finalization** an entry has no such line, and the trail can also drop it. A restore then takes the IDs from the command's record in `changes.sqlite`. Without a record, it names each offer and store whose dropped value
  may be the later one, and a replica that merges a late copy logs them. The first tests of this passed by accident, because the harness applied every command in format 6.
- **Still open.** Those named values can be wrong: `test_merge_before_the_finalization_keeps_a_repeated_pause_through_the_api`. An import
  that restates a value which its own history already had counts as no write.
