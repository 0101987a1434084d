import threading
from concurrent.futures import ThreadPoolExecutor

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
