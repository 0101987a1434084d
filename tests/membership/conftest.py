import pytest

from tests.support.cluster import release_ports


@pytest.fixture(autouse=True)
def released_ports():
    """Each test reserves a block of ports, and a module's would exhaust them."""
    yield
    release_ports()
