"""No frame has a second value for a pool and a time that differs by a few of its members."""

from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace

from splitcast.engine.checkpoint import Provenance, SavedState
from splitcast.engine.engine import Engine, EngineOptions
from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.split_network import arrange_slots
from splitcast.protocol.batch_schedule import get_batch_origins
from splitcast.schema.instant import Instant
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.annotations import Annotation
from tests.model.support import create_manifest, generate_flows
from tests.support.engine import START_WALL, EngineDriver

INTERVAL_S, DAY_ROWS, FIRST_ROW = 300, 288, 3 * 288 + 100
SLOT = 1  # of the first detector's group
CONFIG = ModelConfig(outage_fraction=0, late_fraction=0, level_count=1000)


def get_time(row):
    return START_WALL + (row - FIRST_ROW) * INTERVAL_S


class Site(EngineDriver):
    """Site "a" sends two groups of 3 detectors. No gradient returns, so its encoder is constant."""

    def __init__(self, history_days=7):
        self.manifest = create_manifest(
            {"a": 6, "b": 3},
            interval_s=INTERVAL_S,
            history_days=history_days,
            created_at=START_WALL - 100,
            replay=False,
        )
        self.ids, self.row, self._codecs = self.manifest.sites["a"].detectors, FIRST_ROW, {}
        self.flows = generate_flows(6, 5, INTERVAL_S, seed=0)
        self.now = Instant(1000.0, START_WALL + 10)
        self.start_engine(SavedState())

    def start_engine(self, saved_state):
        self.history = History(self.manifest.parameters, self.ids)
        self.post_rows(0, self.row)
        arguments = self.history, EngineOptions(CONFIG), saved_state, 99, self.now
        self.engine = Engine(self.manifest, "a", *arguments)
        self.exchange = self.engine.exchange
        while not self.engine.recovery.has_saved_step:
            self.run_steps()

    def restart(self):
        self.run_steps()
        self.start_engine(SavedState(Provenance.SAVED, self.engine.checkpoint))

    def post_rows(self, start, stop):
        values = {"flow": self.flows[start:stop].copy()}
        self.history.add_readings(ReadingBlock(get_time(np.arange(start, stop)), self.ids, values))

    def advance_rows(self, count):
        self.row += count
        self.advance_time(count * INTERVAL_S)
        self.post_rows(self.row - count, self.row)

    def encode_live(self, slot_count=2):
        """Return [slot, channel] of the first groups."""
        encoding = self.engine.model.create_forecaster().encode_live(
            self.history, get_time(self.row)
        )
        return arrange_slots(encoding.embeddings, np.True_, 0)[0, :slot_count]

    def encode_past(self, set_count=8):
        """Return the slots by time."""
        origin, slots = get_time(self.row), {}
        for step in (64 * number + offset for number in range(set_count) for offset in range(8)):
            batch = self.engine.model.encode_batch(self.history, step, origin)
            times = get_batch_origins(self.manifest.parameters, step, origin).tolist()
            rows = arrange_slots(batch.embeddings, np.True_, 0)[:, :2]
            slots |= dict(zip(times, rows, strict=True))
        return slots

    def encode_time(self, row):
        """Return whether a training row of this time has live channels, for each group."""
        network, origins = self.engine.model._network, np.array([get_time(row)])
        packed = network.blocks[0].read_live_inputs(self.history, get_time(row)).quantities["flow"]
        arguments = {0: packed.encoder_inputs}, origins, get_time(self.row), self.history
        return network.gather_chunk(0, "flow", *arguments).live_weights[0].any(axis=0).tolist()


def change_first_detector(site, kind, rows):
    if kind == "mask":
        start, end = (datetime.fromtimestamp(get_time(x), UTC) for x in (rows.start, rows.stop))
        closure = Annotation(id="x", kind="closure", detectors=site.ids[:1], start=start, end=end)
        site.history.set_annotations([closure])
        return
    site.flows[rows, 0] = np.nan_to_num(site.flows[rows, 0], nan=90) * (1 + 0.3 * (kind != "late"))
    site.post_rows(rows.start, rows.stop)


