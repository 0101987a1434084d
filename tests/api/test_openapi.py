import jsonschema
import pytest

from splitcast.api.limits import ApiCounters
from splitcast.api.router import Router
from splitcast.errors import StorageError
from tests.support.api import READ_TOKEN, WRITE_TOKEN, encode_post, encode_request


@pytest.fixture
def document(api):
    return api.send_request(encode_request("/openapi.json", token=None)).parse_json()


def test_document_lists_every_route(api, document):
    documented = {
        (path, method): operation["security"]
        for path, operations in document["paths"].items()
        for method, operation in operations.items()
    }
    assert documented == {
        (path.decode(), route.methods[0].decode().lower()): (
            [{f"{route.scope}_token": []}] if route.scope else []
        )
        for path, route in Router(api.backend, ApiCounters(), 1).routes.items()
        if path not in (b"/", b"/openapi.json")
    }


def test_every_documented_response_occurs_and_matches_its_schema(api, document, monkeypatch):
    observed = set()

    def check_response(request):
        method, target, _ = request.decode().split(None, 2)
        path = target.partition("?")[0]
        response = api.send_request(request)
        observed.add((path, str(response.status)))
        documented = document["paths"][path][method.lower()]["responses"][str(response.status)]
        schema = documented["content"][response.headers.get_content_type()]["schema"]
        if "$ref" in schema:
            schema = schema | {"components": document["components"], "unevaluatedProperties": False}
            jsonschema.Draft202012Validator(schema).validate(response.parse_json())

    for token in (READ_TOKEN, WRITE_TOKEN, None):
        check_response(encode_post(token=token))
        for path in document["paths"].keys() - {"/v1/readings"}:
            check_response(encode_request(path, token=token))
    for target in ("series?detector=a", "forecast?detectors=b&horizons=60", "forecast?horizons=1"):
        check_response(encode_request(f"/v1/{target}"))
    check_response(encode_post(b"timestamp,detector_id,flow\n1704699000,a,1\n1704699000,x,1\n"))
    check_response(encode_post(query="?dry_run=true"))
    check_response(encode_post(b""))
    check_response(encode_post(b"", headers=["Content-Length: 99999999"]))
    check_response(encode_post(headers=["Content-Encoding: gzip"]))
    api.backend.forecast, api.backend.storage_error = None, StorageError("disk full")
    for request in (encode_request(), encode_request("/readyz"), encode_post()):
        check_response(request)
    monkeypatch.setattr("splitcast.api.worker.MAX_QUEUED_JOBS", 0)
    check_response(encode_post())
    assert observed == {
        (path, status)
        for path, operations in document["paths"].items()
        for operation in operations.values()
        for status in operation["responses"]
    }
