"""Drives one site's production engine through a backtest, in simulated time.

A round is one step of the region clock. Frames arrive at the end of the round in which they were
sent, as if every site had the earliest phase, so the delay is never shorter than in a live region.
"""

from collections.abc import Generator, Iterator
from dataclasses import dataclass, field
from itertools import islice, repeat

import numpy as np
import xxhash
from msgspec.structs import replace

from splitcast.engine.checkpoint import SavedState
from splitcast.engine.engine import Engine, EngineOptions
from splitcast.engine.recovery import LISTEN_DURATION_S
from splitcast.evaluation.dataset import Dataset
from splitcast.evaluation.feeds import create_feeds
from splitcast.evaluation.forecasts import Forecasts, stack_forecasts
from splitcast.evaluation.parallel import Frames
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.forecaster import Forecaster
from splitcast.protocol.budget import FRAME_OVERHEAD
from splitcast.protocol.codec import FrameDecoder, FrameEncoder
from splitcast.protocol.messages import LIVE_ROW_COUNT, Frame, Hello, MessageKind
from splitcast.protocol.quantization import dequantize_payloads, quantize_rows
from splitcast.region.manifest import Manifest
from splitcast.schema.instant import Instant

FAILURE_ROUND_COUNT = 48  # one hour of 5-minute readings at the default schedule
ROUND_PHASE = 0.999  # later than the phase of any site


@dataclass(frozen=True)
class RunOptions:
    model: ModelConfig = field(default_factory=ModelConfig)
    # An isolated site keeps the public road graph and the initial weights of a connected one.
    is_isolated: bool = False
    returns_gradients: bool = True
    is_frozen: bool = False  # no update after the initial training
    failure_rate: float = 0.0  # fraction of the time that each site is paused
    is_scored: bool = True
    scores_fallback: bool = False


@dataclass(frozen=True)
class SiteResult:
    served: Forecasts | None
    fallback: Forecasts | None
    update_count: int
    gradient_count: int


def _get_incarnation(site_id: str) -> int:
    return xxhash.xxh3_64_intdigest(site_id.encode()) | 1


class BacktestSite:
    """Owns one site's engine and its simulated clock, for one variant of a backtest."""

    def __init__(
        self, manifest: Manifest, site_id: str, history: SiteHistory, options: RunOptions
    ) -> None:
        self._parameters = manifest.parameters
        self._neighbor_ids = manifest.sites[site_id].neighbors
        self._options = options
        self._step = 0
        self._now = Instant(0.0, self._parameters.created_at)
        self.engine = Engine(
            manifest,
            site_id,
            history,
            EngineOptions(model=options.model, sheds_updates=False, follows_wall_clock=False),
            SavedState(),
            _get_incarnation(site_id),
            self._now,
        )
        self._advance_clock(int(LISTEN_DURATION_S / self._parameters.step_period_s) - 1)
        self.engine.recovery.try_complete(self._now, len(self._neighbor_ids))  # it is not paused
        self._advance_clock(1)
        self._frozen_inputs: Frames | None = None
        period_s = self._parameters.step_period_s
        self._encoders = {key: FrameEncoder(period_s) for key in self._neighbor_ids}
        self._decoders = {
            key: FrameDecoder(period_s, Hello(0, _get_incarnation(key)))
            for key in self._neighbor_ids
        }

    def set_origin(self, origin: int) -> None:
        """Data time also advances while every detector is silent."""
        self.engine.publisher.observe_origin(origin, origin)
        if not self._parameters.replay:  # the origin follows the wall clock, with a delay
            self._now = Instant(self._now.monotonic, origin + self._parameters.interval_s - 1)

    def run_round(self, is_paused: bool) -> Generator[Frames, Frames, list[Frame]]:
        """Return the received frames. Those for a paused site wait for it, as in a socket."""
        self._advance_clock(1)
        engine, exchange, sent = self.engine, self.engine.exchange, {}
        if not is_paused and engine.run_steps(self._now):
            engine.confirm_steps(self._now)
            engine.publish_step()
        if not self._options.is_isolated:
            for key, frame in exchange.take_frames(list(exchange.unsent_costs), self._now).items():
                sent[key] = self._encoders[key].encode_frame(frame)
                exchange.bucket.charge_bytes(len(sent[key]) + FRAME_OVERHEAD)
        frames = []
        for sender, data in (yield sent).items():
            for frame in self._decoders[sender].decode_frames(data):
                frames.append(frame)
                if not self._options.returns_gradients:
                    kept = [item for item in frame.messages if item.kind != MessageKind.GRADIENT]
                    frame = replace(frame, messages=tuple(kept))
                exchange.receive_frame(sender, frame, self._now)
        return frames

    def exchange_frozen_embeddings(self, origin: int) -> Generator[Frames, Frames, None]:
        """Run a round in which the last saved weights send only their live embeddings."""
        rows = quantize_rows(
            self._get_forecaster().encode_live(self.engine.history, origin).embeddings
        )
        self._frozen_inputs = yield {
            name: row.tobytes() for name, row in zip(self._neighbor_ids, rows, strict=True)
        }

    def predict_conditions(self, histories: list[SiteHistory], origin: int) -> list[Forecasts]:
        """Return [condition, detector, horizon] as served, and the fallback if it is scored."""
        forecaster = self._get_forecaster()
        payloads = self._get_fresh_payloads()
        embeddings = dequantize_payloads(payloads, LIVE_ROW_COUNT)
        masks = [np.array([payload is not None for payload in payloads], np.bool_)]
        if self._options.scores_fallback:
            masks.append(np.zeros_like(masks[0]))
        encodings = [forecaster.encode_unsent(history, origin) for history in histories]
        predictions = [
            [forecaster.predict(item, embeddings, mask) for item in encodings] for mask in masks
        ]
        return [
            stack_forecasts(
                [Forecasts(x.values, x.lower, x.upper, x.speed, x.congestion) for x in conditions]
            )
            for conditions in predictions
        ]

    def _advance_clock(self, step_count: int) -> None:
        self._step += step_count
        monotonic = (self._step + ROUND_PHASE) * self._parameters.step_period_s
        self._now = Instant(monotonic, self._now.wall)

    def _get_forecaster(self) -> Forecaster:
        snapshot = self.engine.publisher.snapshot
        return snapshot.forecaster if snapshot else self.engine.model.create_forecaster()

    def _get_fresh_payloads(self) -> list[bytes | None]:
        if self._frozen_inputs is not None:
            return [self._frozen_inputs[name] for name in self._neighbor_ids]
        publisher = self.engine.publisher
        forecast = publisher.get_forecast(self._now.monotonic, self._now.wall)
        snapshot = publisher.snapshot
        if forecast is None or snapshot is None:
            return [None] * len(self._neighbor_ids)
        return [
            message.payload if message and name in forecast.neighbor_steps else None
            for name, message in zip(self._neighbor_ids, snapshot.live_messages, strict=True)
        ]


