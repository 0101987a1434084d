import asyncio
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

import pytest

from splitcast.ipc.channel import Channel


class Recorder:
    def __init__(self):
        self.values = []

    def record_value(self, value):
        self.values.append(value)


def test_call_that_failed_for_lack_of_a_thread_does_not_run_later():
    async def run_calls(executor):
        loop = asyncio.get_running_loop()
        caller, callee = Channel(loop), Channel(loop, executor)
        callee.add_target(recorder)
        transports = [
            (await loop.create_unix_connection(lambda x=channel: x, sock=end))[0]
            for channel, end in zip((caller, callee), socket.socketpair(), strict=True)
        ]
        with (
            patch.object(threading.Thread, "start", side_effect=RuntimeError("no new thread")),
            pytest.raises(RuntimeError),
        ):
            await caller.start_call(Recorder.record_value, 1)
        await caller.start_call(Recorder.record_value, 2)
        for transport in transports:
            transport.close()
        await caller.disconnected.wait()

    recorder = Recorder()
    with ThreadPoolExecutor(1) as executor:
        asyncio.run(run_calls(executor))
    assert recorder.values == [2]
