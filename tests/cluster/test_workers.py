import signal
import time

import pytest

from splitcast.cluster.workers import create_worker_pool


def test_interrupt_cancels_the_tasks_and_is_raised_only_after_the_block():
    futures, is_resumed = [], False
    with pytest.raises(KeyboardInterrupt), create_worker_pool(1) as executor:
        futures += [executor.submit(time.sleep, 0.5) for _ in range(10_000)]
        signal.raise_signal(signal.SIGINT)  # this thread could be holding a lock of the pool
        is_resumed = True
        futures[-1].result()
    assert is_resumed and futures[-1].cancelled()
    assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
