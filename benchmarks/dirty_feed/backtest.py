"""Runs a scenario through the production engine in simulated time."""

from dataclasses import dataclass, field
from datetime import UTC, datetime
from functools import partial
from unittest import mock

import numpy as np

from benchmarks.dirty_feed.faults import Sender
from splitcast.evaluation.backtest import plan_jobs
from splitcast.evaluation.cases import Backtest
from splitcast.evaluation.parallel import run_jobs
from splitcast.evaluation.site_runner import BacktestSite, RunOptions
from splitcast.history.history import History
from splitcast.history.screened_readings import ScreenedReadings
from splitcast.history.screening import screener
from splitcast.settings.annotations import Annotation


@dataclass
class Served:
    """What one site answered at each scored row. Arrays are [detector, horizon]."""

    # Behind the scored row in a replay region whose feeds are all late.
    origin_rows: list[int] = field(default_factory=list)
    values: list[np.ndarray] = field(default_factory=list)
    flags: list[dict[str, list[str]]] = field(default_factory=list)
    lower: list[np.ndarray] = field(default_factory=list)
    upper: list[np.ndarray] = field(default_factory=list)
    speeds: list[np.ndarray | None] = field(default_factory=list)


def run_scenarios(manifest, scenarios, schedule, core_count):
    """Return {scenario name: {site id: Served}}."""
    jobs = []
    for name, scenario in scenarios.items():
        runner = partial(run_site, scenario.is_late, scenario.is_screened, scenario.events)
        jobs += plan_jobs(name, Backtest(manifest, scenario.sent, schedule), RunOptions(), runner)
    results = {name: {} for name in scenarios}
    for name, site_id, served in run_jobs(jobs, lambda fraction: None, core_count):
        results[name][site_id] = served
    return results


def run_site(is_late, is_screened, events, manifest, site_id, dataset, schedule, options):
    if not is_screened:
        disable_screening()
    history = History(dataset.parameters, dataset.detector_ids, dataset.links)
    history.set_annotations([declare_event(dataset, *event) for event in events])
    sender, served = Sender(dataset, site_id, is_late), Served()
    site = BacktestSite(manifest, site_id, history, options)
    for row, update_count in schedule.iterate_stages(dataset):
        origin = dataset.get_time(row)
        history.add_readings(sender.advance_to(row))
        site.engine.publisher.observe_origin(origin, origin)
        for _ in range(update_count):
            yield from site.run_round(is_paused=False)
        if row in schedule.scored_rows:
            forecast = site.engine.publisher.get_forecast(site._now.monotonic, site._now.wall)
            served.origin_rows.append(row)
            served.values.append(forecast.values)
            served.flags.append(forecast.detector_flags)
            served.lower.append(forecast.lower)
            served.upper.append(forecast.upper)
            served.speeds.append(forecast.speed)
    return served


def declare_event(dataset, rows, detector_ids):
    start, end = (datetime.fromtimestamp(dataset.get_time(x), UTC) for x in (rows.start, rows.stop))
    return Annotation(id="", kind="event", detectors=tuple(detector_ids), start=start, end=end)


def disable_screening():
    """Affects this worker process, which runs only one scenario."""

    def read_no_causes(readings, start, stop):
        return np.zeros_like(readings.screener.causes.read_rows(np.arange(start, stop)))

    mock.patch.object(ScreenedReadings, "read_causes", read_no_causes).start()
    mock.patch.object(
        screener, "find_closures", lambda traffic, _: traffic.is_stuck & False
    ).start()
