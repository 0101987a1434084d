"""One engine whose neighbors are played by the test."""

import dataclasses

from splitcast.engine.checkpoint import SavedState
from splitcast.engine.engine import Engine, EngineOptions
from splitcast.history.history import History
from splitcast.protocol.codec import FrameDecoder, FrameEncoder
from splitcast.protocol.messages import EdgeTerms, Hello
from splitcast.region.topology import build_manifest
from splitcast.schema.instant import Instant
from splitcast.schema.region_parameters import RegionParameters
from splitcast.simulation.topology import generate_topology
from splitcast.simulation.traffic import generate_site_readings
from tests.support.frames import LIVE, create_frame, create_message

START_WALL = 1_799_913_600
FIRST, SECOND = "s001", "s002"
INCARNATION = 99


class EngineDriver:
    def __init__(self, saved_state=None, replay=False, site_count=3, **options):
        parameters = RegionParameters(
            region_id="test", seed=0, created_at=START_WALL - 100, history_days=2, replay=replay
        )
        manifest = build_manifest(generate_topology(site_count, 0, 6), parameters)
        self.manifest = manifest
        self.history = History(parameters, manifest.sites["s000"].detectors)
        self.add_readings(START_WALL - 86400, START_WALL - 600)
        self.now = Instant(1000.0, START_WALL)
        self.engine = Engine(
            manifest,
            "s000",
            self.history,
            EngineOptions(**options),
            saved_state or SavedState(),
            INCARNATION,
            self.now,
        )
        self.exchange = self.engine.exchange
        self._codecs = {}

    @property
    def step(self):
        return self.engine.checkpoint.step

    def add_readings(self, start, end):
        self.history.add_readings(generate_site_readings(self.manifest, "s000", start, end))

    def advance_time(self, duration_s):
        self.now = Instant(self.now.monotonic + duration_s, self.now.wall + duration_s)

    def get_region_time(self):
        return self.engine.clock.get_time(self.now.monotonic)

    def get_forecast(self):
        return self.engine.serving_publisher.get_forecast(self.now.monotonic, self.now.wall)

    def begin_step(self):
        self.advance_time(max(self.engine.get_next_step_time() - self.now.monotonic, 0))
        return next(iter(self.engine.run_steps(self.now)), None)

    def take_frames(self):
        """Return the frames as the neighbors decode them, with embeddings in place of renewals."""
        frames = self.exchange.take_frames(list(self.exchange.unsent_costs), self.now)
        period_s, hello = self.exchange.step_period_s, Hello(0, INCARNATION)
        for key, frame in frames.items():
            codec = FrameEncoder(period_s), FrameDecoder(period_s, hello)
            encoder, decoder = self._codecs.setdefault(key, codec)
            [frames[key]] = decoder.decode_frames(encoder.encode_frame(frame))
        return frames

    def run_steps(self, count=1):
        """Return the frames of the last slot."""
        for _ in range(count):
            slot = self.engine._last_slot
            while not (pending := self.begin_step()) and self.engine._last_slot == slot:
                pass  # a recovering engine also polls between slots
            if pending:
                self.engine.confirm_steps(self.now)
            frames = self.take_frames()
            self.engine.publish_step()
        return frames

    def replace_model(self):
        options = self.engine.options
        model = dataclasses.replace(options.model, weight_decay=options.model.weight_decay + 1e-3)
        options = dataclasses.replace(options, model=model)
        self.engine.reconfigure(self.manifest, self.history, options, self.now)

    def get_terms(self, neighbor_id):
        """Return the terms of a neighbor with the same manifest and weights."""
        digests = self.engine.neighbors[neighbor_id].expected_digests
        return EdgeTerms(weights_id=self.engine.weights_id, slot_digests=digests)

    def start_serving(self):
        self.run_steps(10)
        assert self.get_forecast() is not None
        return self

    def create_frame(self, *messages, **fields):
        """Return the next frame of a healthy neighbor, with `fields` replaced."""
        self.advance_time(1e-4)
        times = {
            "region_time": self.get_region_time(),
            "monotonic": self.now.monotonic,
            "wall": self.now.wall,
            "receiver_monotonic": self.now.monotonic,
        }
        return create_frame(
            messages=messages, **times | {"receiver_incarnation": INCARNATION} | fields
        )

    def deliver_frame(self, neighbor_id, *messages, **fields):
        frame = self.create_frame(*messages, **{"terms": self.get_terms(neighbor_id)} | fields)
        return self.exchange.receive_frame(neighbor_id, frame, self.now)

    def deliver_live_embedding(self, neighbor_id, step, origin=START_WALL, **fields):
        self.deliver_frame(neighbor_id, create_message(LIVE, step, origin), **fields)
