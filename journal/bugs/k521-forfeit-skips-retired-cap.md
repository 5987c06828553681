# K521: `resume-caps --forfeit` skipped a retired offer

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** 117 prints of a cap of 60.
- **Cause.** The forfeit read the caps from the catalogue. A cap that was retired, removed, or lowered through a retirement was no longer in it.
- **Fix.** After a restore, every change of the catalogue records the caps that it removes. `--forfeit` and `confirm-caps --later` count those too, and a suspended cap cannot go below them.
- **Test.** tests/coordinator/test_cap_histories.py.
- **Cost.** It needs `upgrade finalize`. A mistyped high cap that was corrected since the restore is forfeited too.
