# N5: a terminal ignored a clock correction after its start

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** It understated its view's age, and served ended offers.
- **Cause.** The wall clock was read once, and the next save dated the ranking by that reading.
- **Fix.** A restored ranking keeps its wall time and the age that terminals have measured. Each offline decision takes the greater age, and withholds ending offers while the wall clock is behind.
- **Tests.** `test_corrected_clock_gives_the_true_age`.
- **Cost.** An offline terminal rewrites its ranking once a minute.
