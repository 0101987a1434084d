import io
import json
import threading
import time
from contextlib import ExitStack, closing

import numpy as np
import pytest
from msgspec.structs import replace

from splitcast.cluster.feeder import FeedClock, Feeder, create_file_source, create_synthetic_source
from splitcast.cluster.inventory import ClusterSite
from splitcast.errors import StorageError
from splitcast.http.limits import ApiLimits
from splitcast.ingest.request import parse_readings_request
from splitcast.region.parameters import create_parameters
from splitcast.region.topology import build_manifest
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.site_configuration import get_api_url
from splitcast.simulation.topology import generate_topology
from splitcast.simulation.traffic import SiteTraffic
from splitcast.storage.readings.operations import OperationResult
from tests.support.api import READ_TOKEN, WRITE_TOKEN, RunningApi, build_forecast
from tests.support.cluster import wait_until
from tests.support.readings import create_configuration, get_cells

START = 1704699000
END = START + 100 * 60
TIMESTAMPS = np.arange(START, END, 60)


@pytest.fixture
def start_site(tmp_path_factory):
    with ExitStack() as stack:

        def start_site(site_id="s1", https=False):
            directory = tmp_path_factory.mktemp(site_id)
            api = stack.enter_context(closing(RunningApi(directory, https, ApiLimits())))
            return api.backend, ClusterSite(
                site_id=site_id,
                url=get_api_url(api.backend.configuration.settings, "127.0.0.1"),
                host="127.0.0.1",
                peer_port=0,
                directory=str(directory),
                read_token=READ_TOKEN,
                write_token=WRITE_TOKEN,
                neighbors=(),
                ca_file=str(api.certificate_path) if https else None,
            )

        yield start_site


@pytest.fixture
def feeder():
    feeder = Feeder(FeedClock(), create_parameters(seed=0), threading.Event(), END, io.BytesIO())
    yield feeder
    feeder.stop_requested.set()


def create_source(flows=range(100)):
    values = np.array([flows, flows], np.float32).T
    return create_file_source(ReadingBlock(TIMESTAMPS, ("a", "foreign"), {"flow": values}), ("a",))


def wait_until_finished(thread):
    wait_until(lambda: not thread.is_alive())


def list_stored_flows(backend):
    flows = np.concatenate([block.values["flow"].ravel() for block in backend.stored_blocks])
    return np.unique(flows[np.isfinite(flows)]).tolist()


def list_acknowledged_flows(feeder, site_id="s1"):
    records = map(json.loads, feeder.acknowledgment_log.getvalue().splitlines())
    batches = [record["readings"] for record in records if record["site_id"] == site_id]
    return [reading["flow"] for batch in batches for reading in batch]


@pytest.mark.parametrize("https", [False, True])
def test_site_receives_only_its_own_readings(start_site, feeder, caplog, https):
    backend, site = start_site(https=https)
    wait_until_finished(feeder.start_site(site, create_source(), START))
    assert list_stored_flows(backend) == list_acknowledged_flows(feeder) == list(range(100))
    assert "rejected" not in caplog.text


def test_failed_sites_delay_no_other_and_catch_up(start_site, feeder):
    backends, sites = zip(*map(start_site, ["stalled", "full", "healthy"]), strict=True)
    backends[0].disk_ready.clear()
    backends[1].storage_error = StorageError("disk full")
    threads = [feeder.start_site(site, create_source(), START) for site in sites]
    wait_until_finished(threads[2])
    wait_until(lambda: backends[1].store_call_count > 1)
    assert [len(list_acknowledged_flows(feeder, site.site_id)) for site in sites] == [0, 0, 100]

    backends[0].disk_ready.set()
    backends[1].storage_error = None
    for thread, backend, site in zip(threads, backends, sites, strict=True):
        wait_until_finished(thread)
        assert list_stored_flows(backend) == list(range(100))
        assert list_acknowledged_flows(feeder, site.site_id) == list(range(100))


def test_retry_is_a_repetition_although_more_readings_are_due(start_site, feeder, monkeypatch):
    (backend, site), request_ids = start_site(), []

    def fail_first_post(contents, request_id, arrival_time, store_post=backend.store_post):
        request_ids.append(request_id)
        if len(request_ids) == 1:
            raise StorageError("disk full")
        return store_post(contents, request_id, arrival_time)

    monkeypatch.setattr(backend, "store_post", fail_first_post)
    monkeypatch.setattr(FeedClock, "get_data_time", lambda _: END if request_ids else START + 60)
    wait_until_finished(feeder.start_site(site, create_source(), START))
    assert request_ids[0] == request_ids[1] != request_ids[2]
    assert list_stored_flows(backend) == list(range(100))


