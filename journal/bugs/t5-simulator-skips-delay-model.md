# T5: The simulator skipped the stores' delay model

- **Found by:** an independent reviewer (a model) of the tests.
- **Symptom:** The published regret omitted K1 to K4, and the equality test patched the model out.
- **Cause:** The model ran only when a delay was configured.
- **Fix:** It is part of every refresh, in the simulator too.
- **Test:** `test_population_and_store_learner_make_the_same_decisions`, without a patch.
- **Cost:** The simulator compiles and runs more slowly.
