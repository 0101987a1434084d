"""A replica that is loading its history must send its clients to another."""

from tests.support.api import OPERATOR_TOKEN, encode_request


def test_actuals_are_unavailable_until_all_blocks_are_loaded(api):
    api.backend.history.get_block("a").is_loaded = False
    assert api.send_request(encode_request("/v1/actuals", token=OPERATOR_TOKEN)).status == 503
