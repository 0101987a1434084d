from types import SimpleNamespace
from unittest.mock import MagicMock

from splitcast.site.server import SiteServer
from tests.support.api import build_forecast, build_status


def test_step_and_counters_agree_if_the_worker_publishes_between_two_reads():
    steps = iter((100, 101))

    def decode_status():
        status = build_status()
        status.step = status.update_count = next(steps)
        return status

    server = MagicMock(replica=None, _posted_reading=(None, 0))
    server._supervisor.publication_record.version = [1]
    server._reader = SimpleNamespace(decode_status=decode_status)
    server.get_forecast = lambda: build_forecast(step=next(steps))
    status = SiteServer.get_status(server)
    assert status.step == status.update_count
