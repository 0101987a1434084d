"""Sends readings to running sites through the public API, one thread per site."""

import logging
import secrets
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count
from typing import IO, Any

import numpy as np
import orjson
import xxhash
from numpy.typing import NDArray

from splitcast.admin.api_client import KeyConflictError, RequestRefusedError, TokenRefusedError
from splitcast.cluster.inventory import ClusterSite, InventoryCache
from splitcast.cluster.site_requests import request_json
from splitcast.ingest.samples.samples import LITERAL_TEXTS
from splitcast.schema.quantities import UNSPECIFIED_UNIT
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters
from splitcast.simulation.traffic import MAX_LATE_S, SiteTraffic

RETRY_DELAY_S = 1.0
MAX_TOKEN_RETRY_COUNT = 30  # `cluster up` lists a rotated token after about 2 s
MAX_INTERVALS_PER_REQUEST = 30
MAX_READINGS_PER_REQUEST = 5000  # under 1 MiB with usual ids
LITERALS_BY_CODE = {code: text for text, code in LITERAL_TEXTS.items()}

Reading = dict[str, Any]
# Returns the readings that a feed delivers in the data time range (start, end].
ReadingSource = Callable[[int, int], list[Reading]]

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class FeedClock:
    """Data time passes `speed` times faster than wall time, until it has caught up with it."""

    data_start: float = 0.0
    wall_start: float = 0.0
    speed: float = 1.0

    def get_data_time(self) -> float:
        now = time.time()
        return min(self.data_start + (now - self.wall_start) * self.speed, now)


def create_synthetic_source(traffic: SiteTraffic, interval_s: int) -> ReadingSource:
    def list_readings(start: int, end: int) -> list[Reading]:
        block = traffic.generate_readings(start - MAX_LATE_S - interval_s, end)
        arrivals = traffic.get_arrival_times(block.timestamps)
        return _list_cells(block, (start < arrivals) & (arrivals <= end))

    return list_readings


def create_file_source(block: ReadingBlock, detector_ids: tuple[str, ...]) -> ReadingSource:
    is_owned = np.isin(block.detector_ids, detector_ids)

    def list_readings(start: int, end: int) -> list[Reading]:
        rows = slice(*np.searchsorted(block.timestamps, [start, end]))
        values = {quantity: array[rows] for quantity, array in block.values.items()}
        return _list_cells(
            ReadingBlock(block.timestamps[rows], block.detector_ids, values), is_owned
        )

    return list_readings


