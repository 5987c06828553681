import random

import numpy as np
import pytest

from fedbandit.client.sync.failover import (
    MAX_BACKOFF_S,
    MAX_TIMEOUT_S,
    MIN_SUBSTITUTE_REPLY_COUNT,
    Failover,
    FailureScope,
)
from fedbandit.protocol.clock import DAY_S
from tests.client.harness import REPLICA_URLS


def create_failover(seed=0):
    return Failover(REPLICA_URLS, random.Random(seed), clock_scale=1.0)


def test_stores_spread_over_the_replicas():
    first_urls = [create_failover(seed).replica_url for seed in range(900)]
    assert [first_urls.count(url) for url in REPLICA_URLS] == pytest.approx([300] * 3, abs=50)


@pytest.mark.parametrize(("failure_count", "limit_s"), [(1, 0.05), (4, 0.4), (12, 4.0)])
def test_backoff_is_uniform_up_to_its_limit(failure_count, limit_s):
    failovers = [create_failover(seed) for seed in range(2000)]
    for _ in range(failure_count):
        delays_s = [failover.record_failure(0.0, 0.0) for failover in failovers]
    assert np.quantile(delays_s, [0, 0.5, 1]) == pytest.approx([0, limit_s / 2, limit_s], abs=0.04 * limit_s)


def test_timeout_grows_only_after_the_second_one_and_follows_the_link():
    failover, timeouts_s = create_failover(), []
    for _ in range(8):
        timeouts_s.append(failover.timeout_s)
        failover.record_failure(failover.timeout_s, 0.0)
    assert timeouts_s == [1, 1, 2, 4, 8, 16, 30, 30]
    failover.record_success(2.5)
    assert failover.timeout_s == 5


def test_retry_after_applies_once_every_replica_has_refused():
    failover = create_failover()
    assert [failover.record_failure(0.0, 10.0) >= 10 for _ in range(4)] == [False, False, True, True]


def test_day_of_refusals_has_bounded_backoff_and_traffic():
    failover, time_s, bytes_per_attempt = create_failover(), 0.0, 4_000
    while time_s < DAY_S:
        time_s += (delay_s := failover.record_failure(0.0, 0.0))
        assert delay_s + MAX_TIMEOUT_S <= 120
    assert failover.failure_count * bytes_per_attempt < 5.5e6  # One attempt every 90 s would take 3.8 MB.


def test_stores_spread_again_after_a_rolling_restart():
    failovers = [create_failover(seed) for seed in range(900)]
    initial_urls = [failover.replica_url for failover in failovers]
    for restarted_url in REPLICA_URLS:
        for failover in failovers:
            if failover.replica_url == restarted_url:
                failover.record_failure(0.0, 0.0)
    assert sum(failover.replica_url == REPLICA_URLS[0] for failover in failovers) > 550
    for failover in failovers * MIN_SUBSTITUTE_REPLY_COUNT:
        failover.record_success(0.0)
    assert [failover.replica_url for failover in failovers] == initial_urls


def test_returns_to_a_url_that_stays_down_become_rarer():
    failover, return_indexes = create_failover(), []
    first_url = failover.replica_url
    for index in range(25):
        if failover.replica_url == first_url:
            return_indexes.append(index)
            failover.record_failure(0.0, 0.0)
        failover.record_success(0.0)
    assert return_indexes == [0, 2, 6, 14, 22]


def list_attempt_times_s(failover, get_failure, duration_s):
    """Return for each URL the starts of its attempts during an outage. `get_failure` gives a duration and a scope."""
    times_s, time_s = {url: [] for url in failover.list_urls()}, 0.0
    while time_s < duration_s:
        times_s[failover.replica_url].append(time_s)
        attempt_s, scope = get_failure(failover)
        time_s += attempt_s + failover.record_failure(attempt_s, 0.0, scope)
    return times_s


@pytest.mark.parametrize("url_count", [1, 3, 8])
@pytest.mark.parametrize("attempt_s", [0.0, 10.0, 20.0])
def test_store_notices_its_link_within_30_s_after_a_long_outage(url_count, attempt_s):
    failover = Failover([f"https://replica-{index}" for index in range(url_count)], random.Random(0), 1.0)
    times_s = list_attempt_times_s(failover, lambda _: (attempt_s, FailureScope.LINK), DAY_S)
    assert max(np.diff(sorted(np.concatenate(list(times_s.values()))))) < 25


@pytest.mark.parametrize("url_count", [1, 3, 8])
def test_unavailable_servers_do_not_delay_the_attempts_to_the_others(url_count):
    source = random.Random(url_count)
    failover = Failover([f"https://replica-{index}" for index in range(url_count)], source, 1.0)
    scopes = FailureScope.LINK, FailureScope.SERVER
    times_s = list_attempt_times_s(failover, lambda _: (source.uniform(0, 1), source.choice(scopes)), DAY_S)
    assert max(max(np.diff(each)) for each in times_s.values()) <= MAX_BACKOFF_S


def test_store_returns_to_its_configured_urls_when_the_list_is_reset():
    failover, balancer_url = create_failover(), "https://balancer"
    configured_urls = failover.list_urls()
    failover.set_learned_urls([balancer_url])
    failover.set_learned_urls([], source_url=balancer_url)
    assert failover.list_urls() == [*configured_urls, balancer_url]