@pytest.mark.parametrize(
    ("kind", "is_restarted"),
    [("correction", False), ("correction", True), ("late", False), ("late", True), ("mask", False)],
)
def test_change_of_one_detector_gives_no_time_a_second_value(kind, is_restarted):
    site, rows = Site(), slice(2 * DAY_ROWS - 60, 2 * DAY_ROWS)
    if kind == "late":
        site.flows[rows][::4, 0] = np.nan
        site.start_engine(SavedState())
    before = site.encode_past() | {0: site.encode_live()}
    site.run_steps()
    change_first_detector(site, kind, rows)
    if is_restarted:
        site.start_engine(SavedState(Provenance.SAVED, site.engine.checkpoint))
    after = site.encode_past() | {0: site.encode_live()}
    first, second = (np.array([item[time] for time in before]) for item in (before, after))
    is_sent = second.any(axis=2)
    if (
        is_restarted and not second[-1, SLOT, :2].any()
    ):  # the live row repeats only its expectations
        first[-1, SLOT, :2] = 0
    assert np.abs(second - first)[is_sent].max() < 0.03  # the levels follow all readings
    assert is_sent.sum(axis=0).max() > 20  # the other group is still sent
    site.advance_rows(1)
    assert site.encode_live().all()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_correction_in_the_oldest_day_gives_no_time_a_second_value(is_restarted):
    site = Site(history_days=3)
    before = site.encode_past()
    site.run_steps()
    change_first_detector(site, "correction", slice(150, 250))
    if is_restarted:
        site.start_engine(SavedState(Provenance.SAVED, site.engine.checkpoint))
    after = site.encode_past()
    first, second = (np.array([item[time] for time in before]) for item in (before, after))
    assert np.abs(second - first)[second.any(axis=2)].max() < 0.03


def create_two_block_site(monkeypatch, stopped_row_count):
    """Each group is a block. That of the first detector lacks the newest rows."""
    monkeypatch.setattr(
        f"{__name__}.History", lambda x, ids: SiteHistory(x, ids, partition=(ids[:3], ids[3:]))
    )
    site = Site(history_days=2)
    site.flows[FIRST_ROW - stopped_row_count : FIRST_ROW, :3] = np.nan
    site.start_engine(SavedState())
    return site


@pytest.mark.parametrize(
    ("stopped_row_count", "rows"),  # only that block still reads them
    [(DAY_ROWS, slice(150, 250)), (12, slice(DAY_ROWS + 76, DAY_ROWS + 88))],
)
def test_correction_in_a_stopped_block_gives_no_time_a_second_value(
    monkeypatch, stopped_row_count, rows
):
    site = create_two_block_site(monkeypatch, stopped_row_count)
    before = site.encode_past() | {0: site.encode_live()}
    change_first_detector(site, "correction", rows)
    after = site.encode_past() | {0: site.encode_live()}
    first, second = (np.array([item[time] for time in before]) for item in (before, after))
    assert np.abs(second - first)[second.any(axis=2)].max() < 0.03
    assert second[:, 1 - SLOT].any(axis=1).sum() > 20


@pytest.mark.parametrize(("stopped_row_count", "is_sent"), [(12, True), (25, False)])
def test_block_is_withheld_only_while_it_is_hours_behind(monkeypatch, stopped_row_count, is_sent):
    site = create_two_block_site(monkeypatch, stopped_row_count)

    def has_own_pool():  # the slot of a group without one carries that of the other group
        return any(x[SLOT].any() and (x[0] != x[1]).any() for x in site.encode_past(2).values())

    assert has_own_pool() == is_sent
    site.advance_rows(12)
    site.engine.model._batches.discard_batches()
    assert has_own_pool()
    assert site.encode_live().all()


@pytest.mark.parametrize(("row_count", "is_withheld"), [(1, False), (DAY_ROWS, True)])
def test_correction_that_moves_the_levels_withholds_the_earlier_times_too(row_count, is_withheld):
    site, stop = Site(), FIRST_ROW - 30
    before = site.encode_past()
    change_first_detector(site, "correction", slice(stop - row_count, stop))
    after = site.encode_past()
    times = [time for time in before if time < get_time(2 * DAY_ROWS) and before[time].all()]
    sent_counts = sum(after[time].any(axis=1).astype(int) for time in times)
    assert times and sorted(sent_counts) == [0 if is_withheld else len(times), len(times)]


@pytest.mark.parametrize("is_corrected", [False, True])
def test_site_without_neighbors_keeps_the_digests_for_their_return(is_corrected):
    site = Site()
    before = site.encode_past()
    entry = replace(site.manifest.sites["a"], neighbors=())
    for manifest in (
        replace(site.manifest, sites=site.manifest.sites | {"a": entry}),
        site.manifest,
    ):
        site.engine.reconfigure(manifest, site.history, site.engine.options, site.now)
        site.run_steps()
        if is_corrected and manifest is not site.manifest:
            change_first_detector(site, "correction", slice(DAY_ROWS, 2 * DAY_ROWS))
    after = site.encode_past()
    first, second = (np.array([item[time] for time in before]) for item in (before, after))
    is_sent = second.any(axis=2)
    assert np.abs(second - first)[is_sent].max() < 0.03
    assert sorted(is_sent.sum(axis=0) > 20) == [not is_corrected, True]


