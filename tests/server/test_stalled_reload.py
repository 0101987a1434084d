"""Streams and probes while the tokens are being read again."""

from tests.server.test_publishing import open_stream, read_event
from tests.support.api import encode_request


def stall_reload(api):
    async def hold_requests():
        api.server.hold_requests(api.loop.create_future())

    api.run_coroutine(hold_requests())
    assert api.send_request(encode_request()).status == 503


def test_stream_reports_a_stalled_reload(start_api):
    stream = open_stream(api := start_api(job_timeout_s=0.2))
    read_event(stream)
    stall_reload(api)
    assert read_event(stream)[0] == "unavailable"


def test_site_is_not_ready_during_a_stalled_reload(start_api):
    stall_reload(api := start_api(job_timeout_s=0.2))
    assert api.send_request(encode_request("/readyz?exclude=readings")).status == 503
