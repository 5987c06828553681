"""The duration to which a background step is padded.

Invariant: it depends on no outcome and no eligibility, because the coordinator can measure it.
"""

from fedbandit.client.background.components import Components
from fedbandit.client.decisions.open_decisions import BLOCK_ENTRY_COUNT, MAX_ENTRY_COUNT, MAX_OPEN_BLOCK_COUNT
from fedbandit.protocol.clock import DAY_S

STEP_PADDING_REAL_S = 0.05
STEP_PADDING_PER_OFFER_REAL_S = 4e-5
"""With `STEP_PADDING_REAL_S`, at least three times a snapshot that refreshes a learner with match levels."""
VIEW_PADDING_REAL_S = 0.05
VIEW_PADDING_PER_OFFER_REAL_S = 4e-5
"""Added for a view, which is decoded, and refreshes the learner once for its recalls and once for itself."""
STEP_PADDING_PER_BLOCK_REAL_S = 4e-6
"""Twice a snapshot's time per block of checkouts with an open window. One long window keeps all blocks open."""
STEP_PADDING_PER_REPLY_BYTE_REAL_S = 5e-7
"""Over twice the time to decode and save a byte, so that a large reply cannot move a step's end to the padding's."""


def compute_padding_real_s(store: Components, *, has_view: bool = False) -> float:
    view = store.synchronizer.view
    catalogue = store.config.catalogue if view is None else view.catalogue
    model_offer_count = 0 if view is None or view.model is None else len(view.model.offer_numbers)
    # The actual number of blocks includes those of offline decisions, and so depends on eligibility.
    traffic = store.decider.traffic
    entries_per_checkout = store.decider.max_receipt_offer_count
    open_entry_count = entries_per_checkout * traffic.checkouts_per_day * store.decider.max_window_s / DAY_S
    entry_count = min(entries_per_checkout * traffic.checkout_count, max(MAX_ENTRY_COUNT, open_entry_count))
    block_count = min(entry_count // BLOCK_ENTRY_COUNT, MAX_OPEN_BLOCK_COUNT)
    offer_count = max(len(catalogue.offers), model_offer_count, store.decider.learner_offer_count)
    return (
        STEP_PADDING_REAL_S
        + STEP_PADDING_PER_OFFER_REAL_S * offer_count
        + STEP_PADDING_PER_BLOCK_REAL_S * block_count
        + has_view * (VIEW_PADDING_REAL_S + VIEW_PADDING_PER_OFFER_REAL_S * offer_count)
    )
