"""Writes the worker's state to the record that its server reads."""

import time
from collections.abc import Callable
from operator import attrgetter

from msgspec import msgpack

from splitcast.engine.engine import Engine
from splitcast.engine.publisher import ModelInputs, PreparedForecast
from splitcast.ipc.forecast_content import Parts
from splitcast.ipc.publication import Publication, PublicationEncoder, encode_counters
from splitcast.ipc.shared_publication import PublicationWriter
from splitcast.ipc.shared_record import SharedRecord
from splitcast.schema.status import SiteStatus
from splitcast.system.clocks import read_monotonic
from splitcast.transport.network import PeerNetwork
from splitcast.worker.runtime import SiteRuntime

# Each one tells the server that the worker is not hung. A new reading must be served within 1 s.
MAX_PUBLICATION_PERIOD_S = 0.75
# Building the status costs a twentieth of a step. Its counters are published with every step, and
# the rest when the readings, an error or an edge change, by `expire_status`, and at this period.
STATUS_PERIOD_S = 10.0
# A large site's readings and flags change 10 times a second. Its status follows at this period.
LARGE_READINGS_PERIOD_S = 1.0
_get_connection_state, _get_terms = attrgetter("state", "error"), attrgetter("terms")


class RecordPublisher:
    """The only writer of the publication. It owns the encoded status, which it reuses."""

    def __init__(
        self, record: SharedRecord, runtime: SiteRuntime, build_status: Callable[[], SiteStatus]
    ) -> None:
        self.refresh_time = 0.0  # by which `publish_state` must be called again
        self._writer, self._runtime = PublicationWriter(record), runtime
        inherited = self._writer.publication
        runtime.inherited_step = inherited.step if inherited.fallback else None
        self._build_status = build_status
        self._encoder = PublicationEncoder()
        self._inputs: ModelInputs | None = None  # of `_contents`
        self._contents: tuple[Parts, Parts] = (), ()
        self._status, self._status_expiry = b"", 0.0
        self._status_key: object = None
        self._readings_key: object = None  # a part of it
        self._readings_key_expiry = 0.0
        self._prepared: PreparedForecast | None = None  # the last published one
        self._published_engine: Engine | None = None  # of the last published forecast

    def expire_status(self) -> None:
        """Any thread may call it."""
        self._status_expiry = 0.0

    def is_current(self) -> bool:
        """Return whether a large site's last piece of work has left the publication as it is."""
        publisher, now = self._runtime.engine.serving_publisher, read_monotonic()
        return (
            publisher.is_large
            and now < self._status_expiry
            and publisher.refresh_publication(now, time.time(), True) is self._prepared is not None
        )

    def publish_state(self, keeps_readings: bool = False) -> Publication:
        """`keeps_readings` is for a caller that lets the engine work between its steps."""
        runtime, now = self._runtime, read_monotonic()
        network, publisher = runtime.network, runtime.engine.serving_publisher
        wall = time.time()
        prepared = publisher.refresh_publication(now, wall, keeps_readings) if network else None
        # A new engine forecasts a few blocks at a time. Its predecessor's forecast has all of them.
        is_new = runtime.engine is not self._published_engine
        if is_new and prepared:
            encoding, has_forecast = prepared.inputs.encoding, self._writer.publication.fallback
            if encoding.lacks_loaded_block or (has_forecast and not all(encoding.live.blocks)):
                prepared = None
        if network and prepared:
            self._published_engine = runtime.engine
            publication = self._build_publication(prepared, network, now)
        else:
            status = self._encode_status(now if network else runtime.engine, now)
            publication = Publication(status=status, publication_time=now)
        self._prepared, self.refresh_time = prepared, now + MAX_PUBLICATION_PERIOD_S
        self._writer.advance_publication(publication)
        if prepared:  # a step can be longer than an interval, so each publication is a candidate
            runtime.detector_flags = prepared.forecast.detector_flags
            runtime.served_reading = prepared.forecast.latest_reading
            runtime.record_forecast(
                lambda: prepared.forecast, lambda: publisher.get_fallback_forecast(prepared)
            )
        return publication

    def _build_publication(
        self, prepared: PreparedForecast, network: PeerNetwork, now: float
    ) -> Publication:
        """Building the status may replace the publisher's forecast, so `prepared` gives all."""
        engine, forecast = self._runtime.engine, prepared.forecast
        publisher, neighbors = engine.serving_publisher, engine.neighbors
        if prepared.inputs != self._inputs:  # otherwise only the tags have changed
            fallback, self._inputs = publisher.get_fallback_forecast(prepared), prepared.inputs
            self._contents = self._encoder.encode_contents(fallback, forecast)
        if now >= self._readings_key_expiry:
            self._readings_key = forecast.detector_flags, engine.history.version
            self._readings_key_expiry = now + LARGE_READINGS_PERIOD_S * publisher.is_large
        # With the strict fallback, a neighbor's freshness need not change the forecast.
        status_key = (
            (forecast.origin, forecast.latest_reading, self._readings_key),
            (forecast.missing_neighbors, publisher, engine.commit_error),
            [*map(_get_connection_state, network.edges.values())],
            [*map(_get_terms, neighbors.values())],
            [*map(bool, publisher.snapshot.live_messages if publisher.snapshot else ())],
        )
        live_steps = {}
        for key in forecast.missing_neighbors:
            if key in neighbors and (message := neighbors[key].live_message):
                live_steps[key] = message.step
        return Publication(
            *self._contents,
            self._encode_status(status_key, now),
            encode_counters(engine.served_checkpoint, network.bytes_sent, live_steps),
            forecast.step,
            forecast.neighbor_steps,
            publisher.get_expiry_time(prepared),
            publication_time=now,
        )

    def _encode_status(self, key: object, now: float) -> bytes:
        if now >= self._status_expiry or key != self._status_key:
            self._status_key, self._status_expiry = key, now + STATUS_PERIOD_S
            self._status = msgpack.encode(self._build_status())
        return self._status
