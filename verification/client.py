"""A blocking keep-alive HTTP client for one site under test."""

import http.client
import json
import ssl
from datetime import UTC, datetime
from urllib.parse import quote, urlsplit

from verification.clock import get_time
from verification.record import Failure, StatusPoll, StepPoll
from verification.region import Site

# Test regions use self-signed API certificates and tokens that protect only synthetic data.
TLS_CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS_CONTEXT.check_hostname = False
TLS_CONTEXT.verify_mode = ssl.CERT_NONE


class SiteClient:
    def __init__(self, site: Site, timeout_s: float = 5.0) -> None:
        self.site = site
        url = urlsplit(site.url)
        self._connection = (
            http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=TLS_CONTEXT)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=timeout_s)
        )

    def __enter__(self) -> "SiteClient":
        return self

    def __exit__(self, *exception: object) -> None:
        self._connection.close()

    def send_request(
        self, path: str, document: dict | None = None, token: str = "", method: str = ""
    ) -> tuple[int, dict]:
        """GET path, or POST document to it. Return the HTTP status (or a Failure) and the JSON."""
        token = token or (self.site.write_token if document else self.site.read_token)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        body = json.dumps(document).encode() if document else None
        try:
            self._connection.request(method or ("POST" if document else "GET"), path, body, headers)
            response = self._connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            self._connection.close()
            failure = Failure.TIMEOUT if isinstance(error, TimeoutError) else Failure.UNREACHABLE
            return int(failure), {"error": repr(error)}

    def poll_status(self) -> StatusPoll | None:
        sent_at = get_time()
        status, reply = self.send_request("/v1/status")
        # A replica that does not serve reports its own disk, which may lag behind the site.
        if status != 200 or (self.site.replica_number and not reply["serving"]):
            return None
        fields = ("step", "update_count", "gradients_applied", "peer_bytes_sent")
        values = (reply[key] for key in fields)
        return StatusPoll(self.site.site_id, sent_at, get_time(), *values, self.site.replica_number)

    def poll_step(self) -> StepPoll:
        site, sent_at = self.site, get_time()
        status, reply = self.send_request(f"/v1/forecast?detectors={quote(site.detectors[0])}")
        return StepPoll(
            site.site_id, site.replica_number, sent_at, get_time(), status, reply.get("step")
        )

    def post_readings(self, detector_id: str, flows: dict[int, float]) -> tuple[int, dict]:
        """Write flows, keyed by Unix timestamp, for detector_id."""
        readings = [
            {
                "timestamp": datetime.fromtimestamp(timestamp, UTC).isoformat(),
                "detector_id": detector_id,
                "flow": flow,
            }
            for timestamp, flow in flows.items()
        ]
        return self.send_request("/v1/readings", {"readings": readings})
