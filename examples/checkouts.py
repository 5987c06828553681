"""Serves invented customers in each store, for docs/flyer.md: `python checkouts.py STORE.toml...`."""

import contextlib
import random
import sys
import time

from fedbandit import Product, StoreClient, compute_match_levels

OFFERS = {"w09-coffee": Product("coffee", "Moka"), "w09-tea": Product("tea", "Leaf")}
PRODUCTS = [*OFFERS.values(), Product("coffee", "Arabo"), Product("tea", "Ming"), Product("milk", "Farm")]
CHECKOUT_COUNT, CHECKOUT_INTERVAL_S = 300, 0.05


def serve_customer(client: StoreClient, card: str) -> None:
    visits = [random.sample(PRODUCTS, 1) for _ in range(3)]
    levels = compute_match_levels(visits, OFFERS)
    decision = client.select_offer(customer_key=card, match_levels=levels)
    if decision.offer_id is None or decision.coupon_code is None:
        return
    # A terminal prints decision.payload here, with decision.coupon_code as a barcode.
    if random.random() < 0.03 * 2 ** levels.get(decision.offer_id, 0):
        client.record_outcome(decision.coupon_code, redeemed=True)  # When that barcode is scanned.


with contextlib.ExitStack() as stack:
    clients = [stack.enter_context(StoreClient.open(path)) for path in sys.argv[1:]]
    for number in range(CHECKOUT_COUNT):
        time.sleep(CHECKOUT_INTERVAL_S)
        for client in clients:
            serve_customer(client, f"card-{number}")
