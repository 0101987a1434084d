import signal

import pytest

from tests.support.cluster import scope_port_reservations

pytest_plugins = ["tests.support.api_fixtures"]

# A file runs on one worker, so those of about 100 s or more must not start last.
LONGEST_FILES = (
    "tests/end_to_end/test_outdated_replicas.py",
    "tests/end_to_end/test_data_faults.py",
    "tests/end_to_end/test_replica_recovery.py",
    "tests/end_to_end/test_replica_images.py",
    "tests/end_to_end/test_supervisor.py",
    "tests/replication/test_simulator.py",
    "tests/transport/test_machine.py",
)

# `nohup` and a shell's `&` ignore these signals, and the commands under test would inherit that.
for number, handler in [
    (signal.SIGHUP, signal.SIG_DFL),
    (signal.SIGINT, signal.default_int_handler),
]:
    if signal.getsignal(number) == signal.SIG_IGN:
        signal.signal(number, handler)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: not item.nodeid.startswith(LONGEST_FILES))


@pytest.fixture(scope="module", autouse=True)
def module_port_reservations():
    with scope_port_reservations():
        yield


@pytest.fixture(autouse=True)
def port_reservations():
    """pytest sets up a module's fixtures before this one, so their ports outlast the test."""
    with scope_port_reservations():
        yield
