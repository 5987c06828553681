"""The next store learner, which has not passed its gate yet. journal/design/store-learner.md has the model and results.

    python -m pytest experiments/store_learner/test_learner.py
    python -m pytest -p experiments.store_learner.plugin tests/client/test_report_timing.py
    python -m experiments.store_learner.scenarios [--product]
    python -m benchmarks.regret quick -l experiments.store_learner.learners:create_federated

`population` and `store_kernels` replace the modules of `fedbandit.simulation`, and the others those of
`fedbandit.learning.store`. `landing.patch` has what then changes in the docs, the tests and the other experiments.
"""