def test_future_rows_are_sent_again_and_9999_is_no_error_code(start_site, feeder, monkeypatch):
    site_times, flows = iter([START + 600]), {}
    posts = {}
    parameters = replace(feeder.parameters, interval_s=600)

    def request_json(site, path, body, **options):
        stream, now = io.BytesIO(json.dumps(body).encode()), next(site_times, END)
        parsed = parse_readings_request(stream, "", {}, create_configuration(parameters), now)
        if options:
            posts[options["idempotency_key"]] = len(body["readings"])
        flows.update(get_cells(parsed.merge_blocks()))
        return parsed.get_reply()

    monkeypatch.setattr("splitcast.cluster.feeder.request_json", request_json)
    block = ReadingBlock(TIMESTAMPS[::80], ("a",), {"flow": np.float32([[5], [9999]])})
    feeder = Feeder(FeedClock(), parameters, feeder.stop_requested, END)
    wait_until_finished(
        feeder.start_site(start_site()[1], create_file_source(block, ("a",)), START)
    )
    assert list(flows.values()) == [5, 9999]
    assert list(posts.values()) == [2, 1]  # the accepted row could overwrite a correction


def test_key_conflict_is_followed_by_a_new_key(start_site, feeder, monkeypatch):
    (backend, site), keys = start_site(), []

    def refuse_first_post(contents, key, arrival_time, store_post=backend.store_post):
        keys.append(key)
        if key == keys[0]:
            return OperationResult(is_conflict=True)
        return store_post(contents, key, arrival_time)

    monkeypatch.setattr(backend, "store_post", refuse_first_post)
    wait_until_finished(feeder.start_site(site, create_source(), START))
    assert len({key.request_id for key in keys}) == len(keys)
    assert list_stored_flows(backend) == list_acknowledged_flows(feeder) == list(range(100))


def test_batch_with_more_rejections_than_a_reply_names_is_stored_once(start_site, feeder):
    backend, site = start_site()
    ids = ["a", *(f"unknown{index}" for index in range(250))]
    feeder._post_readings(
        site, [{"timestamp": START, "detector_id": key, "flow": 7} for key in ids]
    )
    assert backend.store_call_count == 1
    assert list_acknowledged_flows(feeder) == [7]


def test_acknowledgments_omit_exactly_the_rejected_rows(start_site, feeder, caplog):
    backend, site = start_site()
    source = create_source([-1 if index % 10 else index for index in range(100)])
    wait_until_finished(feeder.start_site(site, source, START))
    assert list_stored_flows(backend) == list_acknowledged_flows(feeder) == list(range(0, 100, 10))
    assert "site s1 rejected" in caplog.text


def test_backfill_starts_at_the_latest_reading_once_the_site_serves(start_site, feeder, caplog):
    backend, site = start_site()
    backend.forecast = None
    thread = feeder.start_site(site, create_source(), None)
    wait_until(lambda: "retrying" in caplog.text)
    backend.status.latest_reading = START + 60 * 60
    backend.forecast = build_forecast()
    wait_until_finished(thread)
    assert list_stored_flows(backend) == list(range(60, 100))


def test_synthetic_source_delivers_each_reading_once_and_some_late():
    topology = generate_topology(1, seed=0, detectors_per_site=300)
    manifest = build_manifest(topology, create_parameters(seed=0))
    traffic = SiteTraffic(manifest, "s000")
    source = create_synthetic_source(traffic, 60)
    batches = [
        [(row["detector_id"], row["flow"]) for row in rows if row["timestamp"] == START]
        for rows in (source(start, start + 60) for start in range(START - 60, START + 600, 60))
    ]
    flows = traffic.generate_readings(START, START + 60).values["flow"][0]
    expected = [row for row in zip(traffic.detector_ids, flows, strict=True) if row[1] >= 0]
    assert sorted(row for batch in batches for row in batch) == expected
    assert batches[0] == [] and 260 <= len(batches[1]) < len(expected)


def test_clock_runs_at_its_speed_and_never_passes_wall_time(monkeypatch):
    monkeypatch.setattr(time, "time", lambda: 10_000)
    assert FeedClock(data_start=100, wall_start=9_990, speed=60).get_data_time() == 700
    assert FeedClock(data_start=100, wall_start=9_000, speed=60).get_data_time() == 10_000


def test_refused_feed_ends_and_names_its_site(start_site, feeder):
    _, site = start_site()
    site = replace(site, write_token="revoked")
    wait_until_finished(feeder.start_site(site, create_source(), START))
    assert feeder.refusing_site_ids == ["s1"]
