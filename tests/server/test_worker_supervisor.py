"""A silent worker that only waits, for a CPU or for a busy server, counts as working."""

import asyncio
import os
import socket
from contextlib import asynccontextmanager, suppress
from unittest.mock import Mock

import pytest
import uvloop

from splitcast.ipc.channel import Channel
from splitcast.server import worker_supervisor
from splitcast.server.worker_supervisor import MAX_BLOCKED_CHECK_COUNT, WorkerSupervisor
from splitcast.system.priority import WorkerPriority


@asynccontextmanager
async def supervise_worker(monkeypatch, directory, state, cpu_share, wait_share=0):
    """Yield the supervisor, its channel and the worker's socket. A sample takes 0.25 s."""
    ends, times = [], [0.0]

    def fork_process(_function, _arguments, descriptors):
        ends.append(socket.socket(fileno=os.dup(descriptors[0])))
        return os.getpid()

    def inspect_process(_pid):
        times[0] += 0.25
        return {state}, cpu_share * times[0]

    def open_statistics(_pid):
        return Mock(sample_time=times[0], measure_shares=lambda: (cpu_share, wait_share))

    monkeypatch.setattr(worker_supervisor, "SchedulerStatistics", open_statistics)
    monkeypatch.setattr(worker_supervisor, "fork_process", fork_process)
    monkeypatch.setattr(worker_supervisor, "inspect_process", inspect_process)
    monkeypatch.setattr(worker_supervisor, "read_monotonic", lambda: times[0])
    monkeypatch.setattr(WorkerSupervisor, "_send_signal", Mock())
    supervisor = WorkerSupervisor(directory, WorkerPriority(), 0, Mock())
    channel = Channel(asyncio.get_running_loop())
    task = asyncio.create_task(supervisor.wait_for_exit(channel))
    while (call := channel.start_call(WorkerSupervisor.stop_worker)).done():
        call.exception()  # the channel is not connected yet
        await asyncio.sleep(0.01)
    call.cancel()
    await asyncio.sleep(0.01)
    with ends[0]:
        yield supervisor, channel, ends[0]
        task.cancel()
    await channel.disconnected.wait()


@pytest.mark.parametrize(
    ("condition", "is_hung"),
    [("idle", True), ("unread call", False), ("unsent message", False), ("stopped reading", True)],
)
def test_worker_that_waits_for_a_late_server_is_not_hung(monkeypatch, tmp_path, condition, is_hung):
    async def check_worker():
        async with supervise_worker(monkeypatch, tmp_path, b"S", 0) as (supervisor, channel, end):
            if condition == "unread call":
                end.send(b"\0")
            elif condition != "idle":
                channel.start_call(WorkerSupervisor.stop_worker, bytes(8 << 20)).cancel()
                await asyncio.sleep(0.05)  # in which the socket's buffer fills
            with suppress(BlockingIOError):
                while condition == "unsent message":
                    end.recv(1 << 20, socket.MSG_DONTWAIT)
            for _ in range(MAX_BLOCKED_CHECK_COUNT):
                supervisor.check_progress(channel)
            assert supervisor._send_signal.called == is_hung
            assert [supervisor.is_worker_starved(channel) for _ in range(2)][-1] != is_hung

    uvloop.run(check_worker())


@pytest.mark.parametrize(
    ("cpu_share", "wait_share", "is_starved"),
    [(0.1, 0, True), (0.45, 0.7, True), (0.45, 0, False), (0.95, 0.05, False)],
)
def test_worker_is_starved_while_its_step_thread_waits(
    monkeypatch, tmp_path, cpu_share, wait_share, is_starved
):
    async def check_worker():
        context = supervise_worker(monkeypatch, tmp_path, b"R", cpu_share, wait_share)
        async with context as (supervisor, channel, _):
            return [supervisor.is_worker_starved(channel) for _ in range(2)]

    assert uvloop.run(check_worker()) == [False, is_starved]
