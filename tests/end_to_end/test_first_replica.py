"""A write that overlaps the first `replica add` reaches every replica."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

from splitcast.admin.document_editing import ReadingWriter
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.store import ReadingStore
from tests.support.cluster import wait_until, wait_until_mode
from tests.support.readings import create_block
from tests.support.replicas import (
    add_replica,
    export_readings,
    post_reading,
    run_site,
    wait_for_roles,
)


def test_import_across_the_first_addition_reaches_both_replicas(tmp_path):
    def add_second_replica():
        replicas.append(add_replica(site, first, tmp_path / "r2"))
        wait_for_roles(replicas)

    def add_and_write(operation):
        if not errors and len(replicas) == 1:
            try:
                add_second_replica()
            except AssertionError as error:
                errors.append(str(error))
        return store.apply_operation(operation)

    with run_site(tmp_path, 1) as site:
        (first,), errors = (replicas := list(site.replicas)), []
        wait_until_mode(first, "joint")
        with closing(ReadingStore(Path(first.directory, "state"), 60)) as store:
            writer = ReadingWriter(
                Path(first.directory), SimpleNamespace(apply_operation=add_and_write)
            )
            blocks = [create_block([minute], ["a0"], flow=1) for minute in (0, 5000)]
            operations = ChangePlanner(store, 1).plan_import(blocks, "")
            writer.apply_operation(next(operations))
            if errors:
                assert "being written" in errors[0]
                add_second_replica()
            run_operations(writer.apply_operation, operations)
        exports = [export_readings(replica) for replica in replicas]
        assert [export.count("\n2024-") for export in exports] == [2, 2]


def test_posts_across_the_first_addition_reach_both_replicas(tmp_path):
    start = int(time.time()) // 60 * 60 - 10 * 86400
    confirmed_flows, statuses, stop_event = [], set(), threading.Event()

    def post_readings(first_minute):
        for minute in range(first_minute, 9000, 2):
            if stop_event.wait(0.02):
                break
            status = post_reading(first, start + 60 * minute, minute % 50).status
            statuses.add(status)
            if status == 200:
                confirmed_flows.append((start + 60 * minute, minute % 50))

    with run_site(tmp_path, 1) as site, ThreadPoolExecutor(2) as executor:
        (first,) = site.replicas
        wait_until_mode(first, "joint")
        feeds = [executor.submit(post_readings, first_minute) for first_minute in range(2)]
        try:
            wait_until(lambda: confirmed_flows)
            replicas = [first, add_replica(site, first, tmp_path / "r2")]
            wait_for_roles(replicas)
            previous_count = len(confirmed_flows)
            wait_until(lambda: len(confirmed_flows) > previous_count + 10)
        finally:
            stop_event.set()
        for feed in feeds:
            feed.result()
        assert statuses <= {200, 503}
        expected_rows = {
            (format_timestamp(timestamp), "a0", str(flow)) for timestamp, flow in confirmed_flows
        }
        for replica in replicas:
            rows = {tuple(line.split(",")[:3]) for line in export_readings(replica).splitlines()}
            assert expected_rows <= rows