def test_new_block_at_the_address_of_a_former_one_is_compared(monkeypatch):
    monkeypatch.setattr("splitcast.model.sent_readings.id", lambda _: 0, raising=False)
    site = Site()
    before = site.encode_past()
    site.flows[DAY_ROWS : 2 * DAY_ROWS, 0] *= 1.3
    site.history = History(site.manifest.parameters, site.ids)
    site.post_rows(0, site.row)
    site.replace_model()
    after = site.encode_past()
    first, second = (np.array([item[time] for time in before]) for item in (before, after))
    assert np.abs(second - first)[second.any(axis=2)].max() < 0.03


EXPIRY_IS_UNCOMPARED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="MB24: an expiry counts as no change of readings"
)


@pytest.mark.parametrize("member_count", [0, pytest.param(1, marks=EXPIRY_IS_UNCOMPARED)])
def test_expiry_of_the_readings_of_too_few_members_gives_no_time_a_second_value(member_count):
    site = Site(history_days=3)
    site.flows[:244, member_count:3] = np.nan
    site.start_engine(SavedState())
    before = site.encode_past()
    site.advance_rows(144)
    after = site.encode_past()
    pairs = [(before[x][SLOT, 2:], after[x][SLOT, 2:]) for x in before.keys() & after.keys()]
    assert max(np.abs(x - y).max() for x, y in pairs if x.any() and y.any()) < 0.03


@pytest.mark.parametrize("history_days", [2, 4])
def test_change_of_the_window_is_no_change_of_the_readings(history_days):
    site = Site(history_days=3)
    site.encode_past()
    parameters = replace(site.manifest.parameters, history_days=history_days)
    site.run_steps()
    site.manifest = replace(site.manifest, parameters=parameters)
    site.start_engine(SavedState(Provenance.SAVED, site.engine.checkpoint))
    assert site.encode_time(FIRST_ROW - 100) == [True, True]


def test_pools_of_a_release_without_digests_are_not_sent_again():
    site = Site()
    sent_times = [time for time, slots in site.encode_past().items() if slots.any()]
    site.run_steps()
    checkpoint = site.engine.checkpoint
    state = {x: y for x, y in checkpoint.model_state.items() if not x.startswith("pools_")}
    site.start_engine(SavedState(Provenance.SAVED, replace(checkpoint, model_state=state)))
    after = site.encode_past()
    assert sent_times and not any(after[time].any() for time in sent_times)
    site.advance_rows(1)
    assert site.encode_live().all()


def test_unchanged_readings_withhold_nothing_over_restarts_and_days():
    site = Site()
    for _ in range(3):
        site.advance_rows(130)
        site.engine.model._batches.discard_batches()
        before = site.encode_past(2)
        site.restart()
        after = site.encode_past(2)
        times = [time for time in before if time < get_time(site.row) - 7200]
        np.testing.assert_allclose(
            *([item[x] for x in times] for item in (before, after)), atol=0.03
        )
        assert sum(after[time].all() for time in times) > 8
        assert site.encode_live().all()


@pytest.mark.parametrize(("changed_count", "is_hidden"), [(1, False), (2, False), (3, True)])
def test_live_time_gets_another_value_only_if_enough_members_change(changed_count, is_hidden):
    site = Site()
    site.advance_rows(1)
    row, before = site.row, site.encode_live()
    site.flows[row - 1, :changed_count] *= 1.3
    site.post_rows(row - 1, row)
    site.replace_model()
    assert (np.abs(site.encode_live() - before).max() > 0.03) == is_hidden
    site.advance_rows(12)
    site.encode_live()
    site.advance_rows(12)
    assert site.encode_live().all()
    assert sorted(site.encode_time(row)) == [is_hidden, True]
    assert site.encode_time(row - 12) == site.encode_time(row - 13)


def test_restart_within_an_interval_gives_its_time_no_second_value():
    site = Site()
    site.advance_rows(1)
    before = site.encode_live()
    site.restart()
    assert np.array_equal(site.encode_live(), before)
    site.flows[site.row - 1, 0] *= 1.3
    site.start_engine(SavedState(Provenance.SAVED, site.engine.checkpoint))
    after = site.encode_live()
    assert np.abs(after - before)[after != 0].max() < 0.03
    assert sorted(after[:, :2].any(axis=1)) == [False, True]
    site.advance_rows(1)
    assert site.encode_live().all()


@pytest.mark.parametrize("is_sent_again", [False, True])
def test_time_of_a_restart_gets_no_second_value_in_training(is_sent_again):
    site = Site()
    site.advance_rows(1)
    row = site.row
    site.run_steps()
    assert site.encode_live().all()
    site.flows[row - 1, 0] *= 1.3
    site.restart()
    if is_sent_again:
        site.encode_live()
    site.advance_rows(1)
    site.replace_model()
    site.advance_rows(23)
    assert not all(site.encode_time(row))


