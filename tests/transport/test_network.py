from contextlib import ExitStack, closing
from dataclasses import replace

import msgspec
import pytest

from splitcast.errors import InputError
from splitcast.region.certificates import generate_peer_identity
from splitcast.region.site_configuration import load_site_configuration
from splitcast.site.runtime import SiteRuntime
from splitcast.storage.checkpoints import CheckpointStore
from splitcast.storage.readings import ReadingStore
from splitcast.transport.network import open_listener
from splitcast.transport.system_clock import read_monotonic
from tests.support.cluster import wait_until
from tests.support.readings import create_sites


def open_network(stack, configuration):
    directory = configuration.state_directory
    checkpoints = stack.enter_context(closing(CheckpointStore(directory)))
    readings = stack.enter_context(closing(ReadingStore(directory, 60)))
    listener = stack.enter_context(open_listener(configuration.settings))
    runtime = SiteRuntime(configuration, checkpoints, readings, listener)
    return stack.enter_context(closing(runtime.network))


def test_certificate_is_revoked_even_if_the_own_identity_cannot_be_reloaded(tmp_path):
    sites = create_sites(tmp_path)
    north, south = (load_site_configuration(sites / name) for name in ("north", "south"))
    with ExitStack() as stack:
        networks = [open_network(stack, configuration) for configuration in (north, south)]

        def poll_handshake_result():
            for network in networks:
                network.poll_connections(read_monotonic())
            state = networks[0].edges["south"].state
            return state != "unreachable" and state

        assert wait_until(poll_handshake_result) == "connected"
        certificates = (generate_peer_identity().certificate_pem,)
        peers = {"south": msgspec.structs.replace(north.peers["south"], certificates=certificates)}
        north.identity_path.unlink()
        with pytest.raises(InputError):
            networks[0].reconfigure(replace(north, peers=peers))
        assert wait_until(poll_handshake_result) == "certificate_rejected"
