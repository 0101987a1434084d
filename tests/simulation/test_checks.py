"""Each check must catch an engine with a deliberate bug."""

import math

import pytest
from msgspec.structs import replace

from splitcast.engine import exchange, outbox, publisher, receiver, recovery, stash, trainer
from splitcast.engine.engine import Engine
from splitcast.engine.neighbor import Neighbor
from splitcast.engine.publisher import ForecastPublisher
from splitcast.engine.receiver import FrameReceiver
from splitcast.protocol.codec import LIVE, RENEWAL, FrameDecoder
from splitcast.simulation.digest_model import DigestForecaster, DigestModel
from splitcast.simulation.schedule import Fault, FaultKind, Schedule
from splitcast.simulation.simulator import run_schedule


def create_schedule(kind=None, magnitude=0.0, end=9.0, **fields):
    faults = (Fault(kind, (0,), 5.0, end, magnitude),) if kind else ()
    return Schedule(0, 3, faults, digest_model=True, **fields)


def create_isolated_restart(kind):
    faults = (Fault(kind, (0,), 5.0, 6.0), Fault(FaultKind.PARTITION, (0,), 5.0, 9.0))
    return Schedule(0, 3, faults, digest_model=True)


def patch_constant(module, name, value):
    return lambda monkeypatch: monkeypatch.setattr(module, name, value)


def patch_function(owner, name):
    """Turn `function(original, *arguments)` into a patch of `owner.name`."""
    original = getattr(owner, name)
    return lambda function: patch_constant(owner, name, lambda *items: function(original, *items))


def permit_four_steps(monkeypatch):
    for module in (publisher, receiver):
        monkeypatch.setattr(module, "MAX_STALENESS", 4)


@patch_function(DigestModel, "load_weights")
def ignore_saved_weights(original, self, state):
    return None


@patch_function(stash.Stash, "take_gradients")
def keep_applied_gradients(original, self, step):
    repeated = getattr(self, "taken", [])
    self.taken = original(self, step)
    return repeated + self.taken


@patch_function(Neighbor, "accept_frame")
def accept_replays(original, self, *arguments):
    self.reset_replay_filter()
    return original(self, *arguments)


@patch_function(ForecastPublisher, "prepare_publication")
def tag_with_own_step(original, self, step, forecaster, messages, now):
    messages = [message and replace(message, step=step) for message in messages]
    return original(self, step, forecaster, messages, now)


@patch_function(ForecastPublisher, "publish")
def never_expire_forecasts(original, self, publication):
    original(self, replace(publication, expiry_region_time=math.inf))


@patch_function(ForecastPublisher, "prepare_publication")
def publish_before_commit(original, self, *arguments):
    publication = original(self, *arguments)
    self.publish(publication)
    return publication


@patch_function(recovery.Recovery, "try_complete")
def skip_catching_up(original, self, *arguments):
    self.is_complete = True
    return True


@patch_function(Engine, "run_steps")
def wait_for_neighbors(original, self, now, window):
    if self.checkpoint.step and any(
        now.monotonic - item.arrival > 2 for item in self.neighbors.values()
    ):
        self._last_slot += 1
        return []
    return original(self, now, window)


@patch_function(Engine, "_get_lateness")
def shed_for_a_silent_neighbor(original, self, now):
    is_silent = any(2 < now - item.arrival < 9 for item in self.neighbors.values())
    return original(self, now) + is_silent


@patch_function(trainer.SplitTrainer, "_encode_batch")
def embed_other_samples(original, self, batch_step, origin):
    entry = original(self, batch_step, origin - 86400 * ("s000" in self._neighbors))
    entry.origin = origin
    return entry


@patch_function(DigestForecaster, "predict")
def pass_embeddings_through(original, self, encoding, embeddings, mask):
    prediction = original(self, encoding, embeddings, mask)
    prediction.values[:] += abs(embeddings).max()
    return prediction


