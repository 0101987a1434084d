"""What leaves an engine across a change of its groups, judged by the decoded frames alone."""

from collections import defaultdict
from dataclasses import replace
from itertools import combinations

import pytest
from msgspec import structs

from splitcast.model.pool_ledger import LIVE_SPAN_S
from splitcast.protocol.batch_schedule import SET_LENGTH, get_batch_origins
from splitcast.protocol.codec import LIVE, TRAINING
from splitcast.protocol.messages import ROW_SIZE, SLOT_SIZE, EdgeRates
from tests.support.engine import START_WALL, EngineDriver


def record_steps(driver, rates, step_count, groups_by_time):
    """Add each sent pool to `groups_by_time`, under the origin of its row.

    The slots of one pool have equal values, and no detector of this site is dead.
    """
    for _ in range(step_count):
        for key in driver.engine.neighbors:
            driver.deliver_frame(key, terms=structs.replace(driver.get_terms(key), rates=rates))
        for key, frame in driver.run_steps().items():
            groups, _ = driver.engine.model.prepare_edges(driver.manifest)[key]
            for message in frame.messages:
                times = [message.origin] if message.kind is LIVE else []
                if message.kind is TRAINING:
                    batch_step = message.step + message.lead
                    times = get_batch_origins(driver.engine.parameters, batch_step, message.origin)
                for row, time in enumerate(times):
                    pools = defaultdict(set)
                    for slot, group in enumerate(groups):
                        start = row * ROW_SIZE + slot * SLOT_SIZE
                        if any(values := message.payload[start : start + SLOT_SIZE]):
                            pools[values].update(group)
                    groups_by_time[time].update(map(frozenset, pools.values()))


@pytest.mark.parametrize("rates", [EdgeRates(1, 1), EdgeRates(2, 8)])
def test_overlapping_groups_are_never_sent_for_the_same_time(rates):
    driver, groups_by_time = EngineDriver().start_serving(), defaultdict(set)
    driver.add_readings(START_WALL - 3 * 86400, START_WALL)
    for group_size in (6, 3, 6):
        record_steps(driver, rates, SET_LENGTH, groups_by_time)
        # The stash still has batches of the previous origin when the groups change.
        driver.advance_time(LIVE_SPAN_S - driver.now.wall % LIVE_SPAN_S - 10)
        driver.add_readings(START_WALL, int(driver.now.wall) + 10)
        record_steps(driver, rates, 32, groups_by_time)
        options = driver.engine.options
        options = replace(options, model=replace(options.model, group_size=group_size))
        driver.engine.reconfigure(driver.manifest, driver.history, options, driver.now)
    record_steps(driver, rates, SET_LENGTH, groups_by_time)
    assert {len(group) for groups in groups_by_time.values() for group in groups} == {3, 6}
    assert any(groups_by_time[x] for x in groups_by_time if x < START_WALL - 3600)  # of a batch
    for time, groups in groups_by_time.items():
        assert all(x.isdisjoint(y) for x, y in combinations(groups, 2)), time
