import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from splitcast.system import foreground


def test_urgent_thread_pauses_between_its_items_while_another_is_in_the_foreground(monkeypatch):
    is_paused, may_poll, done = threading.Event(), threading.Event(), []

    class Clock:
        monotonic = staticmethod(lambda: 0.0)
        sleep = staticmethod(lambda _: (is_paused.set(), may_poll.wait()))

    monkeypatch.setattr(foreground, "time", Clock)
    with ThreadPoolExecutor(1) as executor:
        with foreground.run_in_foreground():
            executor.submit(done.extend, foreground.take_turns(range(5)))
            assert is_paused.wait(30)
            state = foreground.has_urgent_threads(), foreground.has_paused_threads(), [*done]
        may_poll.set()
    assert state == (True, False, [])
    assert (foreground.has_urgent_threads(), done) == (False, [*range(5)])


def test_thread_without_a_turn_pauses_for_one_that_has_a_turn(monkeypatch):
    pauses = []
    clock = SimpleNamespace(monotonic=lambda: sum(pauses), sleep=pauses.append)
    monkeypatch.setattr(foreground, "time", clock)
    with foreground.take_turn(), ThreadPoolExecutor(1) as executor:
        executor.submit(list, foreground.take_turns(range(5))).result()
        assert not pauses
        executor.submit(foreground.yield_to_foreground).result()
        assert sum(pauses) == pytest.approx(foreground.MAX_PAUSE_S, abs=0.01)
