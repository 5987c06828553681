# K507: on a link that drops after a few kB, recalls and removed tags never arrived

- **Found by** an independent tester (a model).
- **Cause.** The offer state came first and whole, and had a hash for each distinct filter. A changed profile came only together with the model.
- **Fix.** The offer state has only what the change withdraws, in pages of 560 bytes ([design](../design/withdrawals.md)). A store of 0.4.0 still needs the
  whole state ([N901](n901-old-store-gets-no-offer-state.md)). A new profile comes without a large model. The same mistake was in two more sections: after a lost reply,
  a grant of quotas and a long list of URLs wait for the next one.
- **Test.** `tests/client/test_withdrawals.py`.
- **Cost.** A new profile takes one more request.
