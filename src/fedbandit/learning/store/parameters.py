"""The tuned parameters of a store's model. Variances are those of log rates.

journal/design/store-learner.md says how they were tuned.
"""

from typing import NamedTuple


class StoreParameters(NamedTuple):
    """A tuple, because compiled code cannot see a changed global."""

    # The index.
    bonus_scale: float = 0.84  # Of its z-score.
    horizon_scale: float = 0.6  # Of the horizon in that z-score.
    skew: float = 1.0  # Of its second-order term, for the lognormal's right tail.
    drift_horizon_scale: float = 0.5  # The drift, over the posterior's variance, that ends the horizon.
    rise_ratio: float = 1.7  # A risen offer's revenue over the previous best.
    test_scale: float = 0.08  # The inverse of the expected redemptions that a test of a rise or a fall costs.
    return_scale: float = 2.5  # Multiplies the gain from testing whether an episode has ended.
    probe_scale: float = 0.9  # The weight of a pending decision in the test of a leader's fall.
    # Delays.
    offer_delay_size: float = 10.0  # The reports that a window class's delays stand for in one of its offers.
    reported_share_size: float = 20.0  # The size c of `view.delay` before an offer's own reports.
    delay_memory_s: float = 43_200.0  # The time constant of a report's weight, if delays are short.
    delay_memory_factor: float = 4.0  # The mean delays that add to it.
    batch_scale: float = 0.07  # The variance that regular batches cause, over that of random ones.
    # An offer's changes.
    excess_drift_per_day: float = 0.004  # The scale of a store's drift beyond the view's.
    path_step_share: float = 0.22  # The variance between stores of a step in the view's path, over its square.
    filter_variance: float = 0.2  # What the filter adds to the view's variance, so that a wrong view is no episode.
    initial_episode_probability: float = 0.05  # Of an offer, and of the level.
    episode_hazard_per_day: float = 0.006
    return_hazard_per_day: float = 1.3  # That a new episode ends.
    episode_rate: float = 0.5  # The prior mean of an episode's rate, over the view's rate.
    jump_size: float = 0.5  # The shape of the prior of an episode's rate, and of the level after a jump.
    outage_rise_s: float = 2500.0  # A rise's probability in a long outage times its duration. Local events cut links.
    # The level's changes.
    level_drift_per_day: float = 0.005
    open_level_variance: float = 0.05  # Of the error in a cohort's reported share, over the share that is open.
    level_rise_hazard_per_day: float = 0.2
    level_fall_hazard_per_day: float = 0.002  # Below an episode's hazard, so that a fall needs two offers.
    late_hazard_per_day: float = 0.15  # That reports are held up, or that their delays grow.
    leader_fall_odds: float = 0.15  # That a fall of the level, which only the leader shows, is the leader's own.
    straddle_odds: float = 0.4  # That an offer was served only before a rise in its cohort.
    lookahead_count: float = 20.0  # The redemptions on which a test of a jump rests.
    max_far_score: float = 6.0  # The log odds against another jump before an offer's next evidence.
    change_penalty: float = 3.0  # Multiplies the cost of merging two cohorts across a change.
    # Trust in the view.
    misfit_probability: float = 0.005  # w, if the view is right.
    partly_wrong_share: float = 0.15  # w, if it is partly wrong.
    wrong_view_odds: float = 0.01  # That it is partly wrong, and that it is wholly wrong.
    alone_variance: float = 0.4  # Between a store's offers, without the view.
    min_alone_probability: float = 0.0005  # The w for which a store tests offers that the view calls poor.
    spread_step: float = 0.6  # The log of the factor by which a store's variance may differ from the view's.


STORE = StoreParameters()
