# A held reply delayed the blocklist

- **Found by** an independent tester (a model), as a lead: on a loaded machine, a blocklist took 1.3 s.
- **Cause.** A held reply just before a snapshot skips that slot, and with it the blocklist's reload, for up to 1.8 s in all.
- **Fix.** The step that skips a slot reloads the blocklist too.
- **Test.** `test_blocklist_applies_within_a_second_whenever_a_held_reply_arrives`.
- **Cost.** One more read of the blocklist in such a step.
