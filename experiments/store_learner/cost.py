"""The CPU time of a refresh, and the latency of a real client's checkouts while it gets a new view every second.

python -m experiments.store_learner.cost
"""

import tempfile
import threading
import time
from pathlib import Path

import numpy as np

from fedbandit.learning.view.model import encode_model
from fedbandit.protocol.catalogue import Catalogue, Offer
from tests.client.harness import Coordinator, ManualClock, Store, create_config
from tests.learning.test_store_learner import LoneStore, create_precise_model

DURATION_S = 20.0
CHECKOUTS_PER_S = 500


def measure_refresh_ms(rates, checkout_count):
    """Return the least CPU time of applying a view, after `checkout_count` checkouts at 2.5 a second."""
    store, times_s = LoneStore(rates), []
    store.serve_checkouts(checkout_count, 0.4)
    model = create_precise_model(rates, store.now_s)
    for _ in range(50):
        store.serve_checkouts(5, 0.4)
        start_s = time.thread_time()
        store.learner.set_offers(store.catalogue, model, store.now_s)
        store.learner.advance(store.now_s)
        times_s.append(time.thread_time() - start_s)
    return 1e3 * min(times_s)


def measure_latencies_us(rates, directory):
    """The views are encoded in advance, and this process has no other work."""
    clock, catalogue = ManualClock(), Catalogue(tuple(Offer(str(number), number) for number in range(len(rates))))
    coordinator, times_s = Coordinator(clock, catalogue=catalogue), []
    store = Store(coordinator, directory, config=create_config(catalogue=catalogue), create_planner=lambda: None)
    models = [encode_model(create_precise_model(rates, clock.true_s + index)) for index in range(int(DURATION_S))]

    def download_views():
        for model in models:
            coordinator.publish_estimates(model)
            store.skip_time(700)
            time.sleep(1)

    (thread := threading.Thread(target=download_views)).start()
    while thread.is_alive():
        time.sleep(1 / CHECKOUTS_PER_S)
        start_s = time.perf_counter()
        store.client.select_offer()
        times_s.append(time.perf_counter() - start_s)
    return 1e6 * np.quantile(times_s, [0.5, 0.99, 0.999, 1])


def main():
    for offer_count in (60, 600):
        rates = np.random.default_rng(0).lognormal(-3.3, 0.4, offer_count)
        launch_ms, later_ms = (measure_refresh_ms(rates, count) for count in (100, 100_000))
        with tempfile.TemporaryDirectory() as directory:
            latencies_us = measure_latencies_us(rates, Path(directory)).round()
        print(f"{offer_count} offers: a view takes {launch_ms:.1f} ms at a launch and {later_ms:.1f} ms later;")
        print(f"    p50, p99, p99.9 and maximum of a checkout: {latencies_us} µs")


if __name__ == "__main__":
    main()
