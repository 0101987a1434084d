import subprocess
import sys

from prometheus_client.parser import text_string_to_metric_families

from splitcast.schema.replication_status import ReplicationStatus
from tests.support.api import encode_request


def test_metrics_reflect_the_status_and_the_requests(api):
    client = api.connect()
    for target in ("/v1/forecast", "/v1/forecast", "/missing"):
        client.send_request(encode_request(target))
    text = client.send_request(encode_request("/metrics")).body.decode()
    samples = {
        (sample.name.removeprefix("splitcast_"), *sorted(sample.labels.values())): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
    expected = {
        ("updates_total",): 90,
        ("mode", "partial"): 1,
        ("mode", "joint"): 0,
        ("drops_total", "expired"): 2,
        ("neighbor_fresh", "s3"): 0,
        ("neighbor_staleness_steps", "s2"): 1,
        ("neighbor_staleness_steps", "s3"): None,
        ("forecast_mae", "15", "served"): 1.5,
        ("http_responses_total", "200"): 2,
        ("http_responses_total", "404"): 1,
        ("http_connections",): 1,
    }
    assert {key: samples.get(key) for key in expected} == expected


def test_epoch_metric_rises_after_the_first_replica_was_added(api):
    values = []
    for count in (1, 2):
        api.backend.status.replication = ReplicationStatus(
            name="r1", role="trainer", epoch=1_800_000_000 << 32 | count, bytes_sent=0, replicas={}
        )
        text = api.connect().send_request(encode_request("/metrics")).body.decode()
        families = {family.name: family for family in text_string_to_metric_families(text)}
        values.append(families["splitcast_replica_epoch"].samples[0].value)
    assert values[0] < values[1]


def test_server_does_not_import_prometheus_client():
    script = (
        "import sys, splitcast.server.api_server; assert 'prometheus_client' not in sys.modules"
    )
    subprocess.run([sys.executable, "-c", script], check=True)
