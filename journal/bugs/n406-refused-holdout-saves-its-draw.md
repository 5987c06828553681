# N406: a refused holdout saved its draw

- **Found by** an independent tester (a model), on unchanged processes.
- **How it showed.** The holdout that followed had the refused command's start.
- **Cause.** The preview lacked the design, and so the consequence of `--existing-system` for quotas.
- **Fix.** The preview has the design.
- **Test.** tests/admin/test_holdout.py.
- **Cost.** None.
