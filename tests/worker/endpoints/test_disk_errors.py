"""A full or failing disk gives 507, on which an alert depends."""

import errno
import json
import os
import tempfile
from pathlib import Path

import pytest

from splitcast.ingest.samples import spool
from splitcast.settings.annotations import ANNOTATIONS_FILE
from splitcast.settings.site_files import lock_site_files
from tests.support.api import OPERATOR_TOKEN, WRITE_TOKEN, encode_request


def create_failure(error_number):
    def raise_error(*arguments, **options):
        raise OSError(error_number, os.strerror(error_number))

    return raise_error


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.ENOENT])  # no usable TMPDIR
def test_post_that_cannot_be_spooled_gets_507(api, monkeypatch, error_number):
    monkeypatch.setattr(spool, "MAX_MEMORY_BYTES", 1)
    monkeypatch.setattr(tempfile, "TemporaryFile", create_failure(error_number))
    body = json.dumps({"readings": [{"timestamp": 1_704_699_000, "detector_id": "a", "flow": 3}]})
    response = api.send_request(encode_request("/v1/readings", "POST", WRITE_TOKEN, body.encode()))
    assert response.status == 507 and "TMPDIR" in response.parse_json()["error"]


@pytest.mark.parametrize("method", ["GET", "DELETE"])
def test_io_error_on_a_site_file_gets_507(api, monkeypatch, method):
    directory = api.backend.configuration.directory
    (directory / ANNOTATIONS_FILE).touch()
    api.backend.update_file = lambda *_: lock_site_files(directory).__enter__()
    monkeypatch.setattr(Path, "open", create_failure(errno.EIO))
    response = api.send_request(encode_request("/v1/annotations?id=1", method, OPERATOR_TOKEN))
    assert response.status == 507


def test_counter_of_507_exists_before_the_first_one(api):
    metrics = api.send_request(encode_request("/metrics")).body
    assert b'splitcast_http_responses_total{code="507"} 0' in metrics
