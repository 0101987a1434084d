"""An ApiServer with a controllable backend, and a client that exposes the raw socket."""

import asyncio
import copy
import http.client
import json
import math
import pickle
import socket
import ssl
import threading
import weakref
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import cached_property
from types import SimpleNamespace

import msgspec
import numpy as np
import uvloop

from splitcast.history.site_history import SiteHistory
from splitcast.http.rate_limits import BucketAllocator
from splitcast.http.server_table import ServerTable
from splitcast.ingest.service import ReadingService, SubmissionObserver
from splitcast.ipc.forecast_content import Content, ContentEncoder
from splitcast.ipc.shared_publication import ServedForecast
from splitcast.region.certificates import generate_api_identity
from splitcast.region.manifest import Manifest, SiteEntry
from splitcast.schema.forecast import Forecast
from splitcast.schema.region_parameters import RegionParameters
from splitcast.schema.status import NeighborStatus, SiteStatus
from splitcast.server.api_server import ApiServer
from splitcast.server.site_endpoints import ServerUsage, build_site_endpoints
from splitcast.settings.site_configuration import SiteConfiguration, SiteSettings
from splitcast.storage.readings.operations import OperationResult
from splitcast.storage.readings.posts import plan_request
from splitcast.worker.endpoints.routes import WORKER_ENDPOINTS, answer_worker_request

READ_TOKEN = "read-token-0123456789"
WRITE_TOKEN = "write-token-0123456789"
OPERATOR_TOKEN = "operator-token-0123456789"
DETECTOR_IDS = ("a", "b", 'A1 "süd", 100%],[')
READINGS_CSV = b"timestamp,detector_id,flow\n2024-01-08T07:30:00Z,a,12\n"
SOCKET_TIMEOUT_S = 30


def build_forecast(**changes):
    forecast = Forecast(
        site_id="s1",
        step=100,
        mode="partial",
        neighbor_steps={"s2": 99},
        missing_neighbors=("s3",),
        origin=1704699060,
        latest_reading=1704699000,
        target="flow",
        interval_s=60,
        detector_ids=DETECTOR_IDS,
        values=np.array([[21.4, 23, 19.8], [7.123, 7.9, 0], [1, 2, 3]], np.float32),
        detector_flags={"stuck": ["b"]},
    )
    return replace(forecast, **changes)


def build_large_forecast():
    """Return a forecast whose response exceeds the kernel's socket buffers."""
    detector_ids = tuple(f"{index:01000}" for index in range(1000))
    values = np.ones((1000, 3), np.float32)
    return build_forecast(detector_ids=detector_ids, values=values, detector_flags={})


class ForecastPublisher:
    """Turns forecasts into what a server reads from shared memory."""

    def __init__(self):
        self._encoder, self._content = ContentEncoder(), None

    def publish_forecast(self, forecast, input_expiry_time=math.inf):
        parts = self._encoder.encode_content(forecast)
        if self._content is None or parts is not self._content.parts:
            self._content = Content(parts)
        tags = forecast.step, forecast.neighbor_steps
        return ServedForecast(self._content, *tags, input_expiry_time=input_expiry_time)


def build_status():
    neighbors = {
        "s2": NeighborStatus(
            state="fresh", step=99, staleness=1, wall_clock_skew_s=0.1, gradients_applied=80
        ),
        "s3": NeighborStatus(
            state="silent", step=None, staleness=None, wall_clock_skew_s=None, gradients_applied=0
        ),
    }
    return SiteStatus(
        site_id="s1",
        serving=True,
        problems=["waiting for a serving neighbor"],
        mode="partial",
        step=100,
        clock_step=100,
        update_count=90,
        gradients_applied=80,
        incarnation="1",
        model_id="2",
        loss=None,
        origin=1704699060,
        latest_reading=None,
        drop_counts={"expired": 2},
        neighbors=neighbors,
        peer_budget_bytes_per_s=50_000,
        errors={"served": [1.5, None, None]},
    )


