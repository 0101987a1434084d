"""The ledger's own rules. tests/engine/test_pool_invariant.py checks what they achieve."""

import numpy as np

from splitcast.model.disclosure import BLOCKED_LABEL
from splitcast.model.pool_ledger import PoolLedger
from splitcast.schema.time_grid import DAY_S, HOUR_S
from tests.model.support import NOON


def create_ledger(chunks, state=None):
    ledger = PoolLedger(chunks, ["flow", "speed"], 7)
    ledger.load_state(state or {})
    return ledger


def record_live(ledger, labels, origin):
    ledger.record_labels(0, 0, np.array(labels), origin, HOUR_S, origin)


def get_labels(ledger, origin, chunk_index=0, quantity_index=0):
    return ledger.get_labels(chunk_index, quantity_index, np.array([origin]))[0].tolist()


def test_labels_follow_their_detectors_into_other_chunks_and_back():
    ledger = create_ledger(["abc", "de"])
    record_live(ledger, [7, 8, 9], NOON)
    moved = create_ledger(["ed", "cb"], ledger.state)
    assert [get_labels(moved, NOON, index) for index in (0, 1)] == [[0, 0], [9, 8]]
    returned = create_ledger(["abc"], moved.state)
    assert get_labels(returned, NOON) == [7, 8, 9]
    assert get_labels(returned, NOON, quantity_index=1) == [0, 0, 0]


def test_detector_that_may_have_been_renamed_gets_no_pool_for_the_past():
    ledger = create_ledger(["abc"])
    record_live(ledger, [7, 7, 7], NOON)
    renamed = create_ledger(["abx"], ledger.state)
    assert get_labels(renamed, NOON) == [7, 7, BLOCKED_LABEL]
    assert get_labels(renamed, NOON + HOUR_S) == [0, 0, 0]
    assert get_labels(create_ledger(["abcx"], ledger.state), NOON) == [7, 7, 7, 0]


def test_span_of_a_past_time_ends_where_a_member_has_a_pool():
    ledger = create_ledger(["ab"])
    record_live(ledger, [7, 0], NOON)
    ledger.record_labels(0, 0, np.array([8, 8]), NOON - HOUR_S, DAY_S, NOON + DAY_S)
    origins = NOON - 12 * HOUR_S - 1, NOON - 12 * HOUR_S, NOON - 1, NOON
    assert [get_labels(ledger, origin) for origin in origins] == [[0, 0], [8, 8], [8, 8], [7, 0]]


def test_state_does_not_grow_while_the_pools_stay_or_after_the_window_is_full():
    for get_label, first_day in ((lambda hour: 7, 0), (lambda hour: 7 + hour, 10)):
        ledger, sizes = create_ledger(["abc"]), []
        for hour in range(12 * 24):
            record_live(ledger, [get_label(hour)] * 3, NOON + hour * HOUR_S)
            sizes.append(sum(array.nbytes for array in ledger.state.values()))
        assert len(set(sizes[first_day * 24 :: 24])) == 1
        assert ledger.is_withheld(NOON)  # its record has expired


def test_restored_ledger_drops_the_end_of_its_newest_span():
    ledger = create_ledger(["abc"])
    for origin in (NOON - HOUR_S, NOON):
        record_live(ledger, [7, 7, 7], origin)
    ledger.withhold_unrecorded(NOON + DAY_S)
    assert [get_labels(ledger, origin) for origin in (NOON - 1, NOON + 60)] == [[7] * 3, [0] * 3]
    assert ledger.is_withheld(NOON + DAY_S)


def test_withheld_times_stay_so_after_a_restart_and_after_an_earlier_limit():
    ledger, wrong_origin = create_ledger(["abc"]), NOON - 365 * DAY_S
    for last_origin in (NOON, wrong_origin):
        ledger.withhold_unrecorded(last_origin)
    for item in (create_ledger(["abc"], ledger.state), ledger):
        assert all(map(item.is_withheld, (wrong_origin, wrong_origin + 60, NOON - DAY_S, NOON)))
        assert not item.is_withheld(NOON + 60)


def test_clock_that_jumps_a_year_ahead_erases_no_record():
    ledger = create_ledger(["abc"])
    for origin in (NOON - DAY_S, NOON, NOON + 365 * DAY_S):
        record_live(ledger, [7, 7, 7], origin)
    assert [get_labels(ledger, origin) for origin in (NOON - DAY_S, NOON)] == [[7] * 3] * 2
    assert not ledger.is_withheld(NOON + HOUR_S)
