import json

import jsonschema
import pytest

from splitcast.errors import StorageError
from splitcast.storage.readings.operations import OperationResult
from tests.support.api import OPERATOR_TOKEN, READ_TOKEN, WRITE_TOKEN, encode_post, encode_request

CHECKED_PATHS = {"/v1/forecast", "/v1/readings", "/v1/status", "/metrics", "/healthz", "/readyz"}


@pytest.fixture
def document(api):
    return api.send_request(encode_request("/openapi.json", token=None)).parse_json()


def test_every_operation_enforces_its_documented_tokens(api, document):
    tokens = {"read": READ_TOKEN, "write": WRITE_TOKEN, "operator": OPERATOR_TOKEN, "no": None}
    for path, operations in document["paths"].items():
        for method, operation in operations.items():
            for kind, token in tokens.items():
                security = operation["security"]
                is_allowed = not security or {f"{kind}_token": []} in security
                response = api.send_request(encode_request(f"{path}?x=1", method.upper(), token))
                assert (response.status not in (401, 403)) == is_allowed, (path, kind)


def test_every_documented_response_occurs_and_matches_its_schema(api, document, monkeypatch):
    observed = set()

    def check_response(request):
        method, target, _ = request.decode().split(None, 2)
        path = target.partition("?")[0]
        response = api.send_request(request)
        observed.add((path, str(response.status)))
        documented = document["paths"][path][method.lower()]["responses"][str(response.status)]
        schema = documented["content"][response.headers.get_content_type()].get("schema", {})
        if "$ref" in schema:
            schema = schema | {"components": document["components"], "unevaluatedProperties": False}
            jsonschema.Draft202012Validator(schema).validate(response.parse_json())

    for token in (OPERATOR_TOKEN, WRITE_TOKEN, None):
        check_response(encode_post(token=token))
        for path in CHECKED_PATHS - {"/v1/readings"}:
            check_response(encode_request(path, token=token))
    for target in (
        "forecast?detectors=b&horizons=60",
        "forecast?horizons=1",
        "forecast?include=typical,interval,speed",
        "forecast?format=csv",
    ):
        check_response(encode_request(f"/v1/{target}", token=OPERATOR_TOKEN))
    check_response(encode_post(b"timestamp,detector_id,flow\n1704699000,a,1\n1704699000,x,1\n"))
    check_response(encode_request(headers=['If-Match: "x"']))
    check_response(encode_post(query="?dry_run=true"))
    check_response(encode_post(b""))
    check_response(encode_post(b"", headers=["Content-Length: 99999999"]))
    check_response(encode_post(headers=["Content-Encoding: br"]))
    with monkeypatch.context() as context:
        context.setattr(api.backend, "store_post", lambda *_: OperationResult(is_conflict=True))
        check_response(encode_post())
    api.backend.forecast, api.backend.storage_error = None, StorageError("disk full")
    for request in (encode_request(), encode_request("/readyz"), encode_post()):
        check_response(request)
    monkeypatch.setattr("splitcast.http.job_queue.MAX_QUEUED_JOBS", 0)
    check_response(encode_post())
    assert observed == {
        (path, status)
        for path, operations in document["paths"].items()
        for operation in operations.values()
        for status in operation["responses"]
        if path in CHECKED_PATHS and status not in ("304", "429")  # test_publishing.py has these
    }


def test_every_field_and_parameter_has_a_description(document):
    fields = {
        f"{name}.{field}": schema
        for name, component in document["components"]["schemas"].items()
        for field, schema in component.get("properties", {}).items()
    }
    assert len(fields) > 50
    assert [name for name, schema in fields.items() if not schema.get("description")] == []


def test_operation_ids_are_unique_and_the_key_header_is_described(document):
    ids = [item["operationId"] for path in document["paths"].values() for item in path.values()]
    assert len(set(ids)) == len(ids) and all(map(str.isidentifier, ids))
    parameters = document["paths"]["/v1/readings"]["post"]["parameters"]
    assert [item["name"] for item in parameters if item["in"] == "header"] == ["Idempotency-Key"]


def test_tuples_have_no_boolean_schema_that_client_generators_reject(document):
    assert '"items": false' not in json.dumps(document)
    link = document["components"]["schemas"]["DetectorList"]["properties"]["links"]["items"]
    assert link["maxItems"] == len(link["prefixItems"]) == 2
