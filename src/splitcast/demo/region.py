"""The demo's region: synthetic, in a temporary directory, and fed faster than real time."""

import os
import signal
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
from msgspec import Struct

from splitcast.cluster.feeder import FeedClock, Feeder, create_synthetic_source
from splitcast.cluster.history import import_site_history
from splitcast.cluster.inventory import build_inventory
from splitcast.cluster.provisioning import Deployment, provision_sites
from splitcast.cluster.site_process import start_processes, stop_processes
from splitcast.cluster.workers import create_worker_pool
from splitcast.demo.feed import PulledFeed, save_pulled_source
from splitcast.demo.layout import generate_hub_topology
from splitcast.demo.scenario import Event, Scenario, create_scenario, generate_detector_details
from splitcast.demo.site import POLL_PERIOD_S, DemoSite
from splitcast.errors import SplitcastError
from splitcast.region.detector_details import DetectorDetails, write_detector_details
from splitcast.region.manifest import Manifest
from splitcast.region.parameters import create_parameters
from splitcast.region.topology import build_manifest, extract_site_manifests
from splitcast.schema.time_grid import DAY_S, LABEL_S
from splitcast.settings.routes import write_routes
from splitcast.simulation.traffic import SiteTraffic

FEED_SPEED = 60  # the first 15-minute label arrives after 15 s
PORTS = range(14_000, 15_000)  # below the ephemeral ports, which outbound connections take
START_TIMEOUT_S = 60
HISTORY_DAYS = 14  # the start takes time in proportion
ROUTE_ID = "crosstown"


class EventReport(Struct, frozen=True):
    event: Event
    is_active: bool
    observation: str  # what the affected site forecasts while the event is active


@dataclass(frozen=True)
class DemoRegion:
    manifest: Manifest
    details: dict[str, DetectorDetails]
    sites: dict[str, DemoSite]
    scenario: Scenario
    clock: FeedClock
    scenario_traffic: SiteTraffic  # of the scenario's site, which is the hub
    feed: PulledFeed  # of that site too

    def get_gain_report(self) -> dict[str, Any] | None:
        """Return the body of /v1/gain at the scenario's site, which its dashboard shows too."""
        return self.sites[self.scenario.site_id].gain_report

    def report_events(self) -> list[EventReport]:
        now, reports = int(self.clock.get_data_time()), []
        for event in self.scenario.list_events(now):
            is_active = event.start <= now < event.end
            observation = self._describe_forecast(event, now) if is_active else ""
            reports.append(EventReport(event, is_active, observation))
        return reports

    def _describe_forecast(self, event: Event, now: int) -> str:
        """Compare the true flow with the forecast, at the event's detector or over the site."""
        if not (body := self.sites[event.site_id].summary.forecast):
            return ""
        block = self.scenario_traffic.generate_readings(now - LABEL_S, now)
        is_local = event.kind == "incident"
        keys = [event.detector_id] if is_local else block.detector_ids
        flows = [
            block.values["flow"][:, np.isin(block.detector_ids, keys)],
            *(
                np.array([body[name][key][0] for key in keys], float)
                for name in ("forecasts", "typical")
            ),
        ]
        if any(np.isnan(values).all() for values in flows):
            return ""
        actual, forecast, typical = (60 * np.nanmean(values) for values in flows)
        subject = self.details[event.detector_id].name if is_local else "Its average road"
        return (
            f"{subject} carries {actual:,.0f} veh/h. {event.site_id} forecasts {forecast:,.0f} "
            f"in 15 minutes; typical is {typical:,.0f}."
        )


