import pytest

from splitcast.replication.configuration import Change, Configuration, apply_change, list_conflicts


def edit_key(configuration, key, values, epoch):
    for value in values:
        change = Change("", configuration.version, {key: value})
        configuration = apply_change(configuration, change, (epoch, configuration.version[1] + 1))
    return configuration


def merge_orphan(current, orphan):
    change = Change("", current.version, orphan=orphan)
    return apply_change(current, change, (current.version[0] + 1, current.version[1] + 1))


@pytest.mark.parametrize(
    ("key", "shared", "lost", "later", "expected", "is_reported"),
    [
        ("grant/t", [b"0"], [None], [], None, False),
        ("grant/t", [b"0"], [None], [b"1"], None, False),
        ("grant/t", [], [b"0"], [], None, True),
        ("grant/t", [b"0"], [], [None], None, False),
        ("block/b", [], [b"1"], [], b"1", False),
        ("block/b", [b"1"], [None], [], b"1", True),
        ("block/b", [], [b"1"], [b"1", None], None, True),
        ("setting/s", [b"0"], [b"1"], [], b"1", False),
        ("setting/s", [b"0"], [b"1"], [b"2"], b"2", True),
        ("annotation/a", [b"0"], [None], [], None, False),
    ],
)
def test_merge_of_a_discarded_log(key, shared, lost, later, expected, is_reported):
    common = edit_key(Configuration(), key, shared, epoch=1)
    orphan, current = edit_key(common, key, lost, epoch=1), edit_key(common, key, later, epoch=9)
    assert list_conflicts(current, orphan) == [key] * is_reported
    merged = merge_orphan(current, orphan)
    assert merged.get_values().get(key) == expected
    assert merged.includes_history(orphan)


def test_second_holder_does_not_repeat_a_merged_change():
    orphan = edit_key(Configuration(), "block/b", [b"1"], epoch=1)
    merged = merge_orphan(edit_key(Configuration(), "setting/s", [b"0"], epoch=9), orphan)
    unblocked = edit_key(merged, "block/b", [None], epoch=20)
    assert "block/b" not in merge_orphan(unblocked, orphan).get_values()
    assert not list_conflicts(unblocked, orphan)
