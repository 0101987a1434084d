"""A history of one road, with readings that depend only on their time."""

from datetime import UTC, datetime
from itertools import pairwise

import numpy as np

from splitcast.history.adjustments import Estimates, adjust_forecasts
from splitcast.history.history import History
from splitcast.region.manifest import Link
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters
from splitcast.settings.annotations import Annotation

HOUR_S, DAY_S = 3600, 86400
MONDAY = 1_704_067_200  # 2024-01-01T00:00:00Z
NOON = MONDAY + 10 * DAY_S + DAY_S // 2  # a Thursday


def create_parameters(**fields):
    defaults = {"region_id": "test", "seed": 1, "created_at": 0, "interval_s": 300}
    return RegionParameters(**defaults | {"history_days": 7} | fields)


def add_flows(history, end, flows):
    """Add flows [time, detector] as the readings that precede end."""
    flows = np.asarray(flows, np.float32).reshape(len(flows), -1)
    timestamps = end + history.parameters.interval_s * np.arange(-len(flows), 0)
    history.add_readings(ReadingBlock(timestamps, history.detector_ids, {"flow": flows}))


def get_labels(history, origins):
    """Return [len(origins), D, 3]: the value at each horizon, NaN if missing or suspect."""
    return history.read_actuals(origins[:, None] + history.grid.label_ends_s).swapaxes(1, 2)


def adjust_constant(history, origin, value):
    """Return what is served in place of a model that forecasts value without any interval."""
    model = Estimates(*np.full((4, len(history.detector_ids), 3), value, np.float32))
    return adjust_forecasts(history, origin, model, is_shared=False)


class Road:
    """16 linked detectors with day_count days of Poisson counts before NOON."""

    def __init__(self, interval_s=60, day_count=8, mean=24, history_days=14):
        self.ids = [f"d{index}" for index in range(16)]
        self.links = [Link(*pair, 500.0) for pair in pairwise(self.ids)]
        parameters = create_parameters(interval_s=interval_s, history_days=history_days)
        self.history = History(parameters, self.ids, self.links)
        self.interval_s, self.mean, self.annotations = interval_s, mean, []
        self.now = NOON - day_count * DAY_S
        self.feed(day_count * DAY_S)

    def generate_flows(self, start, duration_s):
        """mean is in vehicles per minute; noon has 8 times the traffic of midnight."""
        times = np.arange(0, DAY_S, self.interval_s)
        rates = self.mean * self.interval_s / 60 * (1 - 0.78 * np.cos(2 * np.pi * times / DAY_S))
        days = range(start // DAY_S, (start + duration_s) // DAY_S + 1)
        counts = [np.random.default_rng(day).poisson(rates, (16, len(rates))).T for day in days]
        rows = np.concatenate(counts)[start % DAY_S // self.interval_s :]
        return rows[: duration_s // self.interval_s].astype(np.float32)

    def feed(self, duration_s, columns=slice(None), factor=1, value=None, occupancy=None):
        """Add the next readings, with those of columns multiplied by factor or set to value."""
        flows = self.generate_flows(self.now, duration_s)
        flows[:, columns] = flows[:, columns] * factor if value is None else value
        self.add_flows(self.now, flows, occupancy)
        self.now += duration_s

    def add_flows(self, start, flows, occupancy=None):
        values = {"flow": flows.astype(np.float32)}
        if occupancy is not None:
            values["occupancy"] = np.full(flows.shape, occupancy, np.float32)
        timestamps = start + self.interval_s * np.arange(len(flows))
        self.history.add_readings(ReadingBlock(timestamps, tuple(self.ids), values))

    def annotate(self, kind, columns, start, end=None):
        detectors = tuple(np.array(self.ids)[columns].tolist())
        start, end = (time and datetime.fromtimestamp(time, UTC) for time in (start, end))
        self.annotations.append(
            Annotation(id="", kind=kind, detectors=detectors, start=start, end=end)
        )
        self.history.set_annotations(self.annotations)

    def read_all_means(self):
        """Return the means of the whole window, newest first."""
        ages = np.arange(0, self.history.parameters.history_days * DAY_S, self.interval_s)
        return self.history.read_means(self.now - ages)

    def adjust_constant(self, value):
        """Return what is served in place of a model's constant forecast."""
        values = np.full((len(self.ids), 3), value, np.float32)
        model = Estimates(values, 0.9 * values, 1.1 * values, values + 40)
        return adjust_forecasts(self.history, self.now, model, is_shared=False).estimates

    def get_flags(self):
        return self.history.get_detector_flags(self.now)

    def get_report(self):
        return self.history.get_screening_report(self.now)
