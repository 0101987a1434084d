import pytest

from splitcast.replication.configuration import (
    Configuration,
    ConfigurationChange,
    apply_change,
    apply_delta,
    compute_delta,
)


def edit_key(configuration, key, values, epoch):
    for value in values:
        change = ConfigurationChange("", configuration.version, {key: value})
        configuration = apply_change(configuration, change, (epoch, configuration.version[1] + 1))
    return configuration


def merge_orphan(current, orphan):
    change = ConfigurationChange("", current.version, orphan=orphan)
    return apply_change(current, change, (current.version[0] + 1, current.version[1] + 1))


@pytest.mark.parametrize(
    ("key", "shared", "lost", "later", "expected"),
    [
        ("grant/t", [b"0"], [None], [], None),
        ("grant/t", [b"0"], [None], [b"1"], None),
        ("grant/t", [], [b"0"], [], None),
        ("grant/t", [b"0"], [], [None], None),
        ("block/b", [], [b"1"], [], b"1"),
        ("block/b", [b"1"], [None], [], b"1"),
        ("block/b", [], [b"1"], [b"1", None], None),
        ("setting/s", [b"0"], [b"1"], [], b"1"),
        ("setting/s", [b"0"], [b"1"], [b"2"], b"2"),
        ("annotation/a", [b"0"], [None], [], None),
    ],
)
def test_stored_change_of_log_format_2_keeps_its_effect(key, shared, lost, later, expected):
    common = edit_key(Configuration(), key, shared, epoch=1)
    orphan, current = edit_key(common, key, lost, epoch=1), edit_key(common, key, later, epoch=9)
    merged = merge_orphan(current, orphan)
    assert merged.get_values().get(key) == expected


def test_second_holder_does_not_repeat_a_merged_change():
    orphan = edit_key(Configuration(), "block/b", [b"1"], epoch=1)
    merged = merge_orphan(edit_key(Configuration(), "setting/s", [b"0"], epoch=9), orphan)
    unblocked = edit_key(merged, "block/b", [None], epoch=20)
    assert "block/b" not in merge_orphan(unblocked, orphan).get_values()


@pytest.mark.parametrize("deletion_count", [0, 2, 5])
def test_delta_gives_the_current_configuration(monkeypatch, deletion_count):
    monkeypatch.setattr("splitcast.replication.configuration.MAX_DELETED_ITEM_COUNT", 3)
    earlier = edit_key(edit_key(Configuration(), "0", [b"1"], 1), "large", [bytes(9999)], 1)
    current = edit_key(earlier, "token", [b"1"], 2)
    for number in range(deletion_count):
        current = edit_key(current, str(number), [None], 2)
    delta = compute_delta(current, earlier.version)
    assert apply_delta(earlier, delta) == current
    if deletion_count < 3:
        assert delta.count_bytes() < 100
        assert apply_delta(Configuration(), delta) is None
    diverged = edit_key(earlier, "lost", [b"1"], 1)
    assert apply_delta(diverged, compute_delta(current, diverged.version)) == current
