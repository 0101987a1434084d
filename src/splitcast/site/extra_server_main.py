"""An extra server process, which the main server starts when the site's load needs it."""

import gc
import os

import uvloop
from setproctitle import setproctitle

from splitcast.server.extra_server import ExtraServer
from splitcast.server.server_interfaces import ExtraServerArguments
from splitcast.system.logs import configure_logging
from splitcast.system.priority import prioritize_serving_thread
from splitcast.system.tuning import SERVER_FULL_COLLECTION_THRESHOLD, set_full_collection_threshold
from splitcast.worker.endpoints.routes import WORKER_ENDPOINTS


def run_extra_server_process(arguments: ExtraServerArguments, has_own_session: bool) -> None:
    """Linux weighs sessions. In the main server's, this process would take a part of its weight."""

    async def serve_api() -> None:
        await ExtraServer(arguments, WORKER_ENDPOINTS).run_server()

    setproctitle(f"splitcast server {arguments.server_index} {arguments.directory}")
    configure_logging()
    if has_own_session:
        os.setsid()
    prioritize_serving_thread()
    set_full_collection_threshold(SERVER_FULL_COLLECTION_THRESHOLD)
    gc.freeze()
    uvloop.new_event_loop().run_until_complete(serve_api())
