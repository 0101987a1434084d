"""How often each edge carries frames and training traffic, so that all edges fit the byte budget.

A site asks all of its neighbors for the highest rates that its own budget allows, and an edge runs
at the lower request of its two ends. The request binds the neighbor too, because the TCP
acknowledgments of its frames are outbound traffic that the site cannot withhold.

Training gives way first: from an embedding and a gradient in every step to one of each per batch.
Then frames, which carry the renewals, and batches take turns in becoming rarer.
"""

import itertools
import math

from splitcast.protocol.batch_schedule import LIVE_CYCLE_COUNT
from splitcast.protocol.budget import (
    FRAME_OVERHEAD,
    IPV6_EXTRA_OVERHEAD,
    REFILL_FRACTION,
    SEGMENTS_PER_FRAME,
)
from splitcast.protocol.codec import HEADER_SIZE, MESSAGE_SIZES
from splitcast.protocol.messages import EdgeRates, MessageKind

EMPTY_FRAME_COST = HEADER_SIZE + FRAME_OVERHEAD
RENEWAL_FRAME_COST = EMPTY_FRAME_COST + MESSAGE_SIZES[MessageKind.RENEWAL]
BATCH_COST = MESSAGE_SIZES[MessageKind.TRAINING_EMBEDDING] + MESSAGE_SIZES[MessageKind.GRADIENT]
FULL_FRAME_COST = EMPTY_FRAME_COST + MESSAGE_SIZES[MessageKind.LIVE_EMBEDDING] + BATCH_COST
# Of the bucket's refill. The rest is for changed live embeddings, retransmissions and handshakes.
PLANNED_FRACTION = 0.9
# With more steps between frames, an input can expire before its renewal arrives. With more between
# training embeddings, an edge skips batches.
MIN_COMPLETE_RATES = EdgeRates(2, LIVE_CYCLE_COUNT)
MAX_FRAME_INTERVAL = 255


def compute_edge_cost(rates: EdgeRates, ipv6_share: float = 0.0) -> float:
    """Return the wire bytes per step of one edge whose live embedding does not change.

    The result is a mean over a site's edges, of which `ipv6_share` use IPv6.
    """
    frame_cost = RENEWAL_FRAME_COST + ipv6_share * SEGMENTS_PER_FRAME * IPV6_EXTRA_OVERHEAD
    # A gradient waits at most one step for a regular frame, and otherwise gets its own.
    extra_frame_count = max(1 - 2 / rates.frame_interval, 0)
    batch_cost = BATCH_COST + extra_frame_count * frame_cost
    return frame_cost / rates.frame_interval + batch_cost / rates.batch_interval


def select_rates(
    degree: int, budget_bytes_per_s: int, step_period_s: float, ipv6_share: float = 0.0
) -> EdgeRates:
    """Return the highest rates at which `degree` edges fit the budget."""
    allowed_bytes = PLANNED_FRACTION * REFILL_FRACTION * budget_bytes_per_s * step_period_s
    reduced = (
        EdgeRates(interval, LIVE_CYCLE_COUNT * stride)
        for stride in range(1, MAX_FRAME_INTERVAL)
        for interval in (stride, stride + 1)
    )
    for rates in itertools.chain([EdgeRates()], reduced):
        if degree * compute_edge_cost(rates, ipv6_share) <= allowed_bytes:
            break
    return rates


def combine_rates(own: EdgeRates, other: EdgeRates) -> EdgeRates:
    return EdgeRates(
        max(own.frame_interval, other.frame_interval), max(own.batch_interval, other.batch_interval)
    )


def compute_required_budget(
    degree: int, rates: EdgeRates, step_period_s: float, ipv6_share: float = 0.0
) -> int:
    """Return the bytes per second at which `select_rates` gives at least `rates`."""
    bytes_per_s = degree * compute_edge_cost(rates, ipv6_share) / step_period_s
    return math.ceil(bytes_per_s / (PLANNED_FRACTION * REFILL_FRACTION)) + 1