@dataclass(frozen=True)
class Feeder:
    """Posts the readings that `clock` makes due, and retries on a site's replicas in turn."""

    clock: FeedClock
    parameters: RegionParameters
    stop_requested: threading.Event
    end: float = float("inf")
    acknowledgment_log: IO[bytes] | None = None
    inventory: InventoryCache | None = None  # the source of changed tokens and addresses
    refusing_site_ids: list[str] = field(default_factory=list)  # their feeds have ended
    run_id: str = field(default_factory=secrets.token_hex)

    @property
    def interval_s(self) -> int:
        return self.parameters.interval_s

    def start_site(
        self, site: ClusterSite, source: ReadingSource, start: int | None
    ) -> threading.Thread:
        """Feed `site` from data time `start`, or from its latest reading if `start` is None."""
        thread = threading.Thread(target=self._feed_site, args=(site, source, start), daemon=True)
        thread.start()
        return thread

    def _feed_site(self, site: ClusterSite, source: ReadingSource, sent_until: int | None) -> None:
        logged_error_types: set[type[OSError]] = set()
        token_refusal_count = replica_index = 0
        end: int | None = None
        while not self.stop_requested.is_set() and (sent_until or 0) + self.interval_s <= self.end:
            replicas = site.list_replicas()
            replica = replicas[replica_index % len(replicas)]
            due = (
                int(min(self.clock.get_data_time(), self.end)) // self.interval_s * self.interval_s
            )
            try:
                if sent_until is None:
                    sent_until = min(_fetch_latest_timestamp(replica) or due, due)
                if due > sent_until:
                    if end is None:  # a retry needs the same body to count as a repetition
                        end = min(due, sent_until + MAX_INTERVALS_PER_REQUEST * self.interval_s)
                    readings = source(sent_until, end)
                    for index in range(0, len(readings), MAX_READINGS_PER_REQUEST):
                        batch = readings[index : index + MAX_READINGS_PER_REQUEST]
                        self._post_readings(replica, batch)
                    sent_until, end = end, None
            except OSError as error:
                token_refusal_count += isinstance(error, TokenRefusedError)
                if not self._should_retry(error, token_refusal_count):
                    logger.error("site %s: %s", site.site_id, error)
                    self.refusing_site_ids.append(site.site_id)
                    return
                if type(error) not in logged_error_types:
                    logger.warning("site %s: %s; retrying", site.site_id, error)
                logged_error_types.add(type(error))
                replica_index += 1
                self.stop_requested.wait(RETRY_DELAY_S)
                site = self.inventory.reload_site(site) if self.inventory else site
            else:
                token_refusal_count = 0
                logged_error_types.clear()
                remaining_s = sent_until + self.interval_s - self.clock.get_data_time()
                if sent_until + self.interval_s <= self.end:
                    self.stop_requested.wait(max(remaining_s / self.clock.speed, 0))

    def _should_retry(self, error: OSError, token_refusal_count: int) -> bool:
        if isinstance(error, TokenRefusedError) and self.inventory:
            return token_refusal_count <= MAX_TOKEN_RETRY_COUNT
        return not isinstance(error, RequestRefusedError)

    def _post_readings(self, site: ClusterSite, readings: list[Reading]) -> None:
        # The values are already converted, so the site must infer nothing from them.
        path = f"/v1/readings?source_interval={self.interval_s}"
        unit = self.parameters.unit if self.parameters.target == "occupancy" else "fraction"
        path += "" if unit == UNSPECIFIED_UNIT else f"&occupancy_unit={unit}"
        reply = self._store_readings(site, path, readings)
        stored_count = reply and reply["accepted"]
        # A reply names only some rejected rows, so dry runs follow until all of them are known.
        while readings:
            reply = reply or request_json(site, f"{path}&dry_run=true", _build_body(readings))
            rejections = {rejection["row"]: rejection["message"] for rejection in reply["rejected"]}
            readings = [reading for row, reading in enumerate(readings) if row not in rejections]
            if rejections:
                cause = rejections[min(rejections)]
                logger.warning("site %s rejected %d rows: %s", site.site_id, len(rejections), cause)
            stored_count = reply["accepted"] if stored_count is None else stored_count
            if not stored_count or reply["accepted"] != stored_count:
                return
            if len(rejections) == reply["rejected_count"]:
                break
            reply = None
        if readings and self.acknowledgment_log:
            record = {"site_id": site.site_id, "acknowledged_at": time.time(), "readings": readings}
            self.acknowledgment_log.write(orjson.dumps(record) + b"\n")
            self.acknowledgment_log.flush()

    def _store_readings(self, site: ClusterSite, path: str, readings: list[Reading]) -> Any:
        """Post `readings`, and again those that are in the site's future.

        Return the reply, or None if that took several posts.
        """
        remaining, delay_s, has_waited = readings, RETRY_DELAY_S, False
        for number in count():
            body = _build_body(remaining)
            # After a failure, this method is called again and derives the same keys.
            key = f"{self.run_id}-{xxhash.xxh3_64_hexdigest(orjson.dumps(body))}-{number}"
            try:
                reply = request_json(site, path, body, idempotency_key=key)
            except KeyConflictError:  # the site now accepts rows that it had rejected
                continue
            if "future" not in reply["rejected_by_cause"]:
                break
            if not has_waited:
                logger.warning("site %s: its clock is behind; retrying", site.site_id)
            if self.stop_requested.wait(min(delay_s, self.interval_s)):
                break
            remaining = remaining[-reply["rejected_count"] :]  # they are in time order
            delay_s, has_waited = delay_s + RETRY_DELAY_S, True
        return None if has_waited else reply


def _build_body(readings: list[Reading]) -> dict[str, list[Reading]]:
    return {"readings": list(map(_escape_error_codes, readings))}


def _escape_error_codes(reading: Reading) -> Reading:
    """A source has only valid values, so its 9999 is a real one."""
    return {key: LITERALS_BY_CODE.get(value, value) for key, value in reading.items()}


def _fetch_latest_timestamp(site: ClusterSite) -> int | None:
    request_json(site, "/readyz?exclude=readings")  # a starting site may lack its history
    latest_timestamp: int | None = request_json(site, "/v1/status")["latest_reading"]
    return latest_timestamp


def _list_cells(block: ReadingBlock, is_selected: NDArray[np.bool_]) -> list[Reading]:
    has_value = np.isfinite(list(block.values.values())).any(axis=0)
    readings = []
    for row, column in np.argwhere(has_value & is_selected).tolist():
        reading: Reading = {
            "timestamp": int(block.timestamps[row]),
            "detector_id": block.detector_ids[column],
        }
        for quantity, array in block.values.items():
            if np.isfinite(array[row, column]):
                reading[quantity] = float(array[row, column])
        readings.append(reading)
    return readings
