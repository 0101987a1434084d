"""Finds the edges that cannot connect by themselves, unlike one whose neighbor is restarting."""

from collections.abc import Iterator, Mapping

from splitcast.schema.problems import Problem
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.transport.routes import list_routes

MAX_FIRST_CONNECTION_DELAY_S = 300.0


class RouteMonitor:
    def __init__(self) -> None:
        self._start_times: dict[str, float] = {}  # by neighbor that has never connected

    def list_problems(
        self, configuration: SiteConfiguration, errors: Mapping[str, str | None], monotonic: float
    ) -> Iterator[Problem]:
        """`errors` has the last error of each unreachable neighbor that has never connected."""
        self._start_times = {key: self._start_times.get(key, monotonic) for key in errors}
        site = configuration.manifest.sites[configuration.site_id]
        for neighbor_id, peer in configuration.peers.items():
            if site.outbound_only and not list_routes(site, peer):
                message = (
                    f"neighbor {neighbor_id} and this site can never connect, because both are "
                    "outbound-only and neither names a relay"
                )
                remedy = "one of the two operators runs `splitcast site update --relay HOST`"
                yield Problem("neighbor_without_route", "warning", message, remedy, neighbor_id)
            elif (
                neighbor_id in errors
                and monotonic - self._start_times[neighbor_id] >= MAX_FIRST_CONNECTION_DELAY_S
            ):
                message = f"neighbor {neighbor_id} has never connected: {errors[neighbor_id]}"
                remedy = (
                    "check that it is running, and both advertised addresses; a site behind a "
                    "firewall runs `splitcast site update --outbound-only --relay HOST`"
                )
                yield Problem("neighbor_never_connected", "warning", message, remedy, neighbor_id)