def encode_request(target="/v1/forecast", method="GET", token=READ_TOKEN, body=b"", headers=()):
    lines = [f"{method} {target} HTTP/1.1", "Host: localhost", *headers]
    if token is not None:
        lines.append(f"Authorization: Bearer {token}")
    if body:
        lines.append(f"Content-Length: {len(body)}")
    return "\r\n".join([*lines, "", ""]).encode() + body


def encode_post(
    body=READINGS_CSV, query="", content_type="text/csv", token=WRITE_TOKEN, headers=()
):
    headers = [f"Content-Type: {content_type}", *headers]
    return encode_request(f"/v1/readings{query}", "POST", token, body, headers)


class FakeBackend(SubmissionObserver):
    def __init__(self, directory, https):
        self.required_options = []
        # While it is bound, the kernel assigns the port to no other socket.
        reservation = socket.socket()
        weakref.finalize(self, reservation.close)
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        settings = SiteSettings(
            site_id="s1",
            peer_port=0,
            api_port=port,
            https="always" if https else "never",
            read_tokens=(READ_TOKEN,),
            write_tokens=(WRITE_TOKEN,),
            operator_tokens=(OPERATOR_TOKEN,),
        )
        manifest = Manifest(
            parameters=RegionParameters(
                region_id="test", seed=0, created_at=0, replay=True, speed_unit="km/h"
            ),
            sites={"s1": SiteEntry(detectors=DETECTOR_IDS, neighbors=())},
            links=(),
        )
        self.configuration = SiteConfiguration(directory, settings, manifest, {})
        self.forecast = build_forecast()
        self.status = build_status()
        self.history = SiteHistory(manifest.parameters, DETECTOR_IDS)
        self._publisher, self.input_expiry_time = ForecastPublisher(), math.inf
        self.forecast_call_count = 0
        self.forecast_future = None
        self.is_outdated = False
        self.is_access_current = True
        self.store_call_count = 0
        self.stored_blocks = []
        self.storage_error = None
        self.disk_ready = threading.Event()
        self.disk_ready.set()
        if https:
            self.write_certificate()

    def write_certificate(self):
        identity = generate_api_identity([])
        certificate_path, key_path = self.configuration.api_tls_files
        certificate_path.write_text(identity.certificate_pem)
        key_path.write_text(identity.key_pem)

    def update_settings(self, **changes):
        settings = msgspec.structs.replace(self.configuration.settings, **changes)
        self.configuration = replace(self.configuration, settings=settings)

    def get_forecast(self):
        forecast = self.forecast
        self.forecast_call_count += 1
        return forecast and self._publisher.publish_forecast(forecast, self.input_expiry_time)

    def has_current_access(self):
        return self.is_access_current

    def wait_for_access(self):
        return None

    def wait_for_forecast(self):
        return self.forecast_future

    def get_status(self):
        return self.status

    def list_problem_messages(self):
        return self.status.problems

    def get_history(self):
        return self.history

    def read_blocks(self, start, end):
        return iter(())

    def wait_for_block(self, block, times):
        return block.is_loaded

    def get_detector_flags(self):
        return {}

    def get_origin(self):
        return self.status.origin

    def has_replicas(self):
        return False

    def is_catching_up(self):
        return False

    def is_forecast_outdated(self):
        return self.is_outdated

    def get_worker_pid(self):
        return None

    @property
    def post_configuration(self):
        return self.configuration

    def forward_request(self, request):
        request = pickle.loads(pickle.dumps(request))
        return asyncio.get_running_loop().run_in_executor(
            None, answer_worker_request, self, request
        )

    def update_file(self, name, transform):
        path = self.configuration.directory / name
        path.write_bytes(transform(path.read_bytes() if path.exists() else b""))

    split_times = ()

    @cached_property
    def reading_service(self):
        """Tests may replace `store_post` at any time."""
        store = SimpleNamespace(interval_s=60)
        service = ReadingService(store, None, lambda _: OperationResult(), self)
        service._select_split_times = lambda _: self.split_times
        service._post_writer, service._match_first_attempt = self, lambda *_: None
        return service

    def observe_submission(self, submission):
        self.required_options += submission.required_options

    def report_required_options(self, options):
        self.required_options += options

    def store_post(self, contents, request_id, arrival_time, deadline=None):
        self.store_call_count += 1
        self.disk_ready.wait()
        if self.storage_error is not None:
            raise self.storage_error
        self.stored_blocks += [operation.block for operation in plan_request(contents)]
        return OperationResult()


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def parse_json(self):
        assert self.headers["Content-Type"] == "application/json"
        return json.loads(self.body)


