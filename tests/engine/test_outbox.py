"""What an edge carries in each step. tests/transport/test_machine.py has whole hubs."""

import random

import pytest
from msgspec.structs import replace

from splitcast.protocol.batch_schedule import SET_LENGTH, get_batch_number
from splitcast.protocol.budget import FRAME_OVERHEAD
from splitcast.protocol.codec import MESSAGE_SIZES, FrameEncoder
from splitcast.protocol.messages import EdgeRates, Message
from splitcast.protocol.peer_protocol import SendWindow
from splitcast.protocol.rates import RENEWAL_FRAME_COST
from splitcast.simulation.digest_model import ObservedDigestModel
from tests.support.engine import FIRST, INCARNATION, SECOND, START_WALL, EngineDriver
from tests.support.frames import GRADIENT, LIVE, RENEWAL, TRAINING, create_message


def run_step(driver, window=None):
    """Return the messages by neighbor, as the engine sends them."""
    driver.advance_time(max(driver.engine.get_next_step_time() - driver.now.monotonic, 0))
    while not driver.engine.run_steps(driver.now, window):
        driver.advance_time(driver.engine.get_next_step_time() - driver.now.monotonic)
    driver.engine.confirm_steps(driver.now)
    frames = driver.exchange.take_frames(list(driver.exchange.unsent_costs), driver.now)
    driver.engine.publish_step()
    return frames


def get_live_kind(driver):
    return run_step(driver)[FIRST].messages[0].kind


def test_embedding_is_sent_when_it_changes_and_on_each_new_connection(driver):
    assert get_live_kind(driver) is RENEWAL
    driver.advance_time(70)  # to another origin
    assert [get_live_kind(driver) for _ in range(2)] == [LIVE, RENEWAL]
    driver.exchange.open_edge(FIRST)
    assert [get_live_kind(driver) for _ in range(2)] == [LIVE, RENEWAL]


def test_frame_that_was_planned_for_the_previous_connection_is_not_sent(driver):
    driver.begin_step()
    driver.engine.confirm_steps(driver.now)
    driver.exchange.open_edge(FIRST)
    assert driver.take_frames().keys() == {SECOND}


def test_unknown_renewal_removes_the_neighbor_and_asks_for_its_embedding(driver):
    driver.deliver_live_embedding(FIRST, driver.step)
    driver.deliver_frame(FIRST, Message(RENEWAL, driver.step, 0, 7, b"", embedding_id=1))
    assert run_step(driver)[FIRST].lacks_embedding
    assert driver.get_forecast().mode == "local_only"
    driver.deliver_live_embedding(FIRST, driver.step, lacks_embedding=True)
    frame = run_step(driver)[FIRST]
    assert (frame.lacks_embedding, frame.messages[0].kind) == (False, LIVE)


@pytest.mark.parametrize(("missed_count", "is_sent"), [(1, True), (2, False)])
def test_gradient_is_sent_only_with_time_left_for_transit(driver, missed_count, is_sent):
    driver.deliver_frame(FIRST, create_message(TRAINING, driver.step - 1, START_WALL))
    for _ in range(missed_count):
        assert run_step(driver, SendWindow([], 1e6)) == {}
    kinds = [message.kind for message in run_step(driver)[FIRST].messages]
    assert sorted(kinds) == [GRADIENT] * is_sent + [TRAINING, RENEWAL]


def test_selection_never_exceeds_the_byte_limit():
    driver = EngineDriver(site_count=7, model_type=ObservedDigestModel).start_serving()
    generator, neighbor_ids = random.Random(0), list(driver.engine.neighbors)
    encoders = {key: FrameEncoder(0.5) for key in neighbor_ids}
    for is_first in [True] + [False] * 200:  # the first frames have long headers
        for key in neighbor_ids:
            driver.deliver_frame(key, create_message(TRAINING, driver.step, START_WALL))
        byte_limit = 1e6 if is_first else generator.uniform(0, 500 * len(neighbor_ids))
        frames = run_step(driver, SendWindow(neighbor_ids, byte_limit))
        sizes = [len(encoders[key].encode_frame(frame)) for key, frame in frames.items()]
        assert sum(sizes) + len(sizes) * FRAME_OVERHEAD <= byte_limit


@pytest.fixture
def leaf():
    """A site whose neighbor FIRST asks for the rates of a hub."""
    driver = EngineDriver(model_type=ObservedDigestModel).start_serving()
    terms = replace(driver.get_terms(FIRST), rates=EdgeRates(2, 8))
    driver.get_terms = lambda neighbor_id: terms
    driver.deliver_frame(FIRST)
    driver.run_steps(2 * SET_LENGTH - driver.step % SET_LENGTH - 1)
    return driver


def list_messages_of_a_set(driver, kind):
    frames = [run_step(driver).get(FIRST) for _ in range(SET_LENGTH + 1)]
    return [item for frame in filter(None, frames) for item in frame.messages if item.kind is kind]


def test_each_batch_is_embedded_once_before_its_first_use(leaf):
    next_set = leaf.step + 1 + SET_LENGTH
    uses = [item.step + item.lead for item in list_messages_of_a_set(leaf, TRAINING)]
    assert [step for step in uses if step >= next_set][:7] == list(range(next_set, next_set + 7))
    assert len(set(uses)) == len(uses) <= 9


