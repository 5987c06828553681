"""A model for programs that answer stores without a coordinator."""

import numpy as np

from fedbandit.learning.estimation.evidence import ChainDescription, create_evidence_table
from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.view.model import encode_model
from fedbandit.protocol.catalogue import Catalogue


def encode_initial_model(catalogue: Catalogue, now_s: float, store_count: int, budget: int) -> bytes:
    """Return the model that a chain of one segment publishes before any evidence."""
    chain = ChainDescription(now_s, catalogue, np.array([store_count]), np.zeros(store_count, np.uint64), budget)
    estimate = estimate_models(create_evidence_table(), chain, None)
    return b"" if estimate is None else encode_model(estimate.models[0])
