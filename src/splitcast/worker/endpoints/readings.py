"""POST /v1/readings."""

from contextlib import suppress
from functools import partial
from http import HTTPStatus
from time import time

import orjson
import xxhash

from splitcast.errors import InputError, SplitcastError
from splitcast.http.endpoint import BULK_RESULT, Endpoint
from splitcast.http.responses import HttpError, encode_response
from splitcast.ingest.request import ReadingsQuery, parse_readings_request
from splitcast.ingest.samples.report import ParsedReadings
from splitcast.ingest.samples.source import find_options
from splitcast.ingest.service import create_submission
from splitcast.ingest.stored_lanes import StoredLanes
from splitcast.schema.readings_post import IngestReply, Readings
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.readings.posts import RequestKey
from splitcast.worker.endpoints.call import Call


def post_readings(call: Call) -> bytes:
    key = _compute_request_key(call)
    service, configuration = call.backend.reading_service, call.backend.post_configuration
    lanes = StoredLanes(configuration)
    readings = _parse_request(call, configuration, lanes)
    submission = create_submission(readings)
    if service.is_bulk_post(submission) and not call.request.is_bulk:
        return BULK_RESULT
    if readings.dry_run:
        result = service.preview_post(readings, key)
    else:
        queue_time = call.request.queue_time if call.request.is_bulk else None
        result = service.store_post(submission, key, call.request.arrival_time, queue_time)
        with suppress(SplitcastError, OSError):  # the post is durable, and the next one saves them
            service.save_lane_history(lanes)
    if result.is_conflict:
        raise HttpError(
            HTTPStatus.CONFLICT,
            "nothing was stored, because other rows were accepted under this Idempotency-Key; "
            "to store these, send them with a new key",
        )
    # Any other token could find out a stored value by guessing it.
    is_operator = call.request.grant is not None and "operator" in call.request.grant.permissions
    reply = {
        **readings.get_reply(),
        "overwritten": result.overwritten if is_operator else result.existing,
        "change_id": result.change_id if is_operator else None,
        "pending_intervals": result.pending_intervals if is_operator else result.incomplete,
        "superseded": result.is_superseded,
    }
    return encode_response(orjson.dumps(reply))


def _parse_request(
    call: Call, configuration: SiteConfiguration, lanes: StoredLanes
) -> ParsedReadings:
    content_type = call.request.headers.get(b"content-type", b"").decode("latin-1")
    parameters = call.get_parameters()
    load_lane_history = partial(call.backend.reading_service.load_lane_history, lanes)
    try:
        return parse_readings_request(
            call.open_body(), content_type, parameters, configuration, time(), load_lane_history
        )
    except InputError as error:
        is_dry_run = parameters.get("dry_run", "").lower() in ("true", "1")
        if (options := find_options(str(error))) and not is_dry_run:
            call.backend.reading_service.observer.report_required_options(options)
        raise


def _compute_request_key(call: Call) -> RequestKey | None:
    """Releases before 0.7.0 recorded a key together with the query and the body."""
    if not (key := call.request.headers.get(b"idempotency-key")):
        return None
    digest = xxhash.xxh3_128(b"%b %b " % (key, call.request.query))
    for block in iter(partial(call.open_body().read, 1 << 16), b""):
        digest.update(block)
    return RequestKey(xxhash.xxh3_128_hexdigest(key), digest.hexdigest())


ENDPOINTS = [
    Endpoint(
        path="/v1/readings",
        method="POST",
        permission="write",
        handler=post_readings,
        thread="ingest",
        summary="Store readings. The accepted ones are durable, unless dry_run is set",
        query=ReadingsQuery,
        headers={"Idempotency-Key": "A random id of this post. A repetition stores nothing again"},
        body=Readings,
        other_body_types=("text/csv", "application/xml", "multipart/form-data"),
        response=IngestReply,
        other_statuses={
            400: "The query or body is invalid",
            409: "Other rows were accepted under the same Idempotency-Key",
            413: "The body is too large",
            415: "The Content-Encoding is not gzip",
            503: "The disk is stalled or the queue is full; repeat the request",
            507: "The disk is full or failing; repeat the request",
        },
    )
]
