import json

import pytest
from msgspec.structs import replace

from splitcast.cluster import health
from splitcast.region.manifest import Link, Manifest, SiteEntry
from splitcast.schema.region_parameters import RegionParameters

MANIFEST = Manifest(
    revision=3,
    parameters=RegionParameters(region_id="r", seed=0, created_at=1),
    sites={"a": SiteEntry(detectors=("x", "y"), neighbors=())},
    links=(Link("x", "y", 5.0),),
)
STATUS = {
    "site_id": "a",
    "serving": True,
    "mode": "local_only",
    "step": 1,
    "neighbors": {},
    "problems": [],
    "manifest_revision": 0,
    "manifest_digest": "a320674f1ce9138b",  # of MANIFEST, as sites since release 0.5.0 report it
}


def test_a_site_must_join_only_a_changed_manifest(monkeypatch):
    monkeypatch.setattr(health, "send_request", lambda *_: json.dumps(STATUS))
    endpoints = [health.StatusEndpoint("a", "http://127.0.0.1", "token")]
    manifests = [
        MANIFEST,
        replace(MANIFEST, revision=5, removal_revision=4),
        replace(MANIFEST, links=()),
        replace(MANIFEST, parameters=replace(MANIFEST.parameters, history_days=7)),
    ]
    results = [health.check_region(manifest, endpoints, 1)[0].needs_join for manifest in manifests]
    assert results == [False, False, True, True]


@pytest.mark.parametrize("faulty_index", range(3))
def test_a_problem_of_any_replica_degrades_its_site(faulty_index, monkeypatch):
    urls = [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]

    def send_request(url, *_):
        problems = ["shared", *["own"] * (url == urls[faulty_index])]
        return json.dumps(STATUS | {"problems": problems})

    monkeypatch.setattr(health, "send_request", send_request)
    endpoints = [health.StatusEndpoint("a", url, "token") for url in urls]
    [site] = health.check_region(MANIFEST, endpoints, 1)
    assert (site.state, site.problems) == ("degraded", ["shared", f"{urls[faulty_index]}: own"])
