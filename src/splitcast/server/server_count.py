"""How many server processes a site's load needs. See journal/several-servers.md."""

from collections import deque
from math import ceil

from splitcast.http.server_table import MAX_SERVER_COUNT

CONNECTIONS_PER_SERVER = 2500
# A replica's main server also renews the leases. After a stall, the handshakes and the repeated
# requests of more connections would delay that, and so cause the next stall.
MAX_REPLICATING_CONNECTIONS = 256
MIN_CONNECTIONS_PER_SERVER = 8  # another process does not help a few busy clients
TARGET_CPU_SHARE = 0.5  # of a core, for each process
SATURATED_CPU_SHARE = 0.85
SATURATION_FACTOR = 4  # the demand beyond a saturated process's capacity is unknown
MIN_QUIET_S = 120.0  # for which fewer processes must have sufficed


class ServerCountPolicy:
    """Raises the count at once, and lowers it to the highest need of the last MIN_QUIET_S."""

    def __init__(self, min_count: int, max_count: int, is_fixed: bool = False) -> None:
        self.count = min_count
        self.has_replicas = False
        self._min_count, self._max_count, self._is_fixed = min_count, max_count, is_fixed
        self._demand = 0.0  # in processes
        self._needs: deque[tuple[float, int]] = deque()  # with their times; the counts descend

    def observe_load(self, now: float, connection_count: int, cpu_shares: list[float]) -> None:
        """`cpu_shares` has each process's since the last call. A single peak is ignored."""
        previous_demand = self._demand
        self._demand = sum(
            SATURATION_FACTOR if share >= SATURATED_CPU_SHARE else share / TARGET_CPU_SHARE
            for share in cpu_shares
        )
        need = ceil(min(self._demand, previous_demand))
        self._add_need(
            now, min(need, connection_count // MIN_CONNECTIONS_PER_SERVER, self._max_count)
        )
        self.observe_connections(now, connection_count)

    def observe_connections(self, now: float, connection_count: int) -> None:
        self._add_need(now, self.compute_need(connection_count))

    def compute_need(self, connection_count: int) -> int:
        """Return the count for these connections alone. A replica may exceed `max_count` by 1."""
        need = min(ceil(connection_count / CONNECTIONS_PER_SERVER), self._max_count)
        is_over_limit = self.has_replicas and connection_count > MAX_REPLICATING_CONNECTIONS
        return min(need + (is_over_limit and not self._is_fixed), MAX_SERVER_COUNT)

    def _add_need(self, now: float, need: int) -> None:
        need, needs = max(need, self._min_count), self._needs
        while needs and needs[-1][1] <= need:
            needs.pop()
        needs.append((now, need))
        while needs[0][0] < now - MIN_QUIET_S:
            needs.popleft()
        self.count = needs[0][1]


def count_excess_connections(connection_count: int, mean_count: float, cpu_share: float) -> int:
    """Return how many clients a busy process should send to the others."""
    is_uneven = connection_count > 1.25 * mean_count + 2
    return int(connection_count - mean_count) if is_uneven and cpu_share >= TARGET_CPU_SHARE else 0
