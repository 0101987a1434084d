import gc
import pickle
import time
from unittest.mock import Mock

import pytest

from splitcast.system.caches import CachingPickler, FileCache
from splitcast.system.files import replace_file


def test_file_is_read_again_only_after_a_change(tmp_path):
    path, cache, contents = tmp_path / "document", FileCache(), []

    def read_document(path):
        contents.append(path.read_bytes())
        return contents[-1]

    for content in (b"first", b"other", b"first"):
        replace_file(path, content)
        assert [cache.read_file(path, read_document) for _ in range(2)] == [content] * 2
    assert contents == [b"first", b"other", b"first"]


def test_receiver_keeps_its_object_while_the_value_is_unchanged():
    sender, receiver, value = CachingPickler(), CachingPickler(), {"a": [1]}
    first = receiver.decode_value(sender.encode_value(value))
    assert first == value
    assert receiver.decode_value(bytes(bytearray(sender.encode_value(value)))) is first
    assert receiver.decode_value(sender.encode_value({"a": [2]})) == {"a": [2]}
    assert pickle.loads(sender.encode_value(value)) == value


def test_throttled_decoding_sleeps_between_the_frames(monkeypatch):
    monkeypatch.setattr(time, "sleep", sleep := Mock())
    data = CachingPickler().encode_value(value := [str(index) for index in range(100_000)])
    assert CachingPickler().decode_value(data, is_throttled=True) == value
    assert sleep.call_count >= len(data) // 70_000


def test_garbage_collection_is_enabled_again_after_a_failed_decoding():
    with pytest.raises(pickle.UnpicklingError):
        CachingPickler().decode_value(b"\xff")
    assert gc.isenabled()
