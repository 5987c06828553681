# N507: an empty disk during a growth to five blocks a full restart (open)

- **Found by** an independent tester (a model).
- **How it showed.** Three voters, of which one had an empty disk, did not start while the growth waited.
- **Cause.** The rule that starts three sole voters needs all three logs.
- **Fix.** None tried yet.
- **Test.** `test_three_voters_restart_with_one_empty_disk_while_a_growth_to_five_waits`, an expected failure.
