"""One engine whose neighbors are played by the test."""

from splitcast.engine.checkpoint import SavedState
from splitcast.engine.engine import Engine, EngineOptions
from splitcast.history.history import History
from splitcast.protocol.messages import decode_frames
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
        return self.engine.run_step(self.now)

    def take_frames(self):
        frames = self.engine.take_frames(self.now)
        return {key: decode_frames(data)[0][0] for key, data in frames.items()}

    def run_steps(self, count=1):
        """Return the frames of the last slot."""
        for _ in range(count):
            slot = self.engine._last_slot
            while not (pending := self.begin_step()) and self.engine._last_slot == slot:
                pass  # a recovering engine also polls between slots
            if pending:
                self.engine.confirm_step(self.now)
            frames = self.take_frames()
            self.engine.publish_step()
        return frames

    def replace_engine(self):
        engine = self.engine
        self.engine = engine.create_successor(self.manifest, self.history, engine.options, self.now)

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
        frame = self.create_frame(*messages, **fields)
        return self.engine.receive_frame(neighbor_id, frame, self.now)

    def deliver_live_embedding(self, neighbor_id, step, origin=START_WALL, **fields):
        self.deliver_frame(neighbor_id, create_message(LIVE, step, origin), **fields)
