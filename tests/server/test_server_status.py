from types import SimpleNamespace
from unittest.mock import MagicMock, patch

from splitcast.engine import report
from splitcast.ipc.shared_record import SharedRecord
from splitcast.server.site_server import SiteServer
from splitcast.worker.publisher import RecordPublisher
from tests.support.api import ForecastPublisher, build_forecast, build_status
from tests.support.engine import FIRST, EngineDriver


def test_step_and_counters_agree_if_the_worker_publishes_between_two_reads():
    steps = iter((100, 101))

    def decode_status():
        status = build_status()
        status.step = status.update_count = next(steps)
        return status

    server = MagicMock(_posted_reading=(None, 0))
    server.source.build_status = lambda status: status
    server._supervisor.publication_record.version = [1]
    server._reader = SimpleNamespace(decode_status=decode_status)
    server.get_forecast = lambda: ForecastPublisher().publish_forecast(
        build_forecast(step=next(steps))
    )
    status = SiteServer.get_status(server)
    assert status.step == status.update_count


def test_replica_without_a_majority_reports_no_fresh_or_connected_neighbor():
    server = MagicMock(_posted_reading=(None, 0))
    server._supervisor.publication_record.version = [1]
    server.get_forecast.return_value, server.has_current_access.return_value = None, False
    server.source.build_status.return_value = build_status()
    neighbor = SiteServer.get_status(server).neighbors["s2"]
    assert (neighbor.state, neighbor.connection) == ("stale", "unreachable")


def test_status_follows_a_fresh_neighbor_that_the_strict_fallback_omits():
    driver = EngineDriver(strict_fallback=True).start_serving()
    runtime = MagicMock(engine=driver.engine, network=SimpleNamespace(edges={}, bytes_sent=0))
    publisher = RecordPublisher(
        SharedRecord(), runtime, lambda: report.build_status(driver.engine, driver.now)
    )
    with (
        patch("splitcast.worker.publisher.read_monotonic", lambda: driver.now.monotonic),
        patch("splitcast.worker.publisher.time", SimpleNamespace(time=lambda: driver.now.wall)),
    ):
        for _ in range(10):
            driver.deliver_live_embedding(FIRST, driver.step)
            driver.run_steps()
            neighbor = publisher.publish_state().decode_status().neighbors[FIRST]
            assert (neighbor.state, neighbor.staleness) == ("fresh", 1)
