"""Both bounds of a cap, in drawn histories."""

import pytest

from tests.client.cap_model import CapModel


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(28))
def test_cap_is_delivered_over_its_period_and_never_exceeded(tmp_path, seed):
    CapModel(tmp_path, seed).run_history()
