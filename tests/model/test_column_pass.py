"""The forecasts of a site whose posts are scattered over its blocks."""

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from splitcast.model import column_pass
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import DAY_S
from tests.model.support import NOON
from tests.model.test_blocks import calls, predict_hub, region, restore_model  # noqa: F401

INTERVAL_S = 300


@pytest.fixture
def hub(region):  # noqa: F811
    """The model and the history, with the forecast before the readings of NOON."""
    model, history = region.models["hub"], region.histories["hub"]
    return model, history, *predict_hub(model, history, NOON + INTERVAL_S)


def post_scattered_flows(history, offset):
    """Give one detector of each block a flow near the lowest or highest of its last hour."""
    columns = np.array([item[offset] for item in history.block_columns])
    recent = history.read_means(NOON - INTERVAL_S * np.arange(12))[:, columns]
    flows = np.where(columns % 2, recent.max(axis=0) + 8, recent.min(axis=0) - 8)
    keys = tuple(history.detector_ids[column] for column in columns)
    for block, part in history.split_readings(
        ReadingBlock(np.array([NOON]), keys, {"flow": flows[None]})
    ):
        assert block.try_add_readings(part, may_defer=True) and block.deferred
    return columns


def test_deferred_readings_move_their_own_forecasts_toward_the_exact_ones(region, hub, calls):  # noqa: F811
    model, history, encoding, before = hub
    calls.clear()
    columns = post_scattered_flows(history, 0)
    new_encoding, after = predict_hub(model, history, encoding.origin, block_limit=1)
    assert not calls and new_encoding.is_complete and new_encoding.latest_reading == NOON
    assert_array_equal(np.flatnonzero((after.values != before.values).any(axis=1)), sorted(columns))
    assert_array_equal(new_encoding.embeddings, encoding.embeddings)
    provisional_ids = [history.detector_ids[column] for column in sorted(columns)]
    assert after.detector_flags == before.detector_flags | {"provisional": provisional_ids}
    assert after.members == before.members

    assert all(block.screen_deferred_readings() for block in history.blocks)
    exact = predict_hub(model, history, encoding.origin)[1]
    assert "provisional" not in exact.detector_flags
    restored = restore_model(region.manifest, history, model.get_state())
    assert_array_equal(exact.values, predict_hub(restored, history, encoding.origin)[1].values)
    errors = [np.abs(item.values - exact.values)[columns, 0].mean() for item in (before, after)]
    assert errors[1] < 0.5 * errors[0]


def test_preparing_an_origin_screens_each_block_and_keeps_the_served_corrections(hub, calls):  # noqa: F811
    model, history, encoding, _ = hub
    post_scattered_flows(history, 0)
    encoding, first = predict_hub(model, history, encoding.origin)
    calls.clear()
    model.create_forecaster().prepare_origin(encoding, encoding.origin + INTERVAL_S, 100)
    assert not any(block.deferred for block in history.blocks)
    columns = post_scattered_flows(history, 1)
    second = predict_hub(model, history, encoding.origin)[1]
    assert_array_equal(np.flatnonzero((second.values != first.values).any(axis=1)), sorted(columns))
    encoding = predict_hub(model, history, encoding.origin + INTERVAL_S, block_limit=1)[0]
    assert encoding.is_complete and calls["read"] == len(history.blocks)
    assert_array_equal(encoding.live.joined_corrections[0], sorted(columns))


def test_latest_reading_waits_for_the_last_corrected_detector(hub, monkeypatch):
    model, history, encoding, _ = hub
    monkeypatch.setattr(column_pass, "MAX_PASS_COLUMN_COUNT", len(history.blocks) - 1)
    post_scattered_flows(history, 0)
    first, second = (predict_hub(model, history, encoding.origin, block_limit=1)[0] for _ in "12")
    assert (first.is_complete, first.latest_reading) == (False, NOON - INTERVAL_S)
    assert (second.is_complete, second.latest_reading) == (True, NOON)


def test_block_with_many_changed_detectors_is_forecast_exactly(hub):
    model, history, encoding, _ = hub
    block = history.blocks[0]
    flows = {"flow": block.read_means(np.array([NOON]))}
    block.try_add_readings(ReadingBlock(np.array([NOON]), block.detector_ids, flows), 0, True)
    assert block.deferred
    assert not predict_hub(model, history, encoding.origin)[0].live.joined_corrections
    assert block.deferred is None


def test_corrections_follow_a_change_of_the_earlier_days(region, hub):  # noqa: F811
    model, history, encoding, _ = hub
    post_scattered_flows(history, 0)
    predict_hub(model, history, encoding.origin)
    yesterday = NOON - DAY_S + INTERVAL_S * np.arange(-12, 12)
    flows = 1.3 * history.read_means(yesterday + INTERVAL_S).round()
    history.add_readings(ReadingBlock(yesterday, history.detector_ids, {"flow": flows}))
    restored = restore_model(region.manifest, history, model.get_state())
    for item in (model, restored):
        predict_hub(item, history, encoding.origin)
    post_scattered_flows(history, 1)
    corrected = predict_hub(model, history, encoding.origin)[1]
    for block in history.blocks:
        block.past_results = {}
    assert_array_equal(corrected.values, predict_hub(restored, history, encoding.origin)[1].values)


def test_earlier_days_follow_a_feed_that_catches_up_from_the_day_before(region, hub):  # noqa: F811
    """Those readings are the block's newest ones, so they do not clear its `past_results`."""
    model, history, *_ = hub
    origin = NOON + DAY_S + INTERVAL_S
    column_pass._get_days(predict_hub(model, history, origin)[0].live.blocks[0], "flow")
    times = NOON + INTERVAL_S * np.arange(24)
    flows = history.read_means(times - DAY_S + INTERVAL_S).round()
    history.add_readings(ReadingBlock(times, history.detector_ids, {"flow": flows}))
    inputs = predict_hub(model, history, origin)[0].live.blocks[0]
    days = column_pass._get_days(inputs, "flow")
    history.blocks[0].past_results = {}
    assert_array_equal(days, column_pass._get_days(inputs, "flow"))
