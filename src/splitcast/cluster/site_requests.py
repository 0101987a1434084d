"""JSON requests to a site of cluster.json, with its address and tokens."""

from typing import Any

import orjson

from splitcast.admin.api_client import REQUEST_TIMEOUT_S, send_request
from splitcast.cluster.inventory import ClusterSite


def request_json(
    site: ClusterSite,
    path: str,
    body: object = None,
    timeout_s: float = REQUEST_TIMEOUT_S,
    idempotency_key: str = "",
) -> Any:
    """Call `send_request` with the address and credentials of `site`, and decode the reply."""
    token = site.read_token if body is None else site.write_token
    context = site.create_tls_context()
    return orjson.loads(
        send_request(site.url, path, token, context, timeout_s, body, idempotency_key)
    )