class RawClient:
    def __init__(self, port, certificate_path):
        self.socket = socket.create_connection(("127.0.0.1", port), SOCKET_TIMEOUT_S)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 * 1024)
        if certificate_path is not None:
            context = ssl.create_default_context(cafile=certificate_path)
            self.socket = context.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.stream = self.socket.makefile("rb")

    def send_request(self, request):
        self.socket.sendall(request)
        return self.read_response(has_body=not request.startswith(b"HEAD"))

    def read_response(self, has_body=True):
        version, status, _ = self.stream.readline().split(None, 2)
        assert version == b"HTTP/1.1"
        headers = http.client.parse_headers(self.stream)
        body = self.stream.read(int(headers.get("Content-Length", 0))) if has_body else b""
        return Response(int(status), headers, body)

    def read_until_closed(self):
        try:
            return self.stream.read()
        except ConnectionResetError:
            return b""

    def close(self):
        self.stream.close()
        self.socket.close()


def create_server(backend, table, limits=None):
    buckets = BucketAllocator(table)

    def assign_rows():
        return buckets.assign_rows(backend.configuration.settings.named_tokens.values())

    async def collect_usage():
        return ServerUsage(copy.deepcopy(server.counters), 0.0)

    endpoints = [*WORKER_ENDPOINTS, *build_site_endpoints(backend, collect_usage)]
    server = ApiServer(backend, endpoints, table, assign_rows, limits)
    server.load_certificate()
    return server


class RunningApi:
    """Runs an ApiServer on uvloop in a background thread."""

    def __init__(self, directory, https, limits, table=None, listening_socket=None):
        self.backend = FakeBackend(directory, https)
        self.table = table or ServerTable()
        self.server = create_server(self.backend, self.table, limits)
        self.certificate_path = self.backend.configuration.api_tls_files[0] if https else None
        self.clients = []
        self.loop_errors = []
        self.loop = uvloop.new_event_loop()
        self.loop.set_exception_handler(lambda _, context: self.loop_errors.append(context))
        self.listener = self.loop.run_until_complete(self.start_server(listening_socket))
        self._thread = threading.Thread(target=self.loop.run_forever, daemon=True)
        self._thread.start()

    async def start_server(self, listening_socket=None):
        return self.server.start(listening_socket)

    def connect(self, use_tls=True):
        port = self.backend.configuration.settings.api_port
        self.clients.append(RawClient(port, self.certificate_path if use_tls else None))
        return self.clients[-1]

    def send_request(self, request):
        return self.connect().send_request(request)

    def run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result(SOCKET_TIMEOUT_S)

    @contextmanager
    def pause_loop(self):
        barrier = threading.Barrier(2, timeout=SOCKET_TIMEOUT_S)
        self.loop.call_soon_threadsafe(lambda: (barrier.wait(), barrier.wait()))
        barrier.wait()
        try:
            yield
        finally:
            barrier.wait()

    def reload_server(self):
        async def reload_server():
            self.server.reload()

        self.run_coroutine(reload_server())

    def close(self):
        self.run_coroutine(self.server.stop())
        self.loop.call_soon_threadsafe(self.loop.stop)
        self._thread.join()
        self.loop.close()
        self.backend.disk_ready.set()
        for client in self.clients:
            client.close()
        assert self.loop_errors == []
