"""The OpenAPI 3.1 document, derived from the endpoints and their msgspec types."""

import re
from collections.abc import Iterable, Sequence
from typing import Annotated, Any

import msgspec

from splitcast.http.authentication import Permission
from splitcast.http.endpoint import Endpoint
from splitcast.schema.descriptions import describe

JsonObject = dict[str, Any]

_ADMITTED_TOKENS: dict[Permission | None, list[str]] = {
    None: [],
    "monitor": ["read", "operator", "monitoring"],
    "read": ["read", "operator"],
    "write": ["write"],
    "operator": ["operator"],
}
_TOKEN_DESCRIPTIONS = {
    "monitoring": "Gets only the status and the metrics without forecasts",
    "read": "Gets forecasts, status and metrics, and never a reading",
    "write": "Posts readings, and gets nothing",
    "operator": "Gets what a read token gets, and everything that contains readings",
}
_FORM_SCHEMA = {
    "type": "object",
    "properties": {
        name: {"type": "string", "format": "binary", "description": description}
        for name, description in (("data", "The readings"), ("table", "A DATEX II site table"))
    },
    "required": ["data"],
}


class Error(msgspec.Struct):
    error: Annotated[str, describe("The cause")]


def build_openapi_document(endpoints: Sequence[Endpoint]) -> JsonObject:
    from importlib.metadata import version  # costs 20 ms, which a starting site does not need

    types = [Error, *(item for each in endpoints for item in (each.body, each.response) if item)]
    query_types = [endpoint.query for endpoint in endpoints if endpoint.query]
    references, components = msgspec.json.schema_components(
        types + query_types, ref_template="#/components/schemas/{name}"
    )
    _remove_boolean_items(components)
    schemas = dict(zip(types + query_types, references, strict=True))
    paths: dict[str, JsonObject] = {}
    for endpoint in endpoints:
        operation = _describe_operation(endpoint, schemas)
        if endpoint.query:
            query_schema = components[schemas[endpoint.query]["$ref"].rpartition("/")[2]]
            operation["parameters"] = _describe_parameters(query_schema)
        for name, description in endpoint.headers.items():
            header = {"name": name, "in": "header", "description": description}
            operation.setdefault("parameters", []).append(header | {"schema": {"type": "string"}})
        for name in re.findall(r"\{(\w+)\}", endpoint.path):
            parameter = {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
            operation.setdefault("parameters", []).append(parameter)
        paths.setdefault(endpoint.path, {})[endpoint.method.lower()] = operation
    security_schemes = {
        f"{name}_token": {"type": "http", "scheme": "bearer", "description": description}
        for name, description in _TOKEN_DESCRIPTIONS.items()
    }
    return {
        "openapi": "3.1.0",
        "info": {"title": "splitcast site API", "version": version("splitcast")},
        "paths": paths,
        "components": {"securitySchemes": security_schemes, "schemas": components},
    }


def _remove_boolean_items(node: object) -> None:
    """Client generators reject the `items: false` of a tuple, and its maxItems says the same."""
    if isinstance(node, dict):
        if node.get("items") is False:
            del node["items"]
        node = list(node.values())
    for child in node if isinstance(node, list) else ():
        _remove_boolean_items(child)


def _describe_operation(endpoint: Endpoint, schemas: dict[Any, JsonObject]) -> JsonObject:
    statuses = dict(endpoint.other_statuses)
    token_kinds = _ADMITTED_TOKENS[endpoint.permission]
    if token_kinds:
        statuses[401] = "The token is missing, unknown or expired"
        statuses[403] = f"The token lacks the {endpoint.permission} permission"
    if "read" in token_kinds:
        statuses[429] = "A named token exceeds its rate limit"
    content = _describe_content(schemas.get(endpoint.response), endpoint.other_response_types)
    responses: JsonObject = {"200": {"description": endpoint.summary, "content": content}}
    for status, description in sorted(statuses.items()):
        content = _describe_content(schemas[Error] if status >= 400 else None, ())
        responses[str(status)] = {"description": description, "content": content}
    operation = {
        "operationId": endpoint.handler.__name__,
        "summary": endpoint.summary,
        "security": [{f"{name}_token": []} for name in token_kinds],
        "responses": responses,
    }
    if endpoint.body:
        content = _describe_content(schemas[endpoint.body], endpoint.other_body_types)
        operation["requestBody"] = {"required": True, "content": content}
    return operation


def _describe_parameters(query_schema: JsonObject) -> list[JsonObject]:
    return [
        {
            "name": name,
            "in": "query",
            "description": schema.get("description", ""),
            "required": name in query_schema["required"],
            "explode": False,
            "schema": schema,
        }
        for name, schema in query_schema["properties"].items()
    ]


def _describe_content(json_schema: JsonObject | None, other_types: Iterable[str]) -> JsonObject:
    content: JsonObject = {"application/json": {"schema": json_schema}} if json_schema else {}
    return content | {
        name: {"schema": _FORM_SCHEMA if name == "multipart/form-data" else {"type": "string"}}
        for name in other_types
    }