@pytest.mark.parametrize("is_disconnected", [False, True])
def test_change_of_the_sent_groups_gives_the_live_time_no_second_value(is_disconnected):
    site = Site()
    site.advance_rows(1)
    before = site.encode_live()
    site.run_steps()
    site.flows[site.row - 1, 0] *= 1.3
    site.post_rows(site.row - 1, site.row)
    options = site.engine.options
    if is_disconnected:
        entry = replace(site.manifest.sites["a"], neighbors=())
        manifest = replace(site.manifest, sites=site.manifest.sites | {"a": entry})
        site.engine.reconfigure(manifest, site.history, options, site.now)
        site.run_steps()
    else:
        site.manifest = replace(
            create_manifest({"a": 9, "b": 3}), parameters=site.manifest.parameters
        )
        site.ids, site.flows = (
            site.manifest.sites["a"].detectors,
            site.flows[:, [*range(6), 3, 4, 5]],
        )
        site.history = History(site.manifest.parameters, site.ids)
        site.post_rows(0, site.row)
    site.engine.reconfigure(site.manifest, site.history, options, site.now)
    site.run_steps()
    after = site.encode_live(slot_count=3)
    changed, unchanged = (
        after[np.abs(after - before[slot])[:, 2:].max(axis=1).argmin()] for slot in (SLOT, 1 - SLOT)
    )
    assert np.abs(unchanged - before[1 - SLOT]).max() < 0.03
    assert np.abs(changed - before[SLOT])[2:].max() < 0.03 and not changed[:2].any()


def test_time_that_was_sent_live_before_a_restart_is_not_sent_again():
    site = Site()
    site.advance_rows(1)
    row = site.row
    assert site.encode_live().all()
    site.run_steps()
    site.flows[row - 1, 0] *= 1.3
    site.advance_rows(1)
    site.start_engine(SavedState(Provenance.SAVED, site.engine.checkpoint))
    site.advance_rows(24)
    assert site.encode_time(row) == [False, False]


def test_pool_is_sent_although_an_old_reading_changes_in_every_interval():
    site = Site()
    site.encode_past()
    for row in range(FIRST_ROW - 60, FIRST_ROW - 57):
        site.advance_rows(1)
        before = site.encode_live()
        assert before.all()
        for rows in (slice(row, row + 1), slice(2 * DAY_ROWS, 3 * DAY_ROWS - 150)):
            change_first_detector(site, "correction", rows)
            assert np.array_equal(site.encode_live()[SLOT], before[SLOT])
            assert site.encode_live().all()
        site.replace_model()
        assert np.array_equal(site.encode_live()[SLOT], before[SLOT])
    row = site.row
    site.advance_rows(30)
    assert site.encode_time(row) == [True, False]


@pytest.mark.parametrize("is_corrected_first", [False, True])
def test_next_process_repeats_the_expectations_of_a_corrected_pool(is_corrected_first):
    site, rows = Site(), slice(2 * DAY_ROWS + 90, 2 * DAY_ROWS + 105)
    site.advance_rows(1)
    before = site.encode_live()
    if is_corrected_first:
        change_first_detector(site, "correction", rows)
        site.encode_live()
    for _ in range(2):
        site.run_steps()
        change_first_detector(site, "correction", rows)
        site.start_engine(SavedState(Provenance.SAVED, site.engine.checkpoint))
        after = site.encode_live()
        assert np.array_equal(after[SLOT, 2:], before[SLOT, 2:])
        assert not after[SLOT, :2].any() and after[1 - SLOT].all()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_correction_does_not_withhold_an_origin_that_was_not_sent(is_restarted):
    site = Site()
    site.advance_rows(1)
    site.run_steps()
    site.advance_rows(1)
    site.encode_past(1)
    change_first_detector(site, "correction", slice(DAY_ROWS, DAY_ROWS + 5))
    if is_restarted:
        site.start_engine(SavedState(Provenance.SAVED, site.engine.checkpoint))
    assert site.encode_live().all()


def test_inputs_that_were_read_before_a_correction_give_their_origin_no_second_value():
    site = Site()
    site.advance_rows(1)
    site.encode_live()
    site.advance_rows(1)
    network, origin = site.engine.model._network, get_time(site.row)
    outdated = network.blocks[0].read_live_inputs(site.history, origin)
    change_first_detector(site, "correction", slice(2 * DAY_ROWS + 90, 2 * DAY_ROWS + 105))
    first, second = (
        network.gather_chunk(
            0,
            "flow",
            {0: x.quantities["flow"].encoder_inputs},
            np.array([origin]),
            origin,
            site.history,
        ).expectations[0, :, SLOT]
        for x in (outdated, network.blocks[0].read_live_inputs(site.history, origin))
    )
    assert first.all() and np.array_equal(first, second)
