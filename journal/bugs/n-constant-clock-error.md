# N4: a slow wall clock hid the downtime of a reboot

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** The view's age was too low by the clock's error, and ended offers were served.
- **Cause.** Of the downtimes under a constant and under a corrected error, the store took the lower.
- **Fix.** It assumes the same error, unless that gives a negative downtime or one that is over 35 days longer.
- **Test.** `test_time.py`, as a property.
- **Cost.** A slow clock that is set during the reboot ages the view by its error, until the next view.
