# One late nightly import made a store drop its best offer

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** With an import one day late, inside a 7-day window, the best offer had none of that day's checkouts.
- **Cause:** A bucket older than all earlier delays counted as fully reported, so the missing batch was a fall to 0.
- **Fix:** Within its window, a bucket may lack a share of its reports that falls with the square of its age over the
  mean delay.
- **Test:** `test_store_keeps_its_best_offer_while_a_nightly_import_is_a_day_late`.
- **Cost:** With nightly imports, a real fall to 0 is believed about a day later. Immediate reports are unaffected.
