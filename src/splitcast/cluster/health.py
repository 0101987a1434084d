"""The health of a region, from the status that each site shows to a read token."""

import ssl
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from splitcast.admin.api_client import send_request
from splitcast.errors import InputError
from splitcast.region.manifest import Manifest, matches_manifest_digest
from splitcast.region.table import parse_table
from splitcast.region.topology import extract_site_manifests
from splitcast.system.files import decode_text

MAX_THREAD_COUNT = 64


class StatusEndpoint(NamedTuple):
    site_id: str
    url: str
    read_token: str
    ca_file: str | None = None


class _Neighbor(msgspec.Struct):
    state: str


class _Status(msgspec.Struct):
    """The part of GET /v1/status that is used."""

    site_id: str
    serving: bool
    mode: str | None
    step: int
    neighbors: dict[str, _Neighbor]
    problems: list[str]
    manifest_revision: int
    manifest_digest: str


class SiteHealth(msgspec.Struct, kw_only=True):
    site_id: str
    state: Literal["ok", "degraded", "not_serving", "unreachable", "unknown"]
    mode: str | None = None
    step: int | None = None
    manifest_revision: int | None = None
    needs_join: bool | None = None  # its part of the manifest has changed
    fresh_neighbor_count: int | None = None
    neighbor_count: int
    heard_by: list[str]  # the queried neighbors that have a fresh embedding of this site
    problems: list[str] = []


def read_endpoints(path: Path) -> list[StatusEndpoint]:
    """Read site_id, url, read_token and an optional ca_file, which is relative to `path`."""
    required = ("site_id", "url", "read_token")
    text = decode_text(path.read_bytes(), str(path))
    table = parse_table(text, str(path), set(required).issubset, "site_id, url and read_token")
    endpoints = []
    for line_number, cells in table.iterate_rows():
        row = dict(zip(table.columns, cells, strict=False))
        if not row["url"].startswith(("http://", "https://")):
            raise InputError(f"{path}, line {line_number}: url must start with http:// or https://")
        ca_file = str(path.parent / row["ca_file"]) if row.get("ca_file") else None
        endpoints.append(StatusEndpoint(row["site_id"], row["url"], row["read_token"], ca_file))
    return endpoints


def check_region(
    manifest: Manifest, endpoints: Sequence[StatusEndpoint], timeout_s: float
) -> list[SiteHealth]:
    """Describe every site. One without an endpoint is judged by what its neighbors report."""
    if unknown_ids := sorted({item.site_id for item in endpoints} - manifest.sites.keys()):
        raise InputError(f"the manifest does not list the sites {unknown_ids}")
    with ThreadPoolExecutor(MAX_THREAD_COUNT) as executor:
        futures = [executor.submit(_fetch_status, item, timeout_s) for item in endpoints]
        excerpts = extract_site_manifests(manifest)
    results: dict[str, _Status | str] = {}
    problems: dict[str, dict[str, list[str]]] = {}  # by site id and URL
    for endpoint, future in zip(endpoints, futures, strict=True):  # a site may have several
        known, result = results.get(endpoint.site_id), future.result()
        if isinstance(result, _Status):
            problems.setdefault(endpoint.site_id, {})[endpoint.url] = result.problems
        if not (isinstance(known, _Status) and known.serving):
            results[endpoint.site_id] = known if known and isinstance(result, str) else result
    statuses = {site_id: item for site_id, item in results.items() if isinstance(item, _Status)}
    sites = []
    for site_id, entry in manifest.sites.items():
        reports = {
            key: statuses[key].neighbors.get(site_id) for key in entry.neighbors if key in statuses
        }
        heard_by = [key for key, report in reports.items() if report and report.state == "fresh"]
        health = SiteHealth(
            site_id=site_id, state="unknown", neighbor_count=len(entry.neighbors), heard_by=heard_by
        )
        if site_id in statuses:
            health.problems = _merge_problems(problems[site_id])
            _apply_status(health, statuses[site_id], excerpts[site_id])
        elif site_id in results:
            health.state, health.problems = "unreachable", [str(results[site_id])]
        elif reports and not heard_by:
            health.state, health.problems = "unreachable", ["no queried neighbor hears this site"]
        sites.append(health)
    return sites


def _merge_problems(problems_by_url: dict[str, list[str]]) -> list[str]:
    """Return the problems of all replicas. One that not all of them report has its URL."""
    merged = [
        text if all(text in others for others in problems_by_url.values()) else f"{url}: {text}"
        for url, problems in problems_by_url.items()
        for text in problems
    ]
    return list(dict.fromkeys(merged))


def _apply_status(health: SiteHealth, status: _Status, excerpt: Manifest) -> None:
    health.mode, health.step = status.mode, status.step
    health.manifest_revision = status.manifest_revision
    health.fresh_neighbor_count = sum(item.state == "fresh" for item in status.neighbors.values())
    if status.manifest_digest:  # empty until the worker's first publication
        health.needs_join = not matches_manifest_digest(excerpt, status.manifest_digest)
    is_degraded = (
        health.problems or health.needs_join or health.fresh_neighbor_count < health.neighbor_count
    )
    health.state = "not_serving" if not status.serving else "degraded" if is_degraded else "ok"


def _fetch_status(endpoint: StatusEndpoint, timeout_s: float) -> _Status | str:
    """Return the status, or why there is none."""
    try:
        is_https = endpoint.url.startswith("https:")
        context = ssl.create_default_context(cafile=endpoint.ca_file) if is_https else None
        content = send_request(endpoint.url, "/v1/status", endpoint.read_token, context, timeout_s)
        status = msgspec.json.decode(content, type=_Status)
    except (OSError, ValueError, msgspec.MsgspecError) as error:
        return f"{endpoint.url}: {error}"
    if status.site_id != endpoint.site_id:
        return f"{endpoint.url} is site {status.site_id!r:.100}"
    return status
