import signal

import pytest

from tests.support.cluster import release_ports

pytest_plugins = ["tests.support.api_fixtures"]

# `nohup` and a shell's `&` ignore these signals, and the commands under test would inherit that.
for number, handler in [
    (signal.SIGHUP, signal.SIG_DFL),
    (signal.SIGINT, signal.default_int_handler),
]:
    if signal.getsignal(number) == signal.SIG_IGN:
        signal.signal(number, handler)


@pytest.fixture(scope="module", autouse=True)
def port_reservations():
    yield
    release_ports()
