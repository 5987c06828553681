"""Imported by the fork server, so that thousands of store processes share what it has loaded."""

import gc

from fedbandit.privacy.noise import NoisePool
from tests.faults import store_process  # noqa: F401
from tests.faults.planner import BASE_COST

NoisePool().add_noise([0], BASE_COST)
gc.freeze()
