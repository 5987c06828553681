"""Whether a chain is too small to settle its uncertainty before its stores have explored."""

SMALL_STORE_COUNT = 1000.0  # The chain size at which the small-chain weight is 0.5.


def compute_small_chain_weight(store_count: float) -> float:
    """Return about 1 far below `SMALL_STORE_COUNT`, and about 0 far above."""
    return 1 / (1 + (store_count / SMALL_STORE_COUNT) ** 2)
