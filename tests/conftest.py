import signal

import pytest

from tests.support.cluster import scope_port_reservations

pytest_plugins = ["tests.support.api_fixtures"]

# `nohup` and a shell's `&` ignore these signals, and the commands under test would inherit that.
for number, handler in [
    (signal.SIGHUP, signal.SIG_DFL),
    (signal.SIGINT, signal.default_int_handler),
]:
    if signal.getsignal(number) == signal.SIG_IGN:
        signal.signal(number, handler)


@pytest.fixture(scope="module", autouse=True)
def module_port_reservations():
    with scope_port_reservations():
        yield


@pytest.fixture(autouse=True)
def port_reservations():
    """pytest sets up a module's fixtures before this one, so their ports outlast the test."""
    with scope_port_reservations():
        yield
