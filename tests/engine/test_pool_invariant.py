"""No two overlapping, different sets of detectors leave a site for one time, whatever happens."""

import random
from collections import defaultdict
from itertools import chain

import numpy as np
import pytest
from msgspec.structs import replace

from splitcast.engine.checkpoint import Provenance, SavedState
from splitcast.engine.engine import Engine, EngineOptions
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.disclosure import DisclosureRules
from splitcast.model.encoder_inputs import ChunkGatherer
from splitcast.region.membership import SiteCard
from splitcast.region.own_detectors import apply_own_detectors
from splitcast.schema.instant import Instant
from splitcast.schema.readings import ReadingBlock
from tests.model.support import create_manifest, generate_flows
from tests.support.engine import START_WALL, EngineDriver

INTERVAL_S, DETECTOR_COUNT, FIRST_ROW = 900, 30, 2 * 96
OPERATIONS = [
    *["advance"] * 4,
    *["fail", "backfill", "correct", "restart", "abort"] * 2,
    *["change_manifest", "change_card", "change_settings"],
]
LOSSES = ["restore", "restore", "restore", "lose", "upgrade"]  # these end most sending of the past


class RandomSite(EngineDriver):
    """Site "a" has 2 blocks and 2 neighbors. A third of its detectors are near `low_count`."""

    def __init__(self, seed):
        self.random, self.row, self._codecs = random.Random(seed), FIRST_ROW, {}
        self.complete = self.manifest = create_manifest(
            {"a": DETECTOR_COUNT, "b": 3, "c": 3},
            interval_s=INTERVAL_S,
            history_days=2,
            created_at=START_WALL - 100,
            replay=False,
        )
        self.flows = generate_flows(DETECTOR_COUNT, 4, INTERVAL_S, seed=seed)
        self.flows[:, : DETECTOR_COUNT // 3] //= 18
        self.is_stored = np.ones(self.flows.shape, bool)
        self.config = ModelConfig(low_count_group_size=6)
        self.now = Instant(1000.0, START_WALL + 10)
        self.unsaved, self.sent, self.backups = [], defaultdict(set), []
        self.load_history()
        self.start_engine(SavedState())

    def load_history(self):
        ids = self.manifest.sites["a"].detectors
        self.history = SiteHistory(self.manifest.parameters, ids, partition=(ids[:14], ids[14:]))
        self.post_rows(0, self.row)

    def post_rows(self, start, stop):
        timestamps = START_WALL + (np.arange(start, stop) - FIRST_ROW) * INTERVAL_S
        values = {"flow": np.where(self.is_stored, self.flows, np.float32(np.nan))[start:stop]}
        self.history.add_readings(
            ReadingBlock(timestamps, self.complete.sites["a"].detectors, values)
        )

    def start_engine(self, saved_state):
        """What the previous process computed after its last saved step was never sent."""
        self.unsaved.clear()
        self.advance_time(5)
        arguments = self.history, EngineOptions(self.config), saved_state, 99, self.now
        self.engine = Engine(self.manifest, "a", *arguments)
        self.exchange = self.engine.exchange
        self.deliver_frame("b")
        while not self.engine.recovery.has_saved_step:
            self.run_steps()

    def reconfigure(self):
        self.load_history()
        if self.random.random() < 0.5:
            return self.start_engine(SavedState(Provenance.SAVED, self.engine.checkpoint))
        options = EngineOptions(self.config)
        return self.engine.reconfigure(self.manifest, self.history, options, self.now)

    def encode_past(self):
        origin = self.engine.publisher.get_origin(self.now.wall)
        for number in self.random.sample(range(1000), 3):
            self.engine.model.encode_batch(self.history, 64 * number, origin)

    def save_step(self):
        """A step without an update must save the pools too."""
        is_kept = self.random.random() < 0.5
        self.engine.shedder.keeps_batch = lambda step: is_kept
        self.run_steps()
        for origin, members in self.unsaved:
            for name in members:
                self.sent[origin, name].add(members)
        self.unsaved.clear()
        self.backups.append(self.engine.checkpoint)

    def apply_operation(self, name):
        generator, checkpoint = self.random, self.engine.checkpoint
        columns = generator.sample(range(DETECTOR_COUNT), 4)
        ids = tuple(x for x in self.complete.sites["a"].detectors if generator.random() > 0.1)
        match name:
            case "advance":  # some readings are late
                row_count = generator.choice([1, 2, 9])
                self.is_stored[self.row + row_count - 1, columns[:2]] = False
                self.row += row_count
                self.advance_time(row_count * INTERVAL_S)
                self.post_rows(self.row - row_count, self.row)
            case "fail":
                self.is_stored[generator.randrange(self.row) :, columns] = False
                self.reconfigure()
            case "backfill":
                self.is_stored[:, generator.sample(range(DETECTOR_COUNT), 10)] = True
                self.post_rows(0, self.row)
            case "correct":
                self.flows[:, columns] = self.flows[:, columns[::-1]]
                self.post_rows(0, self.row)
            case "restart":  # or a failover, to a replica that has the last committed step
                self.encode_past()
                self.start_engine(SavedState(Provenance.SAVED, checkpoint))
            case "abort":
                self.encode_past()
                while not self.begin_step():
                    pass
                self.engine.abort_steps("the disk is full")
            case "restore":
                self.start_engine(SavedState(Provenance.RESTORED, generator.choice(self.backups)))
            case "lose":
                self.start_engine(SavedState(Provenance.LOST))
            case "upgrade":
                state = {x: y for x, y in checkpoint.model_state.items() if "pools" not in x}
                self.start_engine(
                    SavedState(Provenance.SAVED, replace(checkpoint, model_state=state))
                )
            case "change_manifest":
                entry = replace(self.complete.sites["a"], detectors=ids)
                self.manifest = replace(self.complete, sites=self.complete.sites | {"a": entry})
                self.reconfigure()
            case "change_card":
                card = SiteCard(site_id="a", host="localhost", peer_port=1, detectors=ids)
                self.manifest = apply_own_detectors(self.complete, card)
                self.reconfigure()
            case "change_settings":
                self.config = ModelConfig(
                    group_size=generator.choice([2, 3, 4]),
                    low_count=generator.choice([0, 5, 6]),
                    low_count_group_size=6,
                )
                self.reconfigure()


def observe_sets(monkeypatch, get_site):
    """Add the members of each nonzero slot to `unsaved`, for live channels and expectations."""
    gather_inputs, compute_pooling, poolings = (
        ChunkGatherer.gather_inputs,
        DisclosureRules.compute_pooling,
        [],
    )

    def record_pooling(rules, inputs, *arguments):
        row_count, column_count = inputs.has_profile.shape
        identity = np.tile(np.eye(column_count, dtype=np.float32), (row_count, 1, 1))
        poolings.append(compute_pooling(rules, inputs._replace(expectations=identity), *arguments))
        return compute_pooling(rules, inputs, *arguments)

    def record_sets(gatherer, blocks, quantity_index, origins, *arguments):
        result = gather_inputs(gatherer, blocks, quantity_index, origins, *arguments)
        names = np.array([*chain(*gatherer._chunk.groups)])
        for origin, weights in zip(origins.tolist(), np.dstack(poolings.pop()), strict=True):
            get_site().unsaved += [(origin, frozenset(names[x > 0].tolist())) for x in weights.T]
        return result

    monkeypatch.setattr(DisclosureRules, "compute_pooling", record_pooling)
    monkeypatch.setattr(ChunkGatherer, "gather_inputs", record_sets)


@pytest.mark.parametrize("seed", range(2))
def test_each_detector_is_sent_in_one_set_per_time(monkeypatch, seed):
    site = RandomSite.__new__(RandomSite)
    observe_sets(monkeypatch, lambda: site)
    site.__init__(seed)
    site.save_step()
    rounds = (site.random.sample(names, len(names)) for names in (OPERATIONS, OPERATIONS + LOSSES))
    for name in chain(*rounds):
        site.apply_operation(name)
        site.encode_past()
        site.save_step()
        assert max(map(len, site.sent.values())) == 1, name
    assert len({origin for origin, _ in site.sent}) > 40
    assert len(set().union(*site.sent.values())) > 15
