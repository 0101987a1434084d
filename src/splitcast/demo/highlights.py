"""One line on each feature that the demo shows. Every value is from the hub's public API."""

from datetime import UTC, datetime
from typing import Literal

from msgspec import Struct

from splitcast.demo.region import ROUTE_ID, DemoRegion
from splitcast.demo.site import SiteSummary

LIKELY_CONGESTION = 0.5  # as on the dashboard
FLAG_TEXTS = {"undecided": "possibly closed", "stale": "silent", "planned": "in a declared period"}

Title = Literal["Hub", "Pulled feed", "Jam", "Route", "Dead detector"]


class Highlight(Struct, frozen=True):
    title: Title
    text: str
    site_id: str  # the site and the detector at which to watch it
    detector_id: str


def list_highlights(region: DemoRegion) -> list[Highlight]:
    scenario = region.scenario
    hub = region.sites[scenario.site_id]
    summary, exit_id = hub.summary, scenario.route[-1].detector_id
    dead_id = scenario.failure.detector_id
    descriptions: list[tuple[Title, str | None, str]] = [
        ("Hub", _describe_hub(summary, len(hub.entry.neighbors)), exit_id),
        ("Pulled feed", _describe_feed(summary, region.feed.request_count), exit_id),
        ("Jam", _describe_jam(summary), exit_id),
        ("Route", _describe_route(summary), exit_id),
        ("Dead detector", _describe_dead_detector(summary, dead_id), dead_id),
    ]
    return [
        Highlight(title, text or f"{scenario.site_id} is {summary.state}.", scenario.site_id, key)
        for title, text, key in descriptions
    ]


def _describe_hub(summary: SiteSummary, neighbor_count: int) -> str | None:
    if not (body := summary.forecast):
        return None
    return (
        f"{body['site_id']} forecasts {len(body['forecasts'])} detectors "
        f"with {len(body['neighbor_steps'])} of {neighbor_count} neighbors."
    )


def _describe_feed(summary: SiteSummary, request_count: int) -> str | None:
    if not (latest_reading := summary.forecast.get("latest_reading")):
        return None
    return (
        f"{summary.forecast['site_id']} has polled {request_count:,} times; "
        f"its newest reading is of {_format_clock(latest_reading)}."
    )


def _describe_jam(summary: SiteSummary) -> str | None:
    if not (body := summary.forecast):
        return None
    speeds = {key: values[0] for key, values in body["speed"].items() if values[0] is not None}
    if not speeds:
        return "No speed is forecast yet."
    jam_count = sum((risks[0] or 0) >= LIKELY_CONGESTION for risks in body["congestion"].values())
    return (
        f"Likely at {jam_count} {'detector' if jam_count == 1 else 'detectors'} in 15 min; "
        f"the slowest is {min(speeds.values()):.0f} {body['speed_unit']}."
    )


def _describe_route(summary: SiteSummary) -> str | None:
    if not summary.routes:
        return None
    route = summary.routes[0]
    if route["closed"][0]:
        return f"{ROUTE_ID} is closed or at a standstill in 15 min."
    if route["travel_time_s"][0] is None:
        return f"{ROUTE_ID} has no travel time yet."
    expected, lower, upper = (route[name][0] / 60 for name in ("travel_time_s", "lower", "upper"))
    return (
        f"{ROUTE_ID} ({route['length_m'] / 1000:.0f} km) will take {expected:.1f} min "
        f"({lower:.1f} to {upper:.1f}) in 15 min."
        + (" Some of its readings are unusual." if "undecided" in route["detector_flags"] else "")
    )


def _describe_dead_detector(summary: SiteSummary, detector_id: str) -> str | None:
    if not (body := summary.forecast):
        return None
    flags = [flag for flag, ids in body["detector_flags"].items() if detector_id in ids]
    flow = body["forecasts"][detector_id][0]
    forecast = "no forecast" if flow is None else f"forecast {60 * flow:,.0f} veh/h"
    finding = " and ".join(FLAG_TEXTS.get(flag, flag.replace("_", " ")) for flag in flags)
    return f"{detector_id} counts 0: {finding or 'no flag'}; {forecast}."


def _format_clock(timestamp: str) -> str:
    return f"{datetime.fromisoformat(timestamp).astimezone(UTC):%H:%M}"
