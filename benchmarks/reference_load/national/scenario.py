"""What happens during the national load, and the figures that it adds to the reference load's."""

import math
import os
import random
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from benchmarks.reference_load.freshness import Probe
from benchmarks.reference_load.measurement import (
    FRESHNESS_PROBE_COUNT,
    Scenario,
    get_neighbor_use,
)
from benchmarks.reference_load.national.batches import BatchWindow, list_blocks
from benchmarks.reference_load.national.changes import (
    DetectorEditor,
    count_wrong_responses,
    plan_detector_changes,
)
from benchmarks.reference_load.national.feed import Post, plan_streams, post_readings, run_feed
from benchmarks.reference_load.national.layout import (
    INTERVAL_S,
    Layout,
    get_hub_connection_count,
    plan_requests,
)
from benchmarks.reference_load.national.traffic import NationalTraffic
from benchmarks.reference_load.sampling import SiteSample, describe_site_load
from splitcast.region.manifest import Manifest
from splitcast.schema.time_grid import DAY_S
from verification.checks.findings import Finding
from verification.checks.responses import check_responses
from verification.checks.storage import check_storage
from verification.checks.timeline import Timeline
from verification.collect import list_saved_steps, read_audit
from verification.load_generator.runner import RunningLoad, Workload
from verification.record import SiteEvidence, write_site_evidence
from verification.region import Region, Site

CORRECTION_AGE_S = 20 * DAY_S
CORRECTED_FLOW = 13
# When an event occurs, as a fraction of each minute, or of the load if that is shorter.
CHANGE_PHASE, CORRECTION_PHASE, BACKFILL_PHASE = 0.1, 0.4, 0.25
PROBE_DELAY_S = 0.5  # after a correction, or after the start of the missed hours
MIN_PROBE_RESPONSE = 0.1  # the fraction of a probe's change that its forecast must follow
MAX_REPORTED_SITE_COUNT = 10


def compute_p99_ms(requests: np.ndarray, timeout_s: float) -> float | None:
    """A request without a correct response counts as taking at least timeout_s."""
    if not len(requests):
        return None
    is_failed = (requests["status"] != 200) | (requests["defects"] != 0)
    latencies_us = np.maximum(requests["latency_us"], is_failed * timeout_s * 1e6)
    return float(np.percentile(latencies_us, 99, method="higher")) / 1000


