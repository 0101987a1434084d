import json

import pytest

from splitcast.history.site_history import SiteHistory
from tests.support.api import DETECTOR_IDS, OPERATOR_TOKEN, encode_request


@pytest.mark.parametrize(("detector_id", "status"), [(DETECTOR_IDS[-1], 503), ("absent", 400)])
def test_detector_whose_history_is_loading_is_not_unknown(api, detector_id, status):
    api.backend.history = SiteHistory(api.backend.history.parameters, DETECTOR_IDS[:-1])
    closure = {"kind": "closure", "detectors": [detector_id], "end": "2100-01-01T00:00:00Z"}
    body = json.dumps(closure).encode()
    request = encode_request("/v1/annotations", "POST", OPERATOR_TOKEN, body=body)
    assert api.send_request(request).status == status


def test_level_is_not_confirmed_before_its_readings_are_loaded(api):
    api.backend.history.blocks[0].is_loaded = False
    body = json.dumps({"kind": "confirmed_level", "detectors": DETECTOR_IDS[:1]}).encode()
    request = encode_request("/v1/annotations", "POST", OPERATOR_TOKEN, body=body)
    assert api.send_request(request).status == 503
