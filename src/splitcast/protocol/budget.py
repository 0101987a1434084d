"""The outbound byte budget (P7).

With a budget of B bytes/s the bucket admits at most 9.06 B in 10 s and 1.32 B in 1 s. The rest of
the limits (10 B and 2 B) covers what the kernel sends before it can be charged: acknowledgments,
and retransmissions. `transport/flow_control.py` limits those.
"""

REFILL_FRACTION = 0.86
BURST_FRACTION = 0.46
UNACKNOWLEDGED_FRACTION = 0.36
RETRANSMISSION_COUNT = 3  # within 1 s of a send, if nothing is acknowledged
BACKLOG_FRACTION = UNACKNOWLEDGED_FRACTION * RETRANSMISSION_COUNT / 2

SEGMENT_OVERHEAD = 66  # Ethernet, IPv4 and TCP headers with timestamps
IPV6_EXTRA_OVERHEAD = 20  # per segment
TLS_RECORD_OVERHEAD = 22
SEGMENTS_PER_FRAME = 2
FRAME_OVERHEAD = TLS_RECORD_OVERHEAD + SEGMENTS_PER_FRAME * SEGMENT_OVERHEAD


class TokenBucket:
    """The wire bytes that a site may send now, and the limits that follow from its budget."""

    def __init__(self, budget_bytes_per_s: float, monotonic: float) -> None:
        self.set_budget(budget_bytes_per_s)
        # Starting empty keeps a restart from granting a second burst.
        self._tokens = 0.0
        self._refilled_at = monotonic

    def set_budget(self, budget_bytes_per_s: float) -> None:
        self.budget_bytes_per_s = budget_bytes_per_s
        self.refill_rate = REFILL_FRACTION * budget_bytes_per_s
        self.burst = BURST_FRACTION * budget_bytes_per_s
        self.unacknowledged_limit = UNACKNOWLEDGED_FRACTION * budget_bytes_per_s
        self.backlog_limit = BACKLOG_FRACTION * budget_bytes_per_s

    def get_tokens(self, monotonic: float) -> float:
        if monotonic > self._refilled_at:
            refill = (monotonic - self._refilled_at) * self.refill_rate
            self._tokens += refill
            self._refilled_at = monotonic
        if self._tokens > self.burst:
            self._tokens = self.burst
        return self._tokens

    def get_step_allowance(self, monotonic: float, step_period_s: float, delay_s: float) -> float:
        """Return the bytes that a step may send from `delay_s` after `monotonic` on.

        A refill that exceeds the burst is paced.
        """
        token_count = min(self.get_tokens(monotonic) + self.refill_rate * delay_s, self.burst)
        return token_count + max(self.refill_rate * step_period_s - self.burst, 0.0)

    def get_refill_time(self, monotonic: float, token_count: float = 0.0) -> float:
        """Return the time, from `monotonic` on, at which the bucket has `token_count` tokens."""
        return monotonic + max(token_count - self.get_tokens(monotonic), 0.0) / self.refill_rate

    def charge_bytes(self, byte_count: float) -> None:
        """Deduct `byte_count`, into debt if necessary. A negative count refunds an estimate."""
        self._tokens -= byte_count