@contextmanager
def run_demo_region(
    site_count: int, seed: int, map_port: int | None, feed_url: str
) -> Iterator[DemoRegion]:
    """Create, start and feed a region. On exit, stop every site and delete the directory.

    The sites get the first free ports above `map_port`, or else in PORTS. The caller serves
    the region's `feed` at `feed_url`.
    """
    parameters = create_parameters(
        seed=seed, synthetic=True, replay=True, history_days=HISTORY_DAYS
    )
    manifest = build_manifest(generate_hub_topology(site_count), parameters)
    feed_start = _get_feed_start()
    details, scenario = generate_detector_details(manifest), create_scenario(manifest, feed_start)
    ports = range(map_port + 1, min(map_port + len(PORTS), 2**16)) if map_port else PORTS
    with (
        _reserve_ports(ports, 2 * site_count) as base_port,
        TemporaryDirectory(prefix="splitcast-demo-") as directory_name,
    ):
        directory = Path(directory_name)
        provision_sites(directory, manifest, Deployment(base_port=base_port))
        inventory = build_inventory(directory)
        directories = {entry.site_id: Path(entry.directory) for entry in inventory}
        traffic = {
            key: scenario.create_traffic(excerpt, key, time.time())
            for key, excerpt in extract_site_manifests(manifest).items()
        }
        for key, site_directory in directories.items():
            write_detector_details(site_directory, details, manifest.sites[key].detectors)
        write_routes(directories[scenario.site_id], {ROUTE_ID: scenario.route})
        save_pulled_source(directories[scenario.site_id], feed_url, parameters.interval_s)
        # A source would otherwise send its polls to the user's http_proxy.
        os.environ["no_proxy"] = "127.0.0.1"

        def store_history(key: str) -> None:
            block = traffic[key].generate_readings(feed_start - HISTORY_DAYS * DAY_S, feed_start)
            import_site_history(directories[key], block)

        with create_worker_pool(1) as executor:  # threads, which need no imports of their own
            list(executor.map(store_history, directories))

        stop_requested = threading.Event()
        sites = [
            DemoSite(entry, stop_requested, len(inventory), entry.site_id == scenario.site_id)
            for entry in inventory
        ]
        try:
            # On the main thread, a KeyboardInterrupt would lose the pids of the forked sites.
            with create_worker_pool(1) as executor:
                executor.submit(
                    start_processes, [site.process for site in sites], len(sites)
                ).result()
            for site in sites:
                site.start()
            _wait_until_serving(sites)
            clock = FeedClock(feed_start, time.time(), FEED_SPEED)
            feeder = Feeder(clock, parameters, stop_requested)
            for site in sites:
                source = create_synthetic_source(traffic[site.entry.site_id], parameters.interval_s)
                if site.entry.site_id == scenario.site_id:
                    source = scenario.interrupt_source(source)
                    feed = PulledFeed(source, clock, parameters.interval_s)
                else:
                    feeder.start_site(site.entry, source, feed_start)
            sites_by_id = {site.entry.site_id: site for site in sites}
            yield DemoRegion(
                manifest, details, sites_by_id, scenario, clock, traffic[scenario.site_id], feed
            )
        finally:
            stop_requested.set()
            for site in filter(DemoSite.is_alive, sites):
                site.join()
            stop_processes([site.process for site in sites], [signal.SIGKILL])  # nothing is kept


def _wait_until_serving(sites: list[DemoSite]) -> None:
    """Return once every site serves or has exited. After the timeout, the table shows the cause."""
    deadline = time.monotonic() + START_TIMEOUT_S
    for site in sites:
        while not site.summary.forecast and site.summary.state != "down":
            if time.monotonic() > deadline:
                return
            time.sleep(POLL_PERIOD_S / 5)


def _get_feed_start() -> int:
    """Return 06:00 UTC on the Monday of last week, shortly before the morning peak."""
    today = datetime.now(UTC).replace(hour=6, minute=0, second=0, microsecond=0)
    return int((today - timedelta(days=today.weekday() + 7)).timestamp())


@contextmanager
def _reserve_ports(ports: range, port_count: int) -> Iterator[int]:
    """Yield the first of `port_count` consecutive loopback ports, which stay bound until exit.

    A site can listen on such a port, since both sockets have SO_REUSEADDR. Another demo cannot
    reserve it, since it binds without that option.
    """
    for base_port in ports[: max(len(ports) - port_count + 1, 0)]:
        with suppress(OSError), ExitStack() as stack:
            for port in range(base_port, base_port + port_count):
                reservation = stack.enter_context(socket.socket())
                reservation.bind(("127.0.0.1", port))
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservations = stack.pop_all()
            break
    else:
        raise SplitcastError(
            f"the sites need {port_count} consecutive free ports from {ports.start} to "
            f"{ports.stop - 1}; choose another --port"
        )
    with reservations:
        yield base_port
