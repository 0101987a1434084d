"""Forecasts of a site with several blocks, and random changes of them."""

from dataclasses import replace

import numpy as np

from tests.support.api import build_forecast


def build_block_forecast(generator, detector_count, block_size=50):
    """Its blocks are not contiguous in the order of its detectors."""
    values = generator.uniform(0, 99, (detector_count, 3)).astype(np.float32)
    rows = generator.permutation(detector_count)
    return build_forecast(
        detector_ids=tuple(f"detector-{index:05}-{'x' * 20}" for index in range(detector_count)),
        values=values,
        typical=values + 1,
        detector_flags={},
        block_rows=tuple(np.array_split(rows, max(detector_count // block_size, 1))),
    )


def change_forecast(generator, forecast):
    """Return the next step's forecast."""
    forecast = replace(forecast, step=forecast.step + 1)
    detector_count, kind = len(forecast.detector_ids), generator.integers(8)
    rows = np.unique(generator.integers(detector_count, size=generator.integers(1, 6)))
    if kind < 3:
        name = generator.choice(["values", "typical"])
        values = getattr(forecast, name).copy()
        values[rows] = generator.uniform(0, 99, (len(rows), 3))
        return replace(forecast, **{name: values})
    if kind == 3:
        flags = dict(forecast.detector_flags)
        flags[str(generator.choice(["stale", "stuck"]))] = [forecast.detector_ids[i] for i in rows]
        return replace(forecast, detector_flags=flags)
    if kind == 4:
        speed = None if forecast.speed is not None else forecast.values * 2
        return replace(forecast, origin=forecast.origin + 60, speed=speed)
    if kind == 5 and generator.random() < 0.3:
        detector_count += int(generator.integers(-1, 2))
        return replace(build_block_forecast(generator, detector_count), step=forecast.step)
    return forecast
