"""The loopback HTTP server of the demo's region map.

It has its own random token, so that neither another local user nor a web page can read the sites'
operator tokens or signal their processes. It never sends a write token. The hub's feed has only
invented readings, and needs no token.
"""

import re
import secrets
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer

import msgspec

from splitcast.demo.highlights import list_highlights
from splitcast.demo.region import DemoRegion
from splitcast.errors import InputError
from splitcast.http.authentication import TokenVerifier
from splitcast.http.responses import HttpError, encode_error_response, encode_response
from splitcast.region.display_unit import get_display_unit
from splitcast.server.static_files import build_not_found_error, read_static_response

FEED_PATTERN = re.compile(r"/feed(?:\?since=([0-9]{1,12}))?")
ACTION_SIGNALS = {"pause": signal.SIGSTOP, "resume": signal.SIGCONT, "kill": signal.SIGKILL}


class MapServer(ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True

    def __init__(self, port: int) -> None:
        try:
            super().__init__(("127.0.0.1", port), MapRequestHandler)
        except OSError as error:
            raise InputError(f"cannot listen on port {port}: {error.strerror}") from error
        self.url = f"http://127.0.0.1:{self.server_address[1]}/"
        self.feed_url = f"{self.url}feed"
        self._token = secrets.token_urlsafe(16)
        self._verifier = TokenVerifier((self._token,), ())

    @contextmanager
    def serve_region(self, region: DemoRegion) -> Iterator[str]:
        """Serve the map until the block ends, and yield its URL."""
        self._region = region
        threading.Thread(target=self.serve_forever, daemon=True).start()
        try:
            yield f"{self.url}#token={self._token}"
        finally:
            self.shutdown()

    def answer_request(self, method: str, target: str, authorization: str) -> bytes:
        if match := FEED_PATTERN.fullmatch(target):
            return encode_response(self._region.feed.encode_readings(int(match[1] or 0)))
        path = target.partition("?")[0]
        if not path.startswith(("/roads", "/sites")):
            return read_static_response(b"/dashboard/map.html" if path == "/" else path.encode())
        self._verifier.verify_header(authorization.encode(), "read")
        sites = self._region.sites
        match method, path.split("/")[1:]:
            case "GET", ["roads"]:
                return encode_response(msgspec.json.encode(_describe_roads(self._region)))
            case "GET", ["sites"]:
                summaries = {site_id: site.summary for site_id, site in sites.items()}
                state: dict[str, object] = {
                    "sites": summaries,
                    "events": self._region.report_events(),
                    "highlights": list_highlights(self._region),
                }
                state["gain"] = self._region.get_gain_report()
                return encode_response(msgspec.json.encode(state))
            case "POST", ["sites", key, action] if key in sites and action in ACTION_SIGNALS:
                sites[key].process.send_signal(ACTION_SIGNALS[action])
                return encode_response(b"{}")
        raise build_not_found_error(path.encode())


class MapRequestHandler(BaseHTTPRequestHandler):
    server: MapServer
    protocol_version = "HTTP/1.1"

    def handle(self) -> None:
        with suppress(ConnectionError):  # the browser closed the page
            super().handle()

    def do_GET(self) -> None:
        authorization = self.headers.get("Authorization", "")
        try:
            response = self.server.answer_request(self.command, self.path, authorization)
        except HttpError as error:
            response = encode_error_response(error)
        self.wfile.write(response)

    do_POST = do_GET


def _describe_roads(region: DemoRegion) -> dict[str, object]:
    manifest = region.manifest
    return {
        "display_unit": get_display_unit(manifest.parameters),
        "time_zone": manifest.parameters.time_zone,
        "coordinates": manifest.coordinates,
        "names": {detector_id: details.name for detector_id, details in region.details.items()},
        "links": [(link.from_detector, link.to_detector) for link in manifest.links],
        "route": [segment.detector_id for segment in region.scenario.route],
        "sites": {
            site_id: {
                "detectors": manifest.sites[site_id].detectors,
                "neighbors": site.entry.neighbors,
                "dashboard_url": f"{site.entry.url}/#token={site.entry.operator_token}",
            }
            for site_id, site in region.sites.items()
        },
    }
