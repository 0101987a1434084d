import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from splitcast.model.config import ModelConfig
from splitcast.model.disclosure import MERGED_SIZE_FACTOR
from splitcast.model.network import CHANNEL_COUNT
from splitcast.model.split_network import arrange_slots
from splitcast.protocol.codec import FrameDecoder, FrameEncoder
from splitcast.protocol.messages import (
    BATCH_SIZE,
    LIVE_ROW_COUNT,
    Hello,
    Message,
)
from splitcast.protocol.quantization import dequantize_payloads, quantize_payloads
from tests.model.support import (
    NOON,
    LockstepRegion,
    add_flows,
    add_speeds,
    generate_flows,
    generate_speeds,
)
from tests.support.frames import LIVE, TRAINING, create_frame

MONDAY_NOON = 1704715200


def train_region(means, **settings):
    """Site a has one detector per mean flow. NaN is a dead detector."""
    region = LockstepRegion(
        {"a": len(means), "b": 6}, ModelConfig(local_fraction=0, **settings), history_days=4
    )
    flows = np.random.default_rng(0).poisson(
        generate_flows(len(means)) * np.nan_to_num(means) / 100
    )
    for site_id, values in (("a", flows * np.sign(means)), ("b", generate_flows(6))):
        add_flows(region.clear_history(site_id), NOON, values)
    region.train_steps(24)
    return region


def find_full_batch(region, site_id="b"):
    """Return a step whose rows all have a profile and a live feed at the site."""
    batches = (region.encode_batch(site_id, step).embeddings for step in range(100))
    return next(step for step, embeddings in enumerate(batches) if embeddings[..., 0].all())


def compute_returned_gradient(region, batch):
    model, embeddings = (
        region.models["a"],
        region.encode_batch("b", find_full_batch(region)).embeddings,
    )
    state = {name: array.copy() for name, array in model.get_state().items()}
    model.load_state(state)
    result = model.train_batch(batch, embeddings, np.ones(embeddings.shape[:2], bool), [])
    model.load_state(state)
    return result.gradients


@pytest.mark.parametrize(
    ("means", "sends_embedding", "returns_gradient"),
    [
        ([99] * 6, True, True),
        ([99] * 5, True, False),
        ([99] * 5 + [np.nan] * 4, True, False),
        ([3] * 11, False, False),
        ([3] * 12, True, False),
        ([600] * 5 + [1], True, False),
        ([600, 1, 1], False, False),
    ],
)
def test_too_few_or_low_count_detectors_send_zeros(means, sends_embedding, returns_gradient):
    region = train_region(means)
    batch = region.encode_batch("a", find_full_batch(region))
    assert batch.embeddings[..., :-LIVE_ROW_COUNT].any() == sends_embedding
    assert compute_returned_gradient(region, batch).any() == returns_gradient


@pytest.mark.parametrize("means", [[600] * 3 + [1] * 3, [99] * 4 + [1, 1, np.nan, 1] + [99] * 3])
def test_quiet_group_of_a_busy_site_is_zero_on_the_wire(means):
    region = train_region(means)
    batch = region.encode_batch("a", find_full_batch(region))
    live = region.models["a"].create_forecaster().encode_live(region.histories["a"], NOON)
    messages = [
        Message(kind, 1, NOON, 1, quantize_payloads(embeddings)[0])
        for kind, embeddings in ((LIVE, live.embeddings), (TRAINING, batch.embeddings))
    ]
    data = FrameEncoder(0.5).encode_frame(create_frame(messages=messages))
    [frame] = FrameDecoder(0.5, Hello(0)).decode_frames(data)
    assert len(frame.messages) == 2
    for message in frame.messages:
        slots = arrange_slots(dequantize_payloads([message.payload], BATCH_SIZE), np.True_, 0)
        assert slots[0].any(axis=-1).sum() == sum(mean > 5 for mean in means) // 3


@pytest.mark.parametrize(("low_count", "sends_speeds"), [(5, False), (0, True)])
def test_detectors_without_flows_count_as_low_count_ones(low_count, sends_speeds):
    region = LockstepRegion({"a": 6, "b": 6}, ModelConfig(low_count=low_count), history_days=4)
    add_speeds(region.clear_history("a"), NOON, generate_speeds(6))
    encoding = region.models["a"].create_forecaster().encode_live(region.histories["a"], NOON)
    assert encoding.embeddings[:, 1, :-LIVE_ROW_COUNT].any() == sends_speeds


