"""A site whose saved state lacks a change of its groups sends none of them for earlier times."""

import numpy as np
import pytest
from msgspec.structs import replace

from splitcast.engine.checkpoint import Provenance, SavedState
from splitcast.engine.engine import Engine
from splitcast.model.config import ModelConfig
from splitcast.model.split_network import arrange_slots
from tests.support.engine import FIRST, INCARNATION, START_WALL, EngineDriver


def start_site(saved_state, revision, neighbor_revision=0, group_size=3):
    """Return a driver that has saved its first step. If neighbor_revision is None, none answers."""
    driver = EngineDriver(model=ModelConfig(low_count=0, group_size=group_size))
    driver.add_readings(START_WALL - 2 * 86400, START_WALL - 86400)
    driver.manifest = replace(driver.manifest, revision=revision)
    arguments = driver.history, driver.engine.options, saved_state, INCARNATION, driver.now
    driver.engine = Engine(driver.manifest, "s000", *arguments)
    driver.exchange = driver.engine.exchange
    if neighbor_revision is not None:
        terms = replace(driver.get_terms(FIRST), manifest_revision=neighbor_revision)
        driver.deliver_frame(FIRST, terms=terms)
    while not driver.engine.recovery.has_saved_step:
        driver.run_steps()
    return driver


def count_past_slots(driver):
    batches = (driver.engine.model.encode_batch(driver.history, x, START_WALL) for x in range(8))
    return sum(arrange_slots(x.embeddings, np.True_, 0).any(axis=2).sum() for x in batches)


def count_next_live_slots(driver):
    origin = START_WALL + driver.manifest.parameters.interval_s
    driver.add_readings(START_WALL - 600, origin)
    encoding = driver.engine.model.create_forecaster().encode_live(driver.history, origin)
    return arrange_slots(encoding.embeddings, np.True_, 0).any(axis=2).sum()


@pytest.mark.parametrize("is_forced", [False, True])
@pytest.mark.parametrize(
    ("saved_revision", "revision", "neighbor_revision", "is_withheld"),
    [
        (None, 0, 0, False),
        (None, 3, 0, True),
        (3, 3, 3, False),
        (3, 4, 3, True),
        (3, 3, 4, True),  # the backup's manifest is outdated too
    ],
)
def test_lost_or_restored_site_withholds_the_past_if_it_may_have_sent_other_groups(
    saved_revision, revision, neighbor_revision, is_withheld, is_forced
):
    state = SavedState(Provenance.LOST)
    if saved_revision:
        checkpoint = start_site(SavedState(), saved_revision).engine.checkpoint
        state = SavedState(
            Provenance.RESTORED, replace(checkpoint, has_uncounted_removal=is_forced)
        )
    if is_forced:
        state = replace(state, provenance=Provenance.SAVED)
    driver = start_site(state, revision, neighbor_revision)
    restarted = start_site(SavedState(Provenance.SAVED, driver.engine.checkpoint), revision)
    for site in (driver, restarted):
        assert (count_past_slots(site) == 0) == is_withheld
        assert count_next_live_slots(site) > 0


def test_new_site_and_saved_site_send_the_past_after_a_revision():
    driver = start_site(SavedState(), 3, 4)
    assert count_past_slots(driver) > 0
    assert count_past_slots(start_site(SavedState(Provenance.SAVED, driver.engine.checkpoint), 5))


def test_forced_recovery_withholds_the_past_if_no_neighbor_confirms_the_revision():
    checkpoint = replace(start_site(SavedState(), 3).engine.checkpoint, has_uncounted_removal=True)
    driver = start_site(SavedState(Provenance.SAVED, checkpoint), 3, None)
    assert count_past_slots(driver) == 0
    assert count_next_live_slots(driver) > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PV2: group_size has no revision")
def test_lost_site_withholds_the_past_after_a_change_of_group_size():
    sent_groups = start_site(SavedState(), 0).engine.model._network.ledger.groups
    driver = start_site(SavedState(Provenance.LOST), 0, group_size=4)
    assert driver.engine.model._network.ledger.groups == sent_groups or not count_past_slots(driver)
