"""A queue whose clients ask for more than it can serve, in virtual time."""

import asyncio

from splitcast.http.job_queue import JobQueue

TIMEOUT_S, JOB_S, RETRY_DELAY_S, TICK_S = 5.0, 0.1, 1.0, 0.01
CLIENT_COUNT = 100


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    now = 0.0

    def time(self):
        return self.now


async def run_clients(duration_s):
    """Return the number of successes, and the arrival time of each job in the order of starts."""
    loop, queue, worker = asyncio.get_running_loop(), JobQueue("a", TIMEOUT_S, 8), asyncio.Lock()
    successes, arrival_times = [], []

    async def run_job(arrival_time):
        arrival_times.append(arrival_time)
        async with worker:
            await asyncio.sleep(JOB_S)
        return b"done"

    async def run_client(delay_s):
        await asyncio.sleep(delay_s)
        while loop.now < duration_s:
            job = queue.submit_job(lambda x=loop.now: loop.create_task(run_job(x)), 0, None)
            successes.append(await job == b"done")
            await asyncio.sleep(RETRY_DELAY_S)

    delays_s = [index * (TIMEOUT_S + RETRY_DELAY_S) / CLIENT_COUNT for index in range(CLIENT_COUNT)]
    clients = asyncio.gather(*map(run_client, delays_s))
    while not clients.done() or worker.locked():
        loop.now += TICK_S
        for _ in range(6):
            await asyncio.sleep(0)
    return sum(successes), arrival_times


def test_overloaded_queue_keeps_most_of_its_throughput_and_its_order():
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        success_count, arrival_times = runner.run(run_clients(60))
    assert success_count > 0.75 * 60 / JOB_S
    assert arrival_times == sorted(arrival_times)
