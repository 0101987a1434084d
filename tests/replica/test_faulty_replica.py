"""One of three replicas differs from the others, and must not answer as if it did not."""

import asyncio
from contextlib import suppress

import pytest

from splitcast.errors import InputError, ReplicaUnavailableError
from splitcast.http.request_parser import Request
from tests.replica.test_replica import call_on_loop, post_flow, read_flow, replicas, trainer  # noqa: F401
from tests.support.cluster import wait_until
from tests.support.readings import START


def test_replica_with_a_wrong_clock_is_unready_and_refuses_posts(replicas, trainer, monkeypatch):  # noqa: F811
    follower = next(each.replica for each in replicas if each is not trainer)
    service, request = follower._service, Request()
    request.path, observe_clock = b"/v1/readings", service.observe_clock

    async def store_post():
        return b"stored"

    def run_request():
        coroutine = follower.run_request(request, store_post)
        return asyncio.run_coroutine_threadsafe(coroutine, service.loop).result()

    wait_until(lambda: service.node.health.majority_wall_offset and follower.has_caught_up())
    with monkeypatch.context() as patch:
        patch.setattr(service, "observe_clock", lambda now: observe_clock(now + 180))
        with pytest.raises(ReplicaUnavailableError, match="the clock of replica"):
            run_request()
        assert not call_on_loop(follower, follower.has_caught_up)
    assert run_request() == b"stored"


def test_replica_that_alone_fails_to_apply_an_entry_is_repaired(replicas, trainer, monkeypatch):  # noqa: F811
    follower = next(each for each in replicas if each is not trainer)
    with monkeypatch.context() as patch:
        patch.setattr(follower.readings, "apply_operations", lambda *_: 1 / 0)
        with pytest.raises(InputError, match="ZeroDivisionError"):
            follower.writer.apply_operation(post_flow(42, START))
    wait_until(trainer.readings.get_version)
    for each in replicas:
        call_on_loop(each.replica, each.replica._service.core.applier.request_flush)

    def has_reading():
        with suppress(ValueError):
            return read_flow(follower, START) == 42

    wait_until(has_reading)
