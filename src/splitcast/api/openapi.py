"""The OpenAPI 3.1 document. The status schema is derived from its msgspec type."""

from importlib.metadata import version
from typing import Any, get_args

import msgspec

from splitcast.engine.forecast import Mode
from splitcast.engine.status import SiteStatus
from splitcast.ingest.options import ParseOptions
from splitcast.region.manifest import HORIZONS_MIN, Quantity

JsonObject = dict[str, Any]

_STRING = {"type": "string"}
_INTEGER = {"type": "integer"}
_NUMBER = {"type": "number"}
_INVALID_REQUEST = "The query or body is invalid"
_NOT_SERVING = "The site is recovering and serves no forecasts"


def build_openapi_document() -> JsonObject:
    _, status_schemas = msgspec.json.schema_components(
        [SiteStatus], ref_template="#/components/schemas/{name}"
    )
    bearer_scheme = {"type": "http", "scheme": "bearer"}
    return {
        "openapi": "3.1.0",
        "info": {"title": "splitcast site API", "version": version("splitcast")},
        "paths": _describe_paths(),
        "components": {
            "securitySchemes": {"read_token": bearer_scheme, "write_token": bearer_scheme},
            "schemas": _describe_schemas() | status_schemas,
        },
    }


def _describe_paths() -> JsonObject:
    forecast = _describe_operation(
        "get_forecast",
        "The current forecast, tagged with the steps that produced it",
        _describe_json("Forecast"),
        "read_token",
        {400: _INVALID_REQUEST, 503: _NOT_SERVING},
    )
    forecast["parameters"] = [
        _describe_parameter("detectors", _describe_array(_STRING)),
        _describe_parameter("horizons", _describe_array({"enum": HORIZONS_MIN})),
    ]
    readings = _describe_operation(
        "post_readings",
        "The accepted readings are durable, unless dry_run is set",
        _describe_json("IngestReply"),
        "write_token",
        {
            400: _INVALID_REQUEST,
            413: "The body is too large",
            415: "The body is compressed",
            503: "The disk is stalled or the queue is full; repeat the request",
            507: "The disk is full or failing; repeat the request",
        },
    )
    options = msgspec.json.schema(ParseOptions)["$defs"]["ParseOptions"]["properties"]
    readings["parameters"] = [_describe_parameter(name, schema) for name, schema in options.items()]
    bodies = {name: {"schema": _STRING} for name in ("text/csv", "application/xml")}
    bodies["multipart/form-data"] = {"schema": {"type": "object"}}
    readings["requestBody"] = {"required": True, "content": _describe_json("Readings") | bodies}
    series = _describe_operation(
        "get_series",
        "Recent forecasts and actual values of one detector",
        _describe_json("Series"),
        "read_token",
        {400: _INVALID_REQUEST},
    )
    series["parameters"] = [_describe_parameter("detector", _STRING) | {"required": True}]
    status = _describe_operation(
        "get_status", "Training and neighbor state", _describe_json("SiteStatus"), "read_token", {}
    )
    metrics = _describe_operation(
        "get_metrics", "Prometheus metrics", {"text/plain": {"schema": _STRING}}, "read_token", {}
    )
    probe = _describe_json("Probe")
    health = _describe_operation("get_health", "The process is responsive", probe, None, {})
    readiness = _describe_operation(
        "get_readiness", "The site serves forecasts", probe, None, {503: _NOT_SERVING}
    )
    return {
        "/v1/forecast": {"get": forecast},
        "/v1/readings": {"post": readings},
        "/v1/series": {"get": series},
        "/v1/status": {"get": status},
        "/metrics": {"get": metrics},
        "/healthz": {"get": health},
        "/readyz": {"get": readiness},
    }


def _describe_schemas() -> JsonObject:
    points = _describe_array(_describe_array(_NUMBER) | {"description": "[Unix seconds, value]"})
    reading = _describe_object(timestamp={"type": ["string", "number"]}, detector_id=_STRING)
    reading["properties"] |= {name: {"type": ["number", "null"]} for name in get_args(Quantity)}
    ingest_reply = _describe_object(
        accepted=_INTEGER,
        rejected=_describe_array(_describe_object(row=_INTEGER, cause=_STRING, message=_STRING)),
        rejected_count=_INTEGER,
        rejected_by_cause=_describe_map(_INTEGER),
        unknown_detectors=_describe_array(_STRING),
        duplicates=_INTEGER,
        ignored_values=_describe_map(_INTEGER),
        dry_run={"type": "boolean"},
    )
    ingest_reply["properties"]["coverage"] = {"type": ["object", "null"]}
    return {
        "Error": _describe_object(error=_STRING),
        "Probe": _describe_object(status=_STRING),
        "Forecast": _describe_object(
            site_id=_STRING,
            step=_INTEGER,
            mode={"enum": get_args(Mode)},
            neighbor_steps=_describe_map(_INTEGER),
            missing_neighbors=_describe_array(_STRING),
            origin={"type": "string", "format": "date-time"},
            latest_reading={"type": ["string", "null"], "format": "date-time"},
            unit=_STRING,
            interval_s=_INTEGER,
            horizons_min=_describe_array({"enum": HORIZONS_MIN}),
            detector_flags=_describe_map(_describe_array(_STRING)),
            forecasts=_describe_map(_describe_array({"type": "number", "minimum": 0})),
        ),
        "Series": _describe_object(
            detector_id=_STRING, actual=points, forecasts=_describe_map(points)
        ),
        "Readings": _describe_object(readings=_describe_array(reading)),
        "IngestReply": ingest_reply,
    }


def _describe_operation(
    name: str, description: str, content: JsonObject, token: str | None, errors: dict[int, str]
) -> JsonObject:
    if token is not None:
        errors = {401: "The token is missing or unknown", 403: f"A {token} is required"} | errors
    responses = {"200": {"description": description, "content": content}}
    for status, cause in sorted(errors.items()):
        responses[str(status)] = {"description": cause, "content": _describe_json("Error")}
    return {"operationId": name, "security": [{token: []}] if token else [], "responses": responses}


def _describe_parameter(name: str, schema: JsonObject) -> JsonObject:
    return {"name": name, "in": "query", "explode": False, "schema": schema}


def _describe_json(schema_name: str) -> JsonObject:
    return {"application/json": {"schema": {"$ref": f"#/components/schemas/{schema_name}"}}}


def _describe_object(**properties: JsonObject) -> JsonObject:
    return {"type": "object", "required": list(properties), "properties": properties}


def _describe_array(item_schema: JsonObject) -> JsonObject:
    return {"type": "array", "items": item_schema}


def _describe_map(value_schema: JsonObject) -> JsonObject:
    return {"type": "object", "additionalProperties": value_schema}
