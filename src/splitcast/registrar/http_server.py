"""The registrar's HTTP server: GET for the published files, and POST /cards."""

import re
import socket
import threading
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from splitcast.errors import InputError, SplitcastError
from splitcast.region.card_requests import CARDS_PATH
from splitcast.region.downloads import RELAY_MEMBERS_FILE, SITES_DIRECTORY
from splitcast.registrar.admission import ForbiddenError
from splitcast.registrar.service import Registrar

FILE_PATTERN = re.compile(rf"/({SITES_DIRECTORY}/[0-9a-f]+\.json|{re.escape(RELAY_MEMBERS_FILE)})")
MAX_CARD_BYTES = 16 << 20
MAX_CONNECTION_COUNT = 512
MAX_CONCURRENT_UPLOAD_BYTES = 128 << 20
SOCKET_TIMEOUT_S = 10.0


class RegistrarServer(ThreadingHTTPServer):
    """A connection beyond MAX_CONNECTION_COUNT displaces the oldest, so idle ones block nobody."""

    request_queue_size = 1024
    registrar: Registrar  # set it before `serve_forever`

    def __init__(self, host: str, port: int, directory: Path) -> None:
        self.address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        self._connections: dict[socket.socket, int] = {}  # with the length of the body in memory
        self._lock = threading.Lock()
        super().__init__((host, port), partial(_RequestHandler, directory=str(directory)))

    def process_request(self, request: Any, client_address: Any) -> None:
        with self._lock:
            if len(self._connections) >= MAX_CONNECTION_COUNT:
                self._drop_connection(next(iter(self._connections)))
            self._connections[request] = 0
        super().process_request(request, client_address)

    def reserve_upload(self, connection: socket.socket, byte_count: int) -> None:
        """Displace the largest uploads until `byte_count` more bytes fit in memory."""
        with self._lock:
            while sum(self._connections.values()) + byte_count > MAX_CONCURRENT_UPLOAD_BYTES:
                self._drop_connection(max(self._connections, key=self._connections.__getitem__))
            self._connections[connection] = byte_count

    def shutdown_request(self, request: Any) -> None:
        with self._lock:
            self._connections.pop(request, None)
        super().shutdown_request(request)

    def _drop_connection(self, connection: socket.socket) -> None:
        del self._connections[connection]
        with suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


class _RequestHandler(SimpleHTTPRequestHandler):
    server: RegistrarServer
    timeout = SOCKET_TIMEOUT_S
    error_content_type = "text/plain; charset=utf-8"
    error_message_format = "%(message)s"

    def handle(self) -> None:
        with suppress(ConnectionError):
            super().handle()

    def send_head(self) -> Any:
        if FILE_PATTERN.fullmatch(self.path):
            return super().send_head()
        self._send_text(HTTPStatus.NOT_FOUND, "this is the registrar of a splitcast region")
        return None

    def do_POST(self) -> None:
        length = self.headers.get("Content-Length", "")
        if self.path != CARDS_PATH:
            self._send_text(HTTPStatus.NOT_FOUND, f"post a card to {CARDS_PATH}")
        elif not re.fullmatch(r"[0-9]{1,9}", length) or int(length) > MAX_CARD_BYTES:
            message = f"Content-Length must be at most {MAX_CARD_BYTES}"
            self._send_text(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, message)
        else:
            self.server.reserve_upload(self.connection, int(length))
            self._send_text(*self._submit_card(self.rfile.read(int(length))))

    def log_message(self, format: str, *arguments: Any) -> None:
        """Every site polls, so requests are not logged."""

    def _submit_card(self, body: bytes) -> tuple[HTTPStatus, str]:
        try:
            self.server.registrar.submit_card(body)
        except ForbiddenError as error:
            return HTTPStatus.FORBIDDEN, str(error)
        except InputError as error:
            return HTTPStatus.BAD_REQUEST, str(error)
        except (SplitcastError, OSError):
            return HTTPStatus.SERVICE_UNAVAILABLE, "the registrar cannot publish; see its log"
        return HTTPStatus.OK, "the card is published"

    def _send_text(self, status: HTTPStatus, text: str) -> None:
        body = text.encode(errors="replace")
        self.send_response(status)
        self.send_header("Content-Type", self.error_content_type)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("X-Content-Type-Options", "nosniff")
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)
