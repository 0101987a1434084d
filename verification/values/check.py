"""Recomputes each recorded response from the disks of its site and of the tagged neighbors.

A neighbor's embedding is recomputed too, from its weights of the tagged step and its readings.
While readings or the origin change, any combination of the last seconds' versions may match.
"""

import math
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from functools import partial
from itertools import product
from multiprocessing import get_context
from pathlib import Path

import numpy as np

from splitcast.history.baselines import predict_typical
from splitcast.protocol.messages import LIVE_ROW_COUNT
from splitcast.protocol.quantization import dequantize_payloads, quantize_rows
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest
from splitcast.region.topology import extract_site_manifests
from verification.checks.findings import Finding
from verification.record import read_events
from verification.values.samples import Response
from verification.values.saved_site import SavedSite, read_samples

DESCRIPTION = "values equal those of the saved weights, the readings and the tagged embeddings"
HORIZONS_MIN = (15, 30, 60)
READING_DELAY_S = 2.0  # until a stored reading is in the site's forecasts
TAG_AGE_S = 2.0
ORIGIN_DELAY_S = 5.0
CLOCK_TOLERANCE_S = 0.1
MAX_COMBINATION_COUNT = 1000
MAX_DIFFERENCE = 0.006  # responses have two decimals


class ResponseChecker:
    def __init__(self, region_directory: Path, record_directory: Path, site_id: str) -> None:
        manifests = extract_site_manifests(read_manifest(region_directory / MANIFEST_FILE))
        self.has_nonzero_embedding = False
        self._site_id, self._manifest = site_id, manifests[site_id]
        self._neighbors = self._manifest.sites[site_id].neighbors
        self._slots = {key: manifests[key].sites[key].neighbors for key in self._neighbors}
        self._sites = {
            key: SavedSite(manifests[key], key, read_samples(record_directory, key))
            for key in (site_id, *self._neighbors)
        }

    def measure_difference(self, response: Response) -> float | None:
        """Return the largest difference from the closest combination, or None if it is unknown."""
        site, body = self._sites[self._site_id], response.body
        origin = parse_time(body["origin"])
        end = response.received_at + CLOCK_TOLERANCE_S
        versions = [
            site.list_weights(body["step"]),
            site.list_readings(response.sent_at - READING_DELAY_S, end),
            *(self._list_payloads(key, response) for key in self._neighbors),
        ]
        if not 0 < math.prod(map(len, versions)) <= MAX_COMBINATION_COUNT:
            return None
        mask = np.array([key in body["neighbor_steps"] for key in self._neighbors], np.bool_)
        smallest = math.inf
        for weights, readings, *payloads in product(*versions):
            history = site.build_history(readings)
            if history.latest_timestamp != parse_time(body["latest_reading"]):
                continue
            embeddings = dequantize_payloads(payloads, LIVE_ROW_COUNT)
            self.has_nonzero_embedding |= bool(embeddings[..., :-LIVE_ROW_COUNT].any())
            prediction = site.build_forecaster(weights).predict(
                site.encode_readings(weights, readings, origin), embeddings, mask
            )
            expected = {"forecasts": prediction.values}
            if "typical" in body:
                expected["typical"] = history.join_columns(
                    partial(predict_typical, origin=origin), 0
                )
                expected |= {"lower": prediction.lower, "upper": prediction.upper}
            smallest = min(smallest, self._compare_fields(body, expected))
            if smallest <= MAX_DIFFERENCE:
                break
        return smallest

    def _list_payloads(self, neighbor_id: str, response: Response) -> list[bytes | None]:
        if (step := response.body["neighbor_steps"].get(neighbor_id)) is None:
            return [None]
        site, interval_s = self._sites[neighbor_id], self._manifest.parameters.interval_s
        start, end = response.sent_at - TAG_AGE_S, response.received_at + CLOCK_TOLERANCE_S
        origins = {int(time // interval_s * interval_s) for time in (start - ORIGIN_DELAY_S, end)}
        slot = self._slots[neighbor_id].index(self._site_id)
        rows = (
            quantize_rows(site.encode_readings(*versions).embeddings[slot])
            for versions in product(
                site.list_weights(step),
                site.list_readings(start - READING_DELAY_S, end),
                sorted(origins, reverse=True),
            )
        )
        return list(dict.fromkeys(row.tobytes() for row in rows))

    def _compare_fields(self, body: dict, expected: dict[str, np.ndarray]) -> float:
        detectors = self._manifest.sites[self._site_id].detectors
        cells = np.ix_(
            [detectors.index(key) for key in body["forecasts"]],
            [HORIZONS_MIN.index(horizon) for horizon in body["horizons_min"]],
        )
        served = np.array([list(body[field].values()) for field in expected], np.float64)
        values = np.array([array[cells] for array in expected.values()])
        if (np.isnan(served) != np.isnan(values)).any():
            return math.inf
        return float(np.nan_to_num(np.abs(served - values)).max())


def parse_time(text: str | None) -> int | None:
    return text and int(datetime.fromisoformat(text).timestamp())


def measure_differences(
    region_directory: Path, record_directory: Path, responses: list[Response]
) -> tuple[list[float | None], bool]:
    """Also return whether a tagged embedding was nonzero, since a zero one has no effect."""
    checker = ResponseChecker(region_directory, record_directory, responses[0].site_id)
    return list(map(checker.measure_difference, responses)), checker.has_nonzero_embedding


def describe_mismatch(item: tuple[Response, float]) -> str:
    response, difference = item
    tags = {key: response.body[key] for key in ("step", "neighbor_steps", "origin")}
    return f"request sent at {response.sent_at:.3f} differs by {difference:.3f}: {tags}"


def check_values(
    region_directory: Path, record_directory: Path, job_count: int = 2
) -> Iterator[Finding]:
    responses = sorted(read_events(record_directory, Response), key=lambda item: item.sent_at)
    site_ids = sorted({response.site_id for response in responses})
    groups = [[item for item in responses if item.site_id == site_id] for site_id in site_ids]
    finding = Finding("P3", DESCRIPTION)
    coverage = Finding("record", "the disk samples cover half of a site's responses")
    measure = partial(measure_differences, region_directory, record_directory)
    with ProcessPoolExecutor(job_count, get_context("spawn")) as executor:
        results = list(executor.map(measure, groups))
        for group, (differences, _) in zip(groups, results, strict=True):
            site_id = group[0].site_id
            items = [item for item in zip(group, differences, strict=True) if item[1] is not None]
            violated = [difference > MAX_DIFFERENCE for _, difference in items]
            finding.add_results(site_id, items, violated, describe_mismatch)
            text = f"{len(items)} of {len(group)} responses"
            coverage.add_results(site_id, [text], [2 * len(items) < len(group)])
    inputs = Finding("record", "a tagged embedding of a recomputed response is nonzero")
    if results:
        are_zero = not any(has_nonzero_embedding for _, has_nonzero_embedding in results)
        inputs.add_results("region", ["all are zero; use 8 or more days of history"], [are_zero])
    yield from (finding, coverage, inputs)
