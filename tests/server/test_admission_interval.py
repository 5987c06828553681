"""How often a worker's batches update its admission control."""

import asyncio
from unittest.mock import Mock

import pytest

from fedbandit.server.https import ADMISSION_INTERVAL_S, _Batcher
from fedbandit.server.overload import MAX_TLS_LAG_S


@pytest.mark.parametrize(
    ("is_limiting", "is_low", "lag_s", "expected_count"),
    [(False, False, 0.0, 2), (True, False, 0.0, 4), (False, True, 0.0, 4), (False, False, MAX_TLS_LAG_S, 4)],
)
def test_every_batch_updates_the_limits_only_near_one(is_limiting, is_low, lag_s, expected_count):
    async def run_batches():
        batcher = _Batcher(print, admission, 0.0)
        for share in (0.0, 0.4, 0.8, 1.2):
            batcher._lag_meter.record_end(lag_s)
            batcher._update_admission(share * ADMISSION_INTERVAL_S)

    admission = Mock(is_limiting=is_limiting, descriptors=Mock(is_low=is_low))
    asyncio.run(run_batches())
    assert admission.update_limits.call_count == expected_count
