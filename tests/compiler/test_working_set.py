import sys
import weakref

import numpy as np
import pytest

from splitcast.compiler import working_set
from splitcast.compiler.working_set import LINE_SIZE, prefetch_section, record_sections

pytestmark = pytest.mark.skipif(not working_set.IS_SUPPORTED, reason="it needs CPython 3.11")

WEIGHTS = np.ones(3)  # a global without a truth value


class Part:
    def __init__(self):
        self.content = {"key": bytes(100)}

    @property
    def size(self):
        return len(self.content) + len(WEIGHTS)

    def run_rarely(self):
        raise AssertionError


@pytest.fixture(autouse=True)
def prefetchers(monkeypatch):
    monkeypatch.setattr(working_set, "_prefetchers", items := {})
    return items


def test_each_section_has_the_objects_and_the_code_that_it_used(monkeypatch, prefetchers):
    monkeypatch.setattr(working_set, "_create_prefetcher", lambda lines: set(lines.tolist()))
    parts = [Part() for _ in range(2000)]  # so that those in use share no cache line

    def run_step():
        parts[0].size  # noqa: B018
        prefetch_section("first")
        parts[500].size  # noqa: B018
        prefetch_section("last")
        parts[1000].size  # noqa: B018

    def list_sections(item, offset=0):
        line = (id(item) + offset) // LINE_SIZE * LINE_SIZE
        return [name for name, lines in prefetchers.items() if line in lines]

    record_sections(run_step)
    expected = {0: ["last"], 500: ["first"], 1000: ["last"], 1500: []}
    assert {index: list_sections(parts[index]) for index in expected} == expected
    assert list_sections(parts[500].content) == ["first"]
    for item in WEIGHTS, Part, Part.size.fget, Part.size.fget.__code__:
        assert sorted(list_sections(item)) == ["first", "last"]
    assert not list_sections(Part.run_rarely.__code__, LINE_SIZE)


def test_recording_keeps_no_object_alive_and_outdated_addresses_are_harmless(prefetchers):
    references = []

    def use_temporaries():
        part, unmapped = Part(), [0] * 5_000_000
        references.append(weakref.ref(part))
        return len(unmapped)

    def run_step():
        prefetch_section("only")
        use_temporaries()
        assert references[-1]() is None

    record_sections(run_step)
    assert list(prefetchers) == ["only"]
    run_step()
    working_set._create_prefetcher(np.array([0, 64, -64, 1 << 62]))()


def test_step_with_too_many_calls_leaves_nothing_to_prefetch(prefetchers):
    def run_step(call_count):
        prefetch_section("only")
        return [Part() for _ in range(call_count)]

    record_sections(lambda: run_step(1))
    assert prefetchers
    record_sections(lambda: run_step(working_set.MAX_CALL_COUNT))
    assert not prefetchers


def test_error_of_the_step_is_raised_and_ends_the_profiling():
    with pytest.raises(AssertionError):
        record_sections(Part().run_rarely)
    assert sys.getprofile() is None


@pytest.mark.parametrize("method_name", ["add_frame", "add_objects", "compute_lines"])
def test_failure_of_the_recording_does_not_reach_the_step(monkeypatch, prefetchers, method_name):
    monkeypatch.setattr(working_set._Section, method_name, None)
    sizes = []

    def run_step():
        prefetch_section("only")
        sizes.append(Part().size)

    record_sections(run_step)
    assert sizes == [4]
    assert not prefetchers


def test_recording_does_not_revert_another_thread_s_write_of_a_shared_variable(monkeypatch):
    count, write_count = 0, []
    add_frame = working_set._Section.add_frame

    def add_frame_and_write(section, frame):
        nonlocal count
        add_frame(section, frame)
        count += 1  # as another thread could at this point
        write_count.append(1)

    monkeypatch.setattr(working_set._Section, "add_frame", add_frame_and_write)
    record_sections(lambda: count)
    assert count == len(write_count) > 0