def run_backtest_site(
    manifest: Manifest,
    site_id: str,
    dataset: Dataset,
    schedule: BacktestSchedule,
    options: RunOptions,
) -> Generator[Frames, Frames, SiteResult]:
    """Run `schedule`, revealing `dataset` (the site's own detectors) only as its time comes.

    The site joins with its first reading, and runs no step before.
    """
    feeds = create_feeds(dataset)
    site = BacktestSite(manifest, site_id, feeds[0].history, options)
    pauses = generate_pauses(manifest.parameters.seed, site_id, options.failure_rate)
    first_row = dataset.find_first_reading_row()
    predictions = []
    for row, update_count in schedule.iterate_stages(dataset):
        origin = dataset.get_time(row)
        feeds[0].advance_to(row)
        site.set_origin(origin)
        if options.is_frozen and row > schedule.training_row_count:
            yield from site.exchange_frozen_embeddings(origin)
        else:
            for is_paused in islice(pauses, update_count):
                yield from site.run_round(is_paused or row <= first_row)
        if options.is_scored and row in schedule.scored_rows:
            histories = [feed.advance_to(row) for feed in feeds]
            predictions.append(site.predict_conditions(histories, origin))
    stacked = map(stack_forecasts, zip(*predictions, strict=True))
    checkpoint = site.engine.checkpoint
    return SiteResult(
        served=next(stacked, None),
        fallback=next(stacked, None),
        update_count=checkpoint.update_count,
        gradient_count=sum(checkpoint.gradient_counts.values()),
    )


def count_rounds(dataset: Dataset, schedule: BacktestSchedule, options: RunOptions) -> int:
    return sum(
        1 if options.is_frozen and row > schedule.training_row_count else update_count
        for row, update_count in schedule.iterate_stages(dataset)
    )


def generate_pauses(seed: int, site_id: str, failure_rate: float) -> Iterator[bool]:
    """Yield for each round whether the site is paused."""
    generator = np.random.default_rng([seed, *site_id.encode()])
    while True:
        yield from repeat(generator.random() < failure_rate, FAILURE_ROUND_COUNT)
