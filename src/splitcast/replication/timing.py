"""The protocol's durations. All replicas of a site must use the same ones."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Timing:
    # Bounds the serving gap when a replica fails during a switch, which must stay below 1 s.
    lease_s: float = 0.8
    heartbeat_period_s: float = 0.27  # one between two steps, whose switches count as heartbeats
    # A duration on one clock is shortened by this factor on another: clocks may be 1% off.
    drift_factor: float = 0.97
    mean_vote_period_s: float = 0.05
    election_timeout_s: float = 3.0  # includes two durable writes
    max_election_timeout_s: float = 24.0  # to which it doubles while campaigns time out
    probe_period_s: float = 0.5  # at which a sender asks whether entries or proposals were lost
    switch_timeout_s: float = 0.01  # for the slowest follower, after the fastest has answered
    progress_timeout_s: float = 2.5  # a leader whose worker or disk stalls for longer hands over
    handover_timeout_s: float = 1.0  # without proposals, while its successor catches up
    min_tenure_s: float = 10.0  # before a successor's stalled worker causes another handover
    # An unverified sole voter may be an image from before others joined. They get this long.
    sole_voter_delay_s: float = 3.0
    # A leader that loses its lease twice within this time lets the others campaign first.
    lease_loss_window_s: float = 30.0
    max_deferral_s: float = 5.0  # of its own campaign, while its delayed messages still bind them
    max_forecast_age_s: float = 30.0  # a new leader does not serve its predecessor's older forecast