@pytest.mark.parametrize("weekday", range(7))
@pytest.mark.parametrize("day_count", [2, 8])
def test_neighbor_counts_exactly_if_it_has_an_earlier_day_of_the_same_type(weekday, day_count):
    region = LockstepRegion({"a": 6, "b": 6}, history_days=28)
    origin = MONDAY_NOON + weekday * 86400
    for site_id in "ab":
        add_flows(region.clear_history(site_id), origin, generate_flows(6, day_count))
    joint, local = (region.predict_site("a", origin, is_joint) for is_joint in (True, False))
    assert (abs(joint - local).max() >= 0.01) == (day_count == 8 or weekday in (1, 2, 3, 4))


@pytest.mark.parametrize("weekday", range(7))
def test_neighbor_with_a_window_of_under_a_week_counts_on_every_day(weekday):
    region, origin = LockstepRegion({"a": 6, "b": 6}, history_days=2), MONDAY_NOON + weekday * 86400
    for site_id in "ab":
        add_flows(region.clear_history(site_id), origin, generate_flows(6, 2))
    joint, local = (region.predict_site("a", origin, is_joint) for is_joint in (True, False))
    assert abs(joint - local).max() >= 0.01


def test_low_count_groups_all_carry_the_same_mean():
    region = train_region([3] * 12)
    embeddings = region.encode_batch("a", find_full_batch(region, "a")).embeddings
    first, second, third, *_ = arrange_slots(embeddings, np.True_, 0).swapaxes(0, 1)
    assert first.all()
    assert_allclose([second, third], [first, first], atol=1e-6)


@pytest.mark.parametrize(("mean", "sends_speeds"), [(3, False), (99, True)])
def test_speeds_of_low_count_detectors_are_withheld_too(mean, sends_speeds):
    region = train_region([mean] * 6)
    add_speeds(region.histories["a"], NOON, generate_speeds(6))
    encoding = region.models["a"].create_forecaster().encode_live(region.histories["a"], NOON)
    assert encoding.embeddings[:, 1, :-LIVE_ROW_COUNT].any() == sends_speeds


def test_returned_gradient_does_not_depend_on_low_count_labels():
    region = train_region([3] * 3 + [99] * 6)
    batch = region.encode_batch("a", find_full_batch(region))
    expected = compute_returned_gradient(region, batch)
    batch.samples.blocks[0].targets[..., np.arange(9 * BATCH_SIZE) % 9 < 3] += 100
    assert expected.any()
    assert_array_equal(compute_returned_gradient(region, batch), expected)


def test_group_with_one_newest_reading_withholds_its_live_channels():
    region = LockstepRegion({"a": 3, "b": 3})
    add_flows(region.histories["a"], NOON + 300, [[50, np.nan, np.nan]])
    encoding = region.models["a"].create_forecaster().encode_live(region.histories["a"], NOON + 300)
    assert (encoding.embeddings[0, 0, :CHANNEL_COUNT] != 0).tolist() == [False] * 2 + [True] * 4


@pytest.mark.parametrize(("low_count", "is_hidden"), [(5, False), (15, True)])
def test_raised_low_count_hides_the_counts_just_above_the_default(low_count, is_hidden):
    region, embeddings = train_region([10] * 6, low_count=low_count), set()
    for count in range(6, 15):
        add_flows(region.histories["a"], NOON + 300, [[count, 10, 10, 10, 10, 10]])
        live = (
            region.models["a"].create_forecaster().encode_unsent(region.histories["a"], NOON + 300)
        )
        embeddings.add(arrange_slots(live.embeddings, np.True_, 0)[..., :2].tobytes())
    assert (len(embeddings) <= 2) == is_hidden


def get_sent_sets(region, origin, compares_readings=True):
    """Return the detector indexes in the live channels of each slot of site a."""
    forecaster = region.models["a"].create_forecaster()
    encode = forecaster.encode_live if compares_readings else forecaster.encode_unsent
    live = encode(region.histories["a"], origin).live
    names = [name for group in live.site.layout.chunks[0].groups for name in group]
    weights = live.chunks["flow"][0].live_weights[0]
    return [{int(names[index][1:]) for index in np.flatnonzero(item)} for item in weights.T]


def create_region(flows):
    region = LockstepRegion({"a": flows.shape[1], "b": 6}, history_days=4)
    add_flows(region.clear_history("a"), NOON, flows)
    return region


