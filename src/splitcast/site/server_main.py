"""The life cycle of a site: the server process, which forks and supervises the worker."""

import asyncio
import gc
import logging
import signal
from collections.abc import Callable
from functools import partial
from importlib import import_module
from pathlib import Path

import uvloop

from splitcast.compiler.loops import list_supported_targets
from splitcast.compiler.machine_code import load_entry_point
from splitcast.compiler.program_cache import compute_program_key
from splitcast.engine.model_settings import parse_model_settings
from splitcast.errors import SplitcastError
from splitcast.release import pin_release
from splitcast.server.configuration_loader import load_documents
from splitcast.server.configuration_watcher import ConfigurationWatcher
from splitcast.server.server_interfaces import ExtraServerArguments
from splitcast.server.server_pool import ServerPool
from splitcast.server.site_server import SiteServer
from splitcast.server.worker_supervisor import WorkerSupervisor
from splitcast.settings.replica_settings import read_replica_settings
from splitcast.settings.served_url import record_served_url
from splitcast.settings.site_configuration import get_configuration_version, load_site_configuration
from splitcast.site.extra_server_main import run_extra_server_process
from splitcast.site.membership import MembershipService
from splitcast.site.replica_start import ReplicaStarter
from splitcast.site.worker_main import run_worker_process
from splitcast.storage.common.lock import lock_site_directory
from splitcast.system.caches import FileCache
from splitcast.system.clocks import read_monotonic
from splitcast.system.logs import configure_logging
from splitcast.system.priority import prioritize_serving_thread, select_worker_priority
from splitcast.system.tuning import (
    SERVER_FULL_COLLECTION_THRESHOLD,
    configure_process,
    set_full_collection_threshold,
)
from splitcast.worker.endpoints.routes import WORKER_ENDPOINTS

LOCK_TIMEOUT_S = 2.0  # the worker of a killed server needs a CPU to end
CONFIGURATION_POLL_PERIOD_S = 10.0  # for changes that the kernel does not report
RETRY_PERIOD_S = 1.0  # after a failed reload

logger = logging.getLogger(__name__)


def preload_release() -> None:
    """Load what forked processes should share, and pin the rest against a later installation."""
    for name in ("numpy.ma", "_strptime", "encodings.utf_8_sig"):
        import_module(name)  # each site would import it at its first use
    parse_model_settings({})  # loads the default weights
    load_entry_point(list_supported_targets()[0])
    pin_release()
    compute_program_key()
    gc.freeze()  # a collection in a forked process would copy the shared pages


def run_site_process(
    directory: Path, colocated_count: int | None = None, server_count: int | None = None
) -> None:
    """Run the site in `directory` until SIGINT or SIGTERM. `ServerPool` explains the count."""
    configure_process()
    preload_release()
    with lock_site_directory(directory, LOCK_TIMEOUT_S) as lock_descriptor:
        start_time = read_monotonic()
        if read_replica_settings(directory):
            from splitcast.replica.repair import prepare_start

            prepare_start(directory)
        version, cache = get_configuration_version(directory), FileCache()
        configuration = load_site_configuration(directory, cache=cache)
        configuration = load_documents(configuration, [], cache)
        gc.freeze()  # a full collection would pause serving, and copy the shared pages
        detector_count = len(configuration.manifest.sites[configuration.site_id].detectors)
        priority = select_worker_priority(colocated_count, detector_count)
        supervisor = WorkerSupervisor(directory, priority, lock_descriptor, run_worker_process)
        configure_logging()
        create_site = partial(SiteServer, configuration, version, supervisor, cache)
        run_server = partial(run_extra_server_process, has_own_session=colocated_count is None)
        uvloop.run(
            _serve_site(
                create_site, supervisor, run_server, start_time, lock_descriptor, server_count
            )
        )


async def _serve_site(
    create_site: Callable[[], SiteServer],
    supervisor: WorkerSupervisor,
    run_server: Callable[[ExtraServerArguments], None],
    start_time: float,
    lock_descriptor: int,
    server_count: int | None,
) -> None:
    site = create_site()
    site.channel.add_target(ReplicaStarter(site, supervisor, start_time))
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        site.channel.loop.add_signal_handler(signal_number, site.stop_requested.set)
    pool = ServerPool(site, WORKER_ENDPOINTS, run_server, lock_descriptor, server_count)
    api, membership = pool.api, MembershipService(site)
    site.list_api_problems = lambda: [*api.list_problems(), *membership.list_problems()]
    prioritize_serving_thread()
    set_full_collection_threshold(SERVER_FULL_COLLECTION_THRESHOLD)
    supervisor.check_progress(site.channel)
    tasks = [
        asyncio.create_task(coroutine)
        for coroutine in (
            site.stop_requested.wait(),
            _keep_worker_running(site, supervisor),
            _run_api(site, pool, membership),
        )
    ]
    finished_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    await pool.stop_servers()
    await site.source.flush_stores()
    for task in tasks:
        task.cancel()
    await supervisor.stop_worker()
    for task in finished_tasks:
        task.result()
    if site.thread_error:
        raise site.thread_error
    logger.info("site stopped")


async def _keep_worker_running(site: SiteServer, supervisor: WorkerSupervisor) -> None:
    """If the first worker cannot start, the site fails with its error."""
    exit_status = await supervisor.wait_for_exit(site.channel)
    if not site.worker_started.is_set() and (site.worker_error or exit_status > 0):
        raise site.worker_error or SplitcastError("the worker failed; see the log above")
    await supervisor.run_successors(site.channel, exit_status)


async def _run_api(site: SiteServer, pool: ServerPool, membership: MembershipService) -> None:
    """Listen once the worker has loaded the stores, and then follow the configuration."""
    watcher = ConfigurationWatcher(pool.api.hold_requests)
    with watcher.watch_files(site.configuration.directory):
        await site.worker_started.wait()
        await site.reload_configuration()
        await site.wait_for_deferred_reads()
        pool.start_servers()
        await asyncio.to_thread(record_served_url, site.configuration)
        logger.info("site started", extra={"site_id": site.configuration.site_id})
        while True:
            membership.notice_configuration()
            timeout_s = CONFIGURATION_POLL_PERIOD_S if site.loader.is_complete else RETRY_PERIOD_S
            release_requests = await watcher.wait_for_change(timeout_s)
            await site.reload_configuration()
            release_requests()