@patch_function(stash.Stash, "accept_gradient")
def starve_one_edge(original, self, neighbor_id, message):
    if neighbor_id != "s002":
        original(self, neighbor_id, message)


@patch_function(FrameReceiver, "_is_trusted")
def ignore_neighbor_clocks(original, self, *arguments):
    return False


@patch_function(Neighbor, "__init__")
def forget_neighbor_steps(original, self, clock_offset, record):
    original(self, -math.inf, record)


@patch_function(exchange.NeighborExchange, "configure")
def raise_budget(original, self, manifest, budget, *arguments):
    original(self, manifest, 2 * budget, *arguments)


@patch_function(exchange.NeighborExchange, "configure")
def refill_budget(original, self, manifest, budget, *arguments):
    original(self, manifest, 2 * budget, *arguments)  # lower rates would leave the tokens unused
    self.bucket.refill_rate /= 2
    self.bucket.charge_bytes(-self.bucket.burst)


@patch_function(FrameDecoder, "_decode_frame")
def renew_any_embedding(original, self, *arguments):
    """A renewal is taken for the last embedding that arrived, whatever its id."""
    held, frame = self._embedding, original(self, *arguments)
    messages = tuple(
        replace(held, step=item.step) if item.kind is RENEWAL and held else item
        for item in frame.messages
    )
    return replace(frame, messages=messages)


@patch_function(FrameReceiver, "receive_frame")
def date_replayed_renewals_by_arrival(original, self, neighbor_id, frame, arrival):
    neighbor, step = self._neighbors[neighbor_id], self._clock.get_step(arrival.monotonic)
    is_accepted = original(self, neighbor_id, frame, arrival)
    if not is_accepted and neighbor.live_message:
        neighbor.live_message = replace(neighbor.live_message, step=step - 1, expiry_time=math.inf)
    return is_accepted


def renew_across_restarts(monkeypatch):
    """A started site renews at once, and its neighbors take that for the embedding they have."""
    held = {}

    @patch_function(outbox.Outbox, "set_live_embeddings")
    def skip_first_embedding(original, self, *arguments):
        original(self, *arguments)
        self.call_count = getattr(self, "call_count", 0) + 1
        for edge in self.edges.values() if self.call_count <= 3 else ():
            edge.sent_live = edge.live

    @patch_function(FrameReceiver, "receive_frame")
    def keep_embedding(original, self, neighbor_id, frame, arrival):
        key = self, neighbor_id
        held.update((key, item) for item in frame.messages if item.kind is LIVE)
        messages = [
            replace(held[key], step=item.step) if item.kind is RENEWAL and key in held else item
            for item in frame.messages
        ]
        return original(self, neighbor_id, replace(frame, messages=messages), arrival)

    skip_first_embedding(monkeypatch)
    keep_embedding(monkeypatch)


@patch_function(Neighbor, "set_terms")
def ignore_changed_slots(original, self, terms):
    original(self, replace(terms, slot_digests=(self.terms or terms).slot_digests))
    self.terms = terms


@patch_function(stash.Stash, "accept_gradient")
def accept_gradients_of_all_uses(original, self, neighbor_id, message):
    shares = self._awaited_shares.get(message.step - message.lead, {})
    entry = shares.get(neighbor_id)
    original(self, neighbor_id, message)
    self._batch_answers.clear()
    shares.update({neighbor_id: entry} if entry else {})


def answer_every_use(monkeypatch):
    accept_gradients_of_all_uses(monkeypatch)
    monkeypatch.setattr(outbox.Outbox, "_add_number", lambda *arguments: None)