def test_union_of_low_count_groups_for_one_time_does_not_change_by_one_detector():
    """The last group has 2 dead members, and one whose mean count rises past low_count."""
    flows = generate_flows(15, mean=3)
    flows[:, 13:] = np.nan
    region = create_region(flows)
    before = get_sent_sets(region, NOON)
    flows[:, 12] += 3
    add_flows(region.histories["a"], NOON, flows)
    assert before[0] == set(range(13))
    assert get_sent_sets(region, NOON, compares_readings=False) == before
    assert get_sent_sets(create_region(flows), NOON)[0] == set(range(12))


def test_many_groups_with_dead_members_are_merged():
    flows = generate_flows(24)
    flows[-288:, :12:3] = np.nan
    sets = get_sent_sets(create_region(flows), NOON)
    merged = next(item for item in sets if 1 in item)
    assert len(merged) > MERGED_SIZE_FACTOR * 3
    assert max(merged) < 15  # it has the nearest groups
    assert all(sets)
    assert set().union(*sets) == set(range(24)) - {0, 3, 6, 9}


def test_single_group_with_dead_members_is_withheld_and_changes_no_other():
    flows = generate_flows(24)
    expected = {frozenset(item) for item in get_sent_sets(create_region(flows), NOON)}
    group = next(iter(expected))
    flows[-288:, sorted(group)[2:]] = np.nan
    assert set(map(frozenset, get_sent_sets(create_region(flows), NOON))) == expected - {group}


def test_pool_is_withheld_until_its_late_member_reports():
    flows = generate_flows(4)
    region = create_region(flows)
    assert get_sent_sets(region, NOON) == [{0, 1, 2, 3}]
    add_flows(region.histories["a"], NOON + 300, [[140, 150, 160, np.nan]])
    assert get_sent_sets(region, NOON + 300) == [set()]
    add_flows(region.histories["a"], NOON + 300, [[140, 150, 160, 170]])
    assert get_sent_sets(region, NOON + 300) == [{0, 1, 2, 3}]


def test_gap_of_one_detector_leaves_other_low_count_detectors_in_a_pool():
    """The detectors of a site without flows count as low-count ones."""
    region = create_region(generate_flows(48, mean=3))
    if len(set().union(*get_sent_sets(region, NOON))) < 48:
        pytest.fail("a complete row is not sent")
    add_flows(region.histories["a"], NOON + 300, [[np.nan, *[2, 3] * 23, 4]])
    assert any(get_sent_sets(region, NOON + 300))


@pytest.mark.parametrize(("detector_count", "pool_count"), [(12, 1), (27, 1), (36, 2), (48, 3)])
def test_low_count_pools_are_disjoint_and_large(detector_count, pool_count):
    sets = get_sent_sets(create_region(generate_flows(detector_count, mean=3)), NOON)
    pools = {frozenset(item) for item in sets if item}
    assert len(pools) == pool_count
    assert min(map(len, pools)) >= min(detector_count, 15)
    assert sum(map(len, pools)) == len(frozenset().union(*pools)) == detector_count


def test_dead_member_leaves_its_pool_and_a_backfill_does_not_return_it():
    flows = generate_flows(4, 8)[: 7 * 288 + 24]
    region, origins = create_region(flows[:-24]), range(NOON, NOON + 7500, 300)
    partial = flows[-24:] * [1, 1, 1, np.nan]
    add_flows(region.histories["a"], origins[-1], partial)
    before = [get_sent_sets(region, origin) for origin in origins]
    assert (before[0], before[-1]) == ([{0, 1, 2, 3}], [{0, 1, 2}])
    add_flows(region.histories["a"], origins[-1], flows[-24:])
    assert get_sent_sets(region, origins[-1]) == before[-1]


def test_pools_outlast_an_outage_and_resume_with_the_feed():
    flows = generate_flows(4)
    flows[-24:, 3] = np.nan
    region = create_region(flows)
    assert get_sent_sets(region, NOON) == [{0, 1, 2}]
    for origin in (NOON + 3600, NOON + 7200):
        encoding = region.models["a"].create_forecaster().encode_live(region.histories["a"], origin)
        assert (encoding.embeddings[0, 0, :CHANNEL_COUNT] != 0).tolist() == [False] * 2 + [True] * 4
    add_flows(region.histories["a"], NOON + 7800, flows[-2:] + 3)
    assert get_sent_sets(region, NOON + 7800) == [{0, 1, 2}]


def test_feed_that_is_3_bins_late_is_sent():
    assert all(get_sent_sets(create_region(generate_flows(9)), NOON + 900))
