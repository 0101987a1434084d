"""`splitcast demo`: a small live region, shown as a table and a map."""

import logging
import math
import signal
import time
from contextlib import suppress

import click
from rich import box
from rich.console import Console, Group
from rich.live import Live
from rich.table import Column, Table
from rich.text import Text

from splitcast.cli.options import PORT
from splitcast.cluster import feeder
from splitcast.demo.highlights import list_highlights
from splitcast.demo.map import MapServer
from splitcast.demo.region import FEED_SPEED, DemoRegion, run_demo_region
from splitcast.demo.site import POLL_PERIOD_S

PRINT_PERIOD_S = 5.0  # between tables when the output is not a terminal
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
STATE_STYLES = {"joint": "green", "partial": "yellow", "local_only": "magenta", "starting": "dim"}
ERROR_COLUMNS = {"served": "Error", "profile": "Profile", "persistence": "Persist."}


@click.command()
@click.option(
    "--sites",
    "site_count",
    type=click.IntRange(1, 100),
    default=9,
    show_default=True,
    help="Number of sites. The first is the hub.",
)
@click.option("--seed", default=0, help="Seed of the traffic and the weights.")
@click.option(
    "--duration",
    "duration_s",
    type=click.FloatRange(0),
    default=math.inf,
    metavar="SECONDS",
    help="Stop this long after the sites start.",
)
@click.option(
    "--port",
    type=PORT,
    help="Loopback port of the map. The sites take free ports above it.  [default: any free]",
)
def run_demo(site_count: int, seed: int, duration_s: float, port: int | None) -> None:
    """Run a small synthetic region and show its live forecasts."""
    feeder.logger.setLevel(logging.ERROR)  # the table shows which sites are unreachable
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, _interrupt_once)
    click.echo(f"Creating and starting {site_count} sites with synthetic traffic history...")
    with (
        suppress(KeyboardInterrupt),
        MapServer(port or 0) as map_server,  # first, so that a port in use fails at once
        run_demo_region(site_count, seed, port, map_server.feed_url) as region,
        map_server.serve_region(region) as map_url,
    ):
        entry = next(iter(region.sites.values())).entry
        path = f"/v1/forecast?detectors={region.manifest.sites[entry.site_id].detectors[0]}"
        click.echo(f"Map and dashboards: {map_url}")
        click.echo("Request a forecast, or pause a site with `kill -STOP PID`. Ctrl-C exits.")
        click.echo(f"curl -H 'Authorization: Bearer {entry.read_token}' '{entry.url}{path}'")
        _show_tables(region, time.monotonic() + duration_s)
    click.echo("Stopped the sites and deleted their temporary directory.")


def _interrupt_once(signal_number: int, frame: object) -> None:
    """Raise KeyboardInterrupt, and keep later signals from interrupting the cleanup."""
    for stop_signal in STOP_SIGNALS:
        signal.signal(stop_signal, signal.SIG_IGN)
    raise KeyboardInterrupt


def _show_tables(region: DemoRegion, deadline: float) -> None:
    console = Console()
    period_s = POLL_PERIOD_S if console.is_interactive else PRINT_PERIOD_S
    with Live(console=console, auto_refresh=False) as live:
        while (remaining_s := deadline - time.monotonic()) > 0:
            time.sleep(min(period_s, remaining_s))
            if console.is_interactive:
                live.update(_render_table(region), refresh=True)
            else:
                console.print(_render_table(region))


def _render_table(region: DemoRegion) -> Group:
    sites = region.sites.values()
    table = Table("Site", "Mode", box=box.SIMPLE_HEAD, show_edge=False, padding=(0, 1, 0, 0))
    table.pad_edge = False
    for header in ("PID", "Step", "+15/30/60", *ERROR_COLUMNS.values(), "KB/s"):
        table.add_column(header, justify="right")
    problems = []
    for site in sites:
        summary = site.summary
        errors = [summary.errors.get(predictor, [None])[0] for predictor in ERROR_COLUMNS]
        values: list[float | None] = next(iter(summary.forecast.get("forecasts", {}).values()), [])
        table.add_row(
            site.entry.site_id,
            Text(summary.state.ljust(10), STATE_STYLES.get(summary.state, "red")),
            _format_number(site.process.pid, 0),
            _format_number(summary.step, 0),
            " ".join(_format_number(value, 0).rjust(3) for value in values) or "-",
            *(_format_number(error, 2) for error in errors),
            _format_number(summary.peer_bytes_per_s and summary.peer_bytes_per_s / 1000, 1),
        )
        if summary.problem:
            problems.append(Text(f"{site.entry.site_id}: {summary.problem}", "red"))
    origin = max(site.summary.forecast.get("origin", "") for site in sites) or "the newest reading"
    legend = (
        f"+15/30/60: one detector's forecast in vehicles/min from {origin}.\n"
        f"Error: MAE at 15 min, beside two baselines. Data time runs at {FEED_SPEED}x."
    )
    highlights = Table.grid(Column(style="bold", no_wrap=True), Column(), padding=(0, 1))
    for highlight in list_highlights(region):
        highlights.add_row(highlight.title, Text(highlight.text))
    events = [
        Text(f"{report.event.description} {report.observation}")
        for report in region.report_events()
        if report.is_active
    ]
    if gain := region.get_gain_report():
        periods = [gain["periods"][name] for name in ("day", "outages")]
        events += [
            Text(f"{gain['site_id']}: {each['summary']}") for each in periods if each["served_mae"]
        ]
    return Group("", table, Text(legend, "dim"), highlights, *events, *problems)


def _format_number(value: float | None, decimal_count: int) -> str:
    return "-" if value is None else f"{value:.{decimal_count}f}"