@pytest.mark.parametrize("trained_cycle", [None, 0, 7])
def test_shared_embedding_serves_all_uses_and_gets_one_gradient(leaf, monkeypatch, trained_cycle):
    """A large site trains on an edge in only one cycle."""
    model, first_step, train_batch = leaf.engine.model, leaf.step + 1, leaf.engine.model.train_batch

    def train_in_one_cycle(*arguments):
        result = train_batch(*arguments)
        result.has_gradient[:] = trained_cycle in (None, leaf.engine._last_slot // 8 % 8)
        return result

    monkeypatch.setattr(model, "train_batch", train_in_one_cycle)
    leaf.run_steps(SET_LENGTH)
    for lead in range(1, 9):
        fields = {"lead": lead, "is_shared": True}
        leaf.deliver_frame(FIRST, create_message(TRAINING, leaf.step, START_WALL, **fields))
    model.training_inputs.clear()
    steps = [item.step for item in list_messages_of_a_set(leaf, GRADIENT)]
    assert all(item.neighbor_mask[0].any() for item in model.training_inputs[:SET_LENGTH])
    assert sorted((step - first_step) % 8 for step in steps) == list(range(8))


def test_gradient_of_a_shared_embedding_is_applied_once_at_the_weight_of_all_uses(leaf):
    embedding = list_messages_of_a_set(leaf, TRAINING)[3]
    first_use, inputs = embedding.step + embedding.lead, leaf.engine.model.training_inputs
    inputs.clear()
    while leaf.step < first_use + 20:
        lead = leaf.step - embedding.step
        leaf.deliver_frame(FIRST, create_message(GRADIENT, leaf.step, 0, INCARNATION, lead=lead))
        leaf.run_steps()
    [(batch_step, _, weight)] = [item for update in inputs for item in update.gradients]
    numbers = [get_batch_number(leaf.engine.parameters, x) for x in (batch_step, first_use)]
    assert (weight, numbers[0]) == (8, numbers[1])


def test_request_for_other_rates_never_delays_a_step(leaf):
    step_time = leaf.engine.get_next_step_time()
    leaf.deliver_frame(FIRST, terms=replace(leaf.get_terms(FIRST), rates=EdgeRates()))
    assert leaf.engine.get_next_step_time() == pytest.approx(step_time)


def test_large_site_sends_its_only_gradient_before_an_embedding_that_can_wait(leaf, monkeypatch):
    """Each step has the bytes for a gradient or for an embedding, and not for both."""
    model, train_batch = leaf.engine.model, leaf.engine.model.train_batch

    def train_in_one_cycle(*arguments):
        result = train_batch(*arguments)
        result.has_gradient[:] = leaf.engine._last_slot // 8 % 8 == 3
        return result

    monkeypatch.setattr(model, "train_batch", train_in_one_cycle)
    leaf.run_steps(SET_LENGTH)
    for lead in range(1, 9):
        fields = {"lead": lead, "is_shared": True}
        leaf.deliver_frame(FIRST, create_message(TRAINING, leaf.step, START_WALL, **fields))
    window = SendWindow([FIRST], RENEWAL_FRAME_COST + MESSAGE_SIZES[TRAINING])
    small_window = SendWindow([FIRST], RENEWAL_FRAME_COST)
    frames = [run_step(leaf, small_window if i < 24 else window) for i in range(SET_LENGTH)]
    kinds = [item.kind for each in frames if each for item in each[FIRST].messages]
    assert kinds.count(GRADIENT) == 8
    assert kinds.count(TRAINING) >= 8


def test_large_site_sends_a_gradient_that_missed_its_frame_before_an_embedding(leaf):
    """FIRST has no frame in this step, and the bytes suffice for only one of the two messages."""
    outbox, step = leaf.exchange.outbox, leaf.step + 1
    edge = outbox.edges[FIRST]
    step += (step + edge.offset) % 2 == 0
    leaf.run_steps(step - 1 - leaf.step)
    edge.gradients = [create_message(GRADIENT, step - 1, 0)]
    edge.gradient_step = edge.untrained_step = step - 1
    outbox.edges[SECOND].embedding_step -= 1
    window = SendWindow([FIRST, SECOND], 2 * RENEWAL_FRAME_COST + MESSAGE_SIZES[TRAINING])
    frames = run_step(leaf, window)
    assert [item.kind for item in frames[FIRST].messages] == [RENEWAL, GRADIENT]
    assert [item.kind for item in frames[SECOND].messages] == [RENEWAL]


def test_large_site_sends_its_only_gradient_while_live_embeddings_take_all_bytes(leaf):
    outbox, step = leaf.exchange.outbox, leaf.step + 1
    for edge in outbox.edges.values():
        edge.reset_connection()  # so each is due, with its live embedding
    edge = outbox.edges[SECOND]
    edge.gradients, edge.untrained_step = [create_message(GRADIENT, step, 0)], step - 1
    outbox.select_frames(step, [FIRST, SECOND], (500, 0, 0), lambda entry: b"")
    assert [*outbox.frames] == [SECOND]
    assert [item.kind for item in outbox.frames[SECOND].messages] == [LIVE, GRADIENT]
