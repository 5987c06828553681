# A held reply cancelled `request_sync()`

- **Found by** a developer (a model), in the code.
- **Symptom.** If the reply to a held download had already arrived, the call started no download, and the view was from before it.
- **Cause.** The call only made the download due, and that reply's view scheduled the next one anew. Other downloads were not affected,
  because the next step reads the call.
- **Fix.** The schedule keeps the call until a request starts.
- **Test.** `test_reply_that_has_already_arrived_does_not_satisfy_request_sync`.
- **Cost.** One more download in that case.