# Sites 1 and 2 distrust the fast clock of site 0, and restart before site 0 asks for its steps.
LOST_LEAD_FAULTS = (
    Fault(FaultKind.CLOCK_RATE, (0,), 3.0, 8.0, 10.0),
    Fault(FaultKind.EMPTY_DISK, (0,), 8.0, 13.0),
    Fault(FaultKind.CRASH, (1, 2), 9.0, 10.0),
)
REPLAYED_RENEWAL_FAULTS = (
    Fault(FaultKind.REPLAY, (0,), 3.0, 9.0, 4.0),
    Fault(FaultKind.PAUSE, (0,), 6.0, 9.0),
)
CASES = [
    ("P1", "did not resume", ignore_saved_weights, create_schedule(FaultKind.CRASH)),
    ("P1", "did not resume", ignore_saved_weights, create_schedule(FaultKind.FULL_DISK, 1)),
    ("P2", "twice", keep_applied_gradients, create_schedule()),
    ("P2", "other weights", accept_replays, create_schedule(FaultKind.REPLAY, 15)),
    (
        "P2",
        "weight of a whole batch",
        answer_every_use,
        Schedule(0, 7, is_star=True, budget_bytes_per_s=5000, digest_model=True),
    ),
    ("P3", "did not give", renew_any_embedding, create_schedule(FaultKind.LOST_FRAMES, 0.5, 15)),
    (
        "P3",
        "than tagged",
        date_replayed_renewals_by_arrival,
        Schedule(0, 3, REPLAYED_RENEWAL_FAULTS, digest_model=True),
    ),
    ("P3", "than tagged", renew_across_restarts, create_schedule(FaultKind.EMPTY_DISK, end=5.5)),
    ("P3", "other detectors", ignore_changed_slots, create_schedule(FaultKind.LAYOUT_CHANGE)),
    ("P3", "than tagged", tag_with_own_step, create_schedule()),
    (
        "P4",
        "at 4 steps",
        permit_four_steps,
        create_schedule(FaultKind.PARTITION),
    ),
    ("P4", "used s00", never_expire_forecasts, create_schedule(FaultKind.SLOW_DISK, 60)),
    (
        "P4",
        "applied gradient",
        patch_constant(stash, "MAX_STALENESS", 5),
        create_schedule(FaultKind.PAUSE, end=7.0),
    ),
    ("P5", "unsaved step", publish_before_commit, create_schedule()),
    ("P5", "before catching up", skip_catching_up, create_isolated_restart(FaultKind.EMPTY_DISK)),
    ("P5", "after step", skip_catching_up, create_isolated_restart(FaultKind.OLD_DISK)),
    (
        "P5",
        "after step",
        forget_neighbor_steps,
        Schedule(0, 3, LOST_LEAD_FAULTS, digest_model=True),
    ),
    (
        "P7",
        "sent",
        raise_budget,
        Schedule(0, 9, is_star=True, budget_bytes_per_s=5000, digest_model=True),
    ),
    (
        "P7",
        "sent",
        refill_budget,
        Schedule(
            0,
            9,
            (Fault(FaultKind.RECONFIGURATION, (0,), 0.0, 20.0, 1.0),),
            is_star=True,
            budget_bytes_per_s=5000,
            digest_model=True,
        ),
    ),
    ("P8", "saved no step", wait_for_neighbors, create_schedule(FaultKind.PAUSE)),
    ("P8", "shed an update", shed_for_a_silent_neighbor, create_schedule(FaultKind.PAUSE)),
    ("alignment", "other samples", embed_other_samples, create_schedule()),
    (
        "values",
        "served values",
        pass_embeddings_through,
        create_schedule(FaultKind.HUGE_VALUES, 1e3),
    ),
    ("liveness", "no gradient from ['s002']", starve_one_edge, create_schedule()),
    (
        "liveness",
        "not joint",
        ignore_neighbor_clocks,
        create_schedule(FaultKind.MONOTONIC_JUMP, 30),
    ),
]


@pytest.mark.parametrize(("check", "detail", "apply_bug", "schedule"), CASES)
def test_check_catches_broken_engine(monkeypatch, check, detail, apply_bug, schedule):
    assert run_schedule(schedule).violation is None
    apply_bug(monkeypatch)
    violation = run_schedule(schedule).violation
    assert violation is not None and violation.startswith(check) and detail in violation
