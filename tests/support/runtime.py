"""A site's engine, stores and peer connections inside the test process."""

from contextlib import closing

from splitcast.settings.site_configuration import load_site_configuration
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import CheckpointStore
from splitcast.transport.network import open_listener
from splitcast.worker.runtime import SiteRuntime
from tests.support.readings import create_sites


def create_configurations(directory):
    sites = create_sites(directory)
    return [load_site_configuration(sites / name) for name in ("north", "south")]


def open_runtime(stack, configuration):
    directory = configuration.state_directory
    checkpoints = stack.enter_context(closing(CheckpointStore(directory)))
    readings = stack.enter_context(closing(ReadingStore(directory, 60)))
    listener = stack.enter_context(open_listener(configuration.settings))
    runtime = SiteRuntime(configuration, checkpoints, readings, listener)
    stack.callback(runtime.network.close)
    return runtime