class NationalScenario(Scenario):
    """One run's feeds, probes and changes. Its methods are called in the order of Scenario."""

    def __init__(
        self,
        directory: Path,
        layout: Layout,
        manifest: Manifest,
        history_ends: dict[str, int],
        workload: Workload,
        hub_post_count: int,
        has_road_posts: bool,
        site_cpus: list[int],
    ) -> None:
        self._directory, self._layout, self._manifest = directory, layout, manifest
        self._history_ends, self._workload = history_ends, workload
        self._hub_post_count, self._site_cpus = hub_post_count, site_cpus
        self._period_s = min(60.0, workload.duration_s)
        self._minutes = range(max(1, round(workload.duration_s / 60)))
        self._changes = plan_detector_changes(layout, len(self._minutes))
        self._probes = self._plan_probes()
        self._has_road_posts = has_road_posts
        self._corrections: list[Post] = []
        self._notes: list[str] = []
        self._final_blocks: dict[str, dict[str, list[str]]] = {}  # by site id and block id
        optional_detectors = {change.site_id: change.detector_id for change in self._changes}
        self.site_loads = plan_requests(layout, workload, optional_detectors)

    def _get_delay_s(self, phase: float, minute: int = 0) -> float:
        return minute * 60 + phase * self._period_s

    def _plan_probes(self) -> list[Probe]:
        """Probe the hub after each correction and between them, each city, and some small sites."""
        layout, generator = self._layout, random.Random(self._layout.seed)
        times = [(layout.city_ids[0], self._get_delay_s(BACKFILL_PHASE) + PROBE_DELAY_S)]
        for minute in self._minutes:
            times += [
                (layout.hub_id, self._get_delay_s(CORRECTION_PHASE, minute) + PROBE_DELAY_S),
                (layout.hub_id, self._get_delay_s(CORRECTION_PHASE + 0.4, minute)),
            ]
        small_ids = [key for key in self._manifest.sites if key not in layout.large_site_ids]
        site_ids = generator.sample(small_ids, min(FRESHNESS_PROBE_COUNT, len(small_ids)))
        site_ids += layout.city_ids[1:]
        generator.shuffle(site_ids)
        delays_s = np.linspace(0.1, 0.9, len(site_ids)) * self._workload.duration_s
        times += zip(site_ids, delays_s.tolist(), strict=True)
        candidates = {key: layout.list_live_detectors(key) for key, _ in times}
        for detectors in candidates.values():
            generator.shuffle(detectors)
        derive = {
            key: NationalTraffic(layout, self._manifest, key).derive_covariates
            for key in candidates
        }
        return [
            Probe(site_id, candidates[site_id].pop(), delay_s, MIN_PROBE_RESPONSE, derive[site_id])
            for site_id, delay_s in times
            if len(candidates[site_id]) > 1
        ]

    def list_probes(self, region: Region, duration_s: float) -> list[Probe]:
        site_ids = {site.site_id for site in region.sites}
        return [probe for probe in self._probes if probe.site_id in site_ids]

    @contextmanager
    def run_feed(self, region: Region) -> Iterator[None]:
        """The feed omits the probed detectors, since it would overwrite the probes' readings."""
        streams = plan_streams(
            self._layout,
            self._manifest,
            region,
            self._history_ends,
            self._hub_post_count,
            {probe.detector_id for probe in self._probes},
            self._has_road_posts,
        )
        with run_feed(streams, self._layout.city_ids[0]) as self._feed:
            yield

    @contextmanager
    def run_events(self, region: Region) -> Iterator[None]:
        stop_requested, self._started_at = threading.Event(), time.time()
        editor = DetectorEditor(
            self._directory, self._layout, region, self._site_cpus, stop_requested
        )
        hub = next(site for site in region.sites if site.site_id == self._layout.hub_id)
        events = [(self._get_delay_s(BACKFILL_PHASE), self._feed.resume_interrupted_site)]
        for minute, change in enumerate(self._changes):
            events.append((self._get_delay_s(CHANGE_PHASE, minute), editor.apply_change, change))
        for minute in self._minutes:
            events.append(
                (self._get_delay_s(CORRECTION_PHASE, minute), self._post_correction, hub, minute)
            )

        def run_event(delay_s: float, action, *arguments: object) -> None:
            if not stop_requested.wait(delay_s):
                action(*arguments)

        with ThreadPoolExecutor(len(events)) as executor:
            futures = [executor.submit(run_event, *event) for event in events]
            try:
                yield
                self._ended_at = time.time()
                self._feed.request_stop()
            finally:
                stop_requested.set()
        for future in futures:
            future.result()

    def _post_correction(self, hub: Site, minute: int) -> None:
        detectors = self._layout.list_live_detectors(hub.site_id)
        sent_at = time.time()
        reading = {
            "timestamp": int(sent_at - CORRECTION_AGE_S) // INTERVAL_S * INTERVAL_S,
            "detector_id": random.Random(minute).choice(detectors),
            "flow": CORRECTED_FLOW + 0.5,  # differs from the stored count, which is whole
        }
        error = post_readings(hub, [reading])
        self._corrections.append(Post(hub.site_id, sent_at, time.time(), True, error))

    def collect_evidence(self, region: Region, record_directory: Path) -> None:
        collected_at = time.time()

        def collect_site(site: Site) -> None:
            os.sched_setaffinity(0, self._site_cpus)  # of this thread and its command
            try:
                audit = read_audit(site)
                self._final_blocks[site.site_id] = audit["blocks"]
                evidence = SiteEvidence(site.site_id, collected_at, list_saved_steps(audit), [])
                write_site_evidence(record_directory, evidence)
            except subprocess.CalledProcessError:
                self._notes.append(f"{site.site_id}: `site audit` failed")

        with ThreadPoolExecutor(len(self._site_cpus)) as executor:
            list(executor.map(collect_site, region.sites))

    def check_promises(self, timeline: Timeline) -> list[Finding]:
        changes = Finding("P3", "a whole-site response has exactly the site's current detectors")
        for change in self._changes:
            if count := count_wrong_responses(change, timeline.sites[change.site_id]):
                changes.violation_count += count
                changes.examples.append(f"{change.site_id}: {change.detector_id}")
        # This record has no polls and no probe writes, which the finding "record" would demand.
        stored = [finding for finding in check_storage(timeline) if finding.promise != "record"]
        return [*check_responses(timeline), *stored, changes]

    def summarize_run(
        self,
        timeline: Timeline,
        load: RunningLoad,
        before: list[SiteSample],
        after: list[SiteSample],
    ) -> dict:
        site_ids = {sample.status.site_id for sample in after}
        figures = {
            **self._summarize_requests(timeline, load, site_ids),
            **self._summarize_batches(timeline, before, after),
            **self._summarize_posts(site_ids),
            **self._summarize_changes(),
        }
        for first, last in zip(before, after, strict=True):
            if first.status.site_id in self._layout.large_site_ids:
                self._notes.append(describe_site_load(first, last))
        return figures | {"notes": self._notes}

    def _report_minimum(self, label: str, values: dict[str, float]) -> float:
        name = min(values, key=values.get)
        self._notes.append(f"lowest {label}: {values[name]:.3g} at {name}")
        return values[name]

    def _summarize_requests(self, timeline: Timeline, load: RunningLoad, site_ids: set) -> dict:
        sites, requests = timeline.region.sites, timeline.requests
        is_measured = np.array([site.site_id in site_ids for site in sites])[requests["site_index"]]
        is_large = np.array([each.is_large for each in self.site_loads])[requests["site_index"]]
        is_whole = is_large & (requests["detector_count"] == 0)
        columns = requests[["status", "defects", "latency_us"]]
        timeout_s = self._workload.timeout_s
        hub_index = [site.site_id for site in sites].index(self._layout.hub_id)
        open_count = load.wait_for_connection_counts()[hub_index]
        neighbor_use = {
            key: get_neighbor_use(timeline, site_ids, [key]) * bool(len(site.responses))
            for key, site in timeline.sites.items()
            if key in site_ids
        }
        return {
            "p99_ms": compute_p99_ms(columns[is_measured & ~is_whole], timeout_s),
            "whole_site_p99_ms": compute_p99_ms(columns[is_measured & is_whole], timeout_s),
            "min_site_neighbor_use_fraction": self._report_minimum("neighbor use", neighbor_use),
            "hub_connection_fraction": min(
                1.0, open_count / max(1, get_hub_connection_count(self._workload))
            ),
        }

    def _summarize_batches(
        self, timeline: Timeline, before: list[SiteSample], after: list[SiteSample]
    ) -> dict:
        site_ids = {sample.status.site_id for sample in after}
        first_steps, last_steps = (
            [sample.status.step for sample in samples if sample.status.step]
            for samples in (before, after)
        )
        # The newest step of any site, since a stalled site's own step would shorten its window.
        steps = range(max(first_steps, default=0), max(last_steps, default=0))
        window = BatchWindow(self._manifest.parameters, steps)
        if not window.steps:
            self._notes.append(
                f"batches are unmeasured: {len(steps)} steps hold no complete batch; "
                "use a --duration of at least 70"
            )
            return {"min_edge_batches_per_min": None, "min_detector_batches_per_min": None}
        edge_rates, detector_rates = {}, {}
        for site_id in sorted(site_ids):
            site = timeline.sites[site_id]
            detector_rates[site_id] = window.compute_detector_rate(
                site.saved_steps,
                list_blocks(self._manifest, site_id) | self._final_blocks.get(site_id, {}),
                self._layout.list_live_detectors(site_id),
            )
            neighbors = [key for key in site.site.neighbors if key in site_ids]
            for key, rate in window.compute_edge_rates(site.saved_steps, neighbors).items():
                edge_rates[f"{site_id}, with gradients from {key}"] = rate
        return {
            "min_edge_batches_per_min": self._report_minimum("edge batches", edge_rates)
            if edge_rates
            else None,
            "min_detector_batches_per_min": self._report_minimum(
                "detector batches", detector_rates
            ),
        }

    def _summarize_posts(self, site_ids: set[str]) -> dict:
        posts = [
            post
            for post in (*self._feed.wait_for_posts(), *self._corrections)
            if post.received_at >= self._started_at and post.site_id in site_ids
        ]
        errors = {post.site_id: post.error for post in posts if post.error}
        for site_id in sorted(errors)[:MAX_REPORTED_SITE_COUNT]:
            self._notes.append(f"{site_id}: a post failed with {errors[site_id]}")
        caught_up_at = min(
            (
                post.received_at
                for post in posts
                if post.site_id == self._layout.city_ids[0] and post.is_last_due and not post.error
            ),
            default=math.inf,
        )
        hub_posts = [x for x in posts if x.site_id == self._layout.hub_id and not x.error]
        return {
            "post_count": len(posts),
            "failed_post_count": sum(bool(post.error) for post in posts),
            "max_post_s": max((post.received_at - post.sent_at for post in posts), default=None),
            "hub_posts_per_min": 60 * len(hub_posts) / (self._ended_at - self._started_at),
            "backfill_s": caught_up_at - self._feed.resumed_at if caught_up_at < math.inf else None,
        }

    def _summarize_changes(self) -> dict:
        for change in self._changes:
            if change.problem:
                action = "adding" if change.is_addition else "retiring"
                self._notes.append(
                    f"{action} {change.detector_id}: {change.problem}; last {change.last_reply}"
                )
        is_complete = all(change.completed_at < math.inf for change in self._changes)
        durations_s = (change.completed_at - change.started_at for change in self._changes)
        return {"max_detector_change_s": max(durations_s) if is_complete else None}
