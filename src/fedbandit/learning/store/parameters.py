"""The tuned parameters of a store's model. Variances are those of log rates.

`constants.STORE` has those that the chain uses too. journal/design/store-learner.md says how they were tuned.
"""

from typing import NamedTuple


class StoreParameters(NamedTuple):
    """A tuple, because compiled code cannot see a changed global."""

    # The index.
    bonus_scale: float = 0.84  # Of its z-score.
    horizon_scale: float = 0.6  # Of the horizon in that z-score.
    drift_horizon_scale: float = 0.5  # The drift, over the posterior's variance, that ends the horizon.
    test_scale: float = 0.065  # The inverse of the expected redemptions that a test of a rise or a fall costs.
    return_scale: float = 2.5  # Multiplies the gain from testing whether an episode has ended.
    rival_scale: float = 100.0  # The same for a test of the rival whose outcomes are late, and which must start early.
    probe_scale: float = 0.22  # The log odds that one awaited redemption takes from that test.
    outage_rise_s: float = 2500.0  # A rise's probability in a long outage times its duration. Local events cut links.
    # Delays.
    offer_delay_size: float = 10.0  # The reports that a window class's delays stand for in one of its offers.
    reported_share_size: float = 30.0  # The size c of `view.delay` before an offer's own reports.
    delay_memory_factor: float = 5.0  # The time constant of a report's weight, in mean delays.
    batch_scale: float = 0.16  # The variance that regular batches cause, over that of random ones.
    # An offer's changes.
    excess_drift_per_day: float = 0.004  # The scale of a store's drift beyond the view's.
    filter_variance: float = 0.3  # The least variance of a usual rate's prior, so that a wrong view is no episode.
    initial_episode_probability: float = 0.12  # Of an offer, and of the level.
    initial_episode_rate: float = 0.08  # The prior mean of such an episode's rate, over the usual rate's.
    episode_rate: float = 0.5  # The same for a later episode.
    episode_hazard_per_day: float = 0.006
    return_hazard_per_day: float = 0.45  # That a new episode ends.
    jump_size: float = 0.5  # The shape of the prior of an episode's rate, and of the level after a jump.
    # The level's changes.
    level_rise_hazard_per_day: float = 0.5
    level_fall_hazard_per_day: float = 0.0005  # Below an episode's hazard, so that a fall needs two offers.
    late_hazard_per_day: float = 0.12  # That reports are held up, or that their delays grow.
    straddle_scale: float = 0.3  # The variance between the offers' levels in the cohort of a jump, over its square.
    outlier_square: float = 6.0  # Of a residual that counts half, in standard deviations.
    rival_weight: float = 1.5  # Of a branch's log distinctness and of its falls, when the rival is chosen.
    change_penalty: float = 6.0  # Multiplies the cost of merging two cohorts across a change.
    # Trust in the view.
    misfit_probability: float = 0.005  # w, if the view is right.
    partly_wrong_share: float = 0.15  # w, if it is partly wrong.
    wrong_view_odds: float = 0.01  # That it is partly wrong, and that it is wholly wrong.
    alone_variance: float = 0.4  # Between a store's offers, without the view.
    missed_best_probability: float = 0.003  # That the store's best offer is one that the view rules out.
    unmatched_odds: float = 1.0  # That an unknown offer which few customers match is the best,
    unmatched_offer_count: float = 6.0  # and the number of such offers at which they have half of these odds.


STORE = StoreParameters()
