"""The configuration that a replica's log yields at an index, and the cost of finding it."""

import random
from unittest.mock import patch

import pytest

from splitcast.replication import log as log_module
from splitcast.replication.configuration import Configuration, ConfigurationChange, apply_change
from splitcast.replication.log import Base, Log, VoteRecord
from splitcast.replication.messages import Entry


def append_change(log, previous):
    index = log.last_index + 1
    change = ConfigurationChange(f"c{index}", previous.version, {f"key{index % 7}": b"%d" % index})
    log.put_entry(index, Entry(1, change=change))
    return apply_change(previous, change, (1, index))


def test_newest_configuration_needs_only_the_uncommitted_changes():
    """The event loop asks for it at each connection, so it must not grow with the log."""
    log, expected = Log(VoteRecord(), Base(), [], 0, None), Configuration()
    for _ in range(300):
        expected = append_change(log, expected)
    log.commit_entries(298)
    with patch.object(log_module, "apply_change", wraps=apply_change) as wrapper:
        assert log.find_configuration(log.last_index) == expected
    assert wrapper.call_count == 2


@pytest.mark.parametrize("seed", range(5))
def test_configuration_at_each_index_survives_commits_drops_and_restarts(seed):
    generator = random.Random(seed)
    log, expected = Log(VoteRecord(), Base(), [], 0, None), [Configuration()]
    for _ in range(60):
        expected.append(append_change(log, expected[-1]))
        log.commit_entries(generator.randint(log.commit_index, log.last_index))
        if generator.random() < 0.2:
            entries = log.list_entries(log.base.index + 1, log.last_index)
            log = Log(log.vote, log.base, entries, log.commit_index, None)
            log.drop_entries(generator.randint(log.base.index, log.commit_index))
        indexes = range(log.base.index, log.last_index + 1)
        assert list(map(log.find_configuration, indexes)) == expected[log.base.index :]
