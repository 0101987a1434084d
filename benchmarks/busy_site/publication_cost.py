"""Print the CPU microseconds that a publication costs its worker and one server, by site size.

Each row is the median of 15 publications. The server's time includes its first request after it.
"""

import time
from dataclasses import replace

import numpy as np

from benchmarks.hot_site.measurements import print_result
from splitcast.ipc.forecast_content import ARRAY_NAMES
from splitcast.ipc.publication import Publication, PublicationEncoder
from splitcast.ipc.shared_publication import PublicationReader, PublicationWriter
from splitcast.ipc.shared_record import SharedRecord
from splitcast.region.manifest import Manifest
from splitcast.schema.region_parameters import RegionParameters
from splitcast.server.forecast_encoding import ForecastEncoder
from tests.support.api import build_forecast

MANIFEST = Manifest(
    parameters=RegionParameters(region_id="test", seed=0, created_at=0), sites={}, links=()
)


def measure_publications(detector_count: int, changed_block_count: int, is_whole: bool) -> dict:
    generator, record = np.random.default_rng(0), SharedRecord()
    block_rows = tuple(np.array_split(generator.permutation(detector_count), detector_count // 128))
    detector_ids = tuple(f"d{index:06}" for index in range(detector_count))
    forecast = build_forecast(
        detector_ids=detector_ids,
        detector_flags={"stale": list(detector_ids[::3])},
        neighbor_steps={f"s{index:03}": 99 for index in range(150)},
        block_rows=block_rows,
        **{name: generator.random((detector_count, 3), np.float32) for name in ARRAY_NAMES},
    )
    encoder, writer = PublicationEncoder(), PublicationWriter(record)
    reader, responses, times_us = PublicationReader(record), ForecastEncoder(MANIFEST), []
    for step in range(16):
        arrays = {name: getattr(forecast, name).copy() for name in ARRAY_NAMES}
        for rows in block_rows[:changed_block_count]:
            for values in arrays.values():
                values[rows] += 1
        forecast = replace(forecast, step=step, **(arrays if changed_block_count else {}))
        fallback = replace(forecast, mode="local_only")
        query = (
            None if is_whole else ",".join(detector_ids[row] for row in block_rows[0][:3]).encode()
        )
        start = time.thread_time()
        contents = encoder.encode_contents(fallback, forecast)
        writer.advance_publication(
            Publication(*contents, step=step, neighbor_steps=forecast.neighbor_steps)
        )
        middle = time.thread_time()
        responses.set_forecast(reader.get_forecast())
        responses.encode_response(responses.select_detectors(query))
        times_us.append((1e6 * (middle - start), 1e6 * (time.thread_time() - middle)))
    return dict(zip(("worker_us", "server_us"), np.median(times_us[1:], axis=0), strict=True))


if __name__ == "__main__":
    for detector_count in (200, 2000, 20_000, 40_000):
        for change, block_count in (("tags", 0), ("one block", 1), ("all blocks", 10**6)):
            for request in ("3 detectors", "whole site"):
                result = measure_publications(detector_count, block_count, request == "whole site")
                print_result(f"{detector_count} detectors, {change}, {request}", result)
