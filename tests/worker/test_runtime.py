import dataclasses
import gc
import json
import logging
import shutil
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from datetime import UTC, datetime, timedelta
from unittest.mock import MagicMock, patch

import numpy as np
import pytest
from msgspec import to_builtins
from msgspec.structs import asdict, replace

from splitcast.errors import InputError, StorageError
from splitcast.http.request_parser import RequestParser
from splitcast.region.manifest import Link, LocalManifest
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.annotations import read_annotations
from splitcast.settings.site_configuration import load_site_configuration
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import CheckpointStore
from splitcast.system.clocks import read_monotonic
from splitcast.system.foreground import has_urgent_threads
from splitcast.transport.network import PeerNetwork
from splitcast.worker import history_queue
from splitcast.worker.history_loader import HistoryLoader
from splitcast.worker.history_reader import compare_span
from splitcast.worker.monitors.neighbor_problems import list_neighbor_problems
from splitcast.worker.runtime import SiteRuntime
from splitcast.worker.worker import Worker
from splitcast.worker.worker_backend import WorkerBackend
from tests.support.api import encode_post
from tests.support.cluster import wait_until
from tests.support.readings import create_block, create_sites
from tests.support.runtime import create_configurations, open_runtime


@pytest.fixture(scope="module")
def configurations(tmp_path_factory):
    return create_configurations(tmp_path_factory.mktemp("runtime"))


@pytest.fixture
def runtimes(configurations):
    with ExitStack() as stack:
        runtimes = [open_runtime(stack, configuration) for configuration in configurations]
        run_until(runtimes, lambda: runtimes[0].get_status().mode == "joint")
        yield runtimes


def run_until(runtimes, predicate):
    def run_steps():
        for runtime in runtimes:
            runtime.network.poll_connections(read_monotonic())
            runtime.run_step()
        return predicate()

    wait_until(run_steps)


def change_settings(configuration, **fields):
    return dataclasses.replace(configuration, settings=replace(configuration.settings, **fields))


def test_starting_site_is_answered_before_the_next_step_of_its_neighbor(configurations):
    with ExitStack() as stack:
        north, south = [open_runtime(stack, configuration) for configuration in configurations]

        def receive_answer():
            south.network.poll_connections(read_monotonic())
            north.network.poll_connections(read_monotonic())
            north.network.receive_frames()
            frame = north.engine.neighbors["south"].frame
            return frame and frame.receiver_incarnation == north.engine.incarnation

        wait_until(receive_answer)


def test_first_forecast_is_logged_once(configurations, caplog):
    with ExitStack() as stack, caplog.at_level(logging.INFO):
        runtimes = [open_runtime(stack, configuration) for configuration in configurations]
        run_until(runtimes, lambda: all(each.get_status().mode == "joint" for each in runtimes))
    assert caplog.messages.count("serving forecasts") == len(runtimes)


def test_served_history_accepts_readings_under_the_qualified_ids_of_a_new_manifest(tmp_path):
    configuration = create_configurations(tmp_path)[0]
    with ExitStack() as stack:
        history = open_runtime(stack, configuration).loader.history
        ids = (f"{configuration.site_id}/{history.detector_ids[0]}",)
        timestamp = (history.latest_timestamp or 1704067200) + history.parameters.interval_s
        history.add_readings(ReadingBlock(np.array([timestamp]), ids, {"flow": np.float32([[7]])}))
        assert history.latest_timestamp == timestamp


def test_fallback_changes_in_place(configurations, runtimes):
    engine = runtimes[0].engine
    runtimes[0].reconfigure(change_settings(configurations[0], fallback="strict"))
    assert runtimes[0].engine is engine and engine.publisher.is_strict


def test_model_table_configures_the_running_engine(configurations, runtimes):
    runtime = runtimes[0]
    with pytest.raises(InputError, match=r"model: unknown fields \['rate'\]"):
        runtime.reconfigure(change_settings(configurations[0], model={"rate": 0.5}))
    runtime.reconfigure(change_settings(configurations[0], model={"learning_rate": 0.001}))
    assert runtime.engine.options.model.learning_rate == 0.001


def test_new_engine_keeps_the_clock_history_and_connections(configurations, runtimes):
    runtime = runtimes[0]
    previous, connection = runtime.engine, runtime.network.edges["south"].connection
    runtime.reconfigure(change_settings(configurations[0], peer_budget_bytes_per_s=40_000))
    status = runtime.get_status()
    assert (status.problems, status.peer_budget_bytes_per_s) == ([], 40_000)
    assert runtime.engine.get_next_step_time() == pytest.approx(previous.get_next_step_time())
    assert runtime.get_forecast().step == previous.checkpoint.step
    run_until(runtimes, lambda: runtime.get_status().gradients_applied > status.gradients_applied)
    assert runtime.get_forecast().step == runtime.engine.checkpoint.step
    assert runtime.engine.history is previous.history
    assert runtime.network.edges["south"].connection is connection


def test_new_engine_ignores_a_stored_step_whose_sync_failed(configurations, runtimes, monkeypatch):
    runtime, save = runtimes[0], CheckpointStore.save

    def save_and_fail(store, steps):
        save(store, steps)
        raise StorageError("Input/output error")

    monkeypatch.setattr(CheckpointStore, "save", save_and_fail)
    run_until(runtimes, lambda: runtime.engine.commit_error)
    status = runtime.get_status()
    runtime.reconfigure(change_settings(configurations[0], peer_budget_bytes_per_s=40_000))
    new_status = runtime.get_status()
    assert (new_status.step, new_status.problems) == (status.step, status.problems)
    assert new_status.serving


def test_connections_are_polled_while_the_history_loads(tmp_path, monkeypatch):
    configuration = load_site_configuration(create_sites(tmp_path) / "north")
    block = create_block(range(0, 4000, 10), flow=7)
    with closing(ReadingStore(configuration.state_directory, 60)) as store:
        store.write_block(block, imported=True)
    loaded_timestamps = []

    def record_poll(network, deadline):
        loaded_timestamps.append(
            network.machine.protocol.receiver.publisher._history.latest_timestamp
        )

    monkeypatch.setattr(PeerNetwork, "poll_connections", record_poll)
    with ExitStack() as stack:
        history = open_runtime(stack, configuration).engine.history
    assert loaded_timestamps[0] is None and history.latest_timestamp == block.timestamps[-1]


def test_copy_beside_the_original_is_refused_and_named_at_all_three_processes(tmp_path):
    north, south = create_configurations(tmp_path)
    shutil.copytree(north.directory, tmp_path / "copy")
    copy = change_settings(load_site_configuration(tmp_path / "copy"), peer_port=0)
    with ExitStack() as stack:
        runtimes = [open_runtime(stack, configuration) for configuration in (north, south)]
        run_until(runtimes, lambda: runtimes[0].get_status().mode == "joint")
        runtimes.append(open_runtime(stack, copy))

        def list_codes():
            statuses = [runtime.get_status() for runtime in runtimes]
            return [item.code for status in statuses for item in list_neighbor_problems(status)]

        run_until(runtimes, lambda: list_codes() == ["neighbor_duplicate_identity"] * 3)
        edge, original = runtimes[1].network.edges["north"], runtimes[0]
        connection, duplicate_time = edge.connection, edge.duplicate_time
        run_until(runtimes, lambda: edge.duplicate_time > duplicate_time)
        assert edge.connection is connection and edge.incarnation == original.engine.incarnation
        assert original.get_status().mode == "joint" and not original.engine.recovery.lost_span
        original.network.close()
        del runtimes[0]
        run_until(runtimes, lambda: runtimes[1].get_status().mode == "joint")


def list_edge_states(runtimes):
    statuses = [runtime.get_status() for runtime in runtimes]
    return [(status.mode, *(n.state for n in status.neighbors.values())) for status in statuses]


def test_neighbor_with_other_slots_is_not_used_until_both_manifests_agree(configurations, runtimes):
    def add_detector(configuration):
        sites = configuration.manifest.sites
        north = replace(sites["north"], detectors=(*sites["north"].detectors, "x"))
        manifest = replace(configuration.manifest, sites=sites | {"north": north})
        return dataclasses.replace(configuration, manifest=manifest)

    connection = runtimes[0].network.edges["south"].connection
    runtimes[1].reconfigure(add_detector(configurations[1]))
    expected = [("joint", "fresh"), ("local_only", "layout_mismatch")]
    run_until(runtimes, lambda: list_edge_states(runtimes) == expected)
    runtimes[0].reconfigure(add_detector(configurations[0]))
    run_until(runtimes, lambda: list_edge_states(runtimes) == [("joint", "fresh")] * 2)
    assert runtimes[0].network.edges["south"].connection is connection


def test_revision_reaches_the_neighbor_on_the_open_connection(configurations, runtimes):
    runtime, manifest = runtimes[0], configurations[0].manifest
    model, connection = runtime.engine.model, runtime.network.edges["south"].connection
    revised = replace(manifest, revision=manifest.revision + 1)
    runtime.reconfigure(dataclasses.replace(configurations[0], manifest=revised))
    assert runtime.engine.model is model

    def get_revision():
        return runtimes[1].get_status().neighbors["north"].manifest_revision

    run_until(runtimes, lambda: get_revision() == revised.revision)
    assert runtime.network.edges["south"].connection is connection


def test_steps_continue_while_the_history_of_a_new_manifest_loads(
    configurations, runtimes, monkeypatch
):
    previous, runtime, may_load = configurations[0], runtimes[0], threading.Event()
    parameters = replace(previous.manifest.parameters, holidays=("2024-01-01",))
    changed = dataclasses.replace(
        previous, manifest=replace(previous.manifest, parameters=parameters)
    )
    worker = MagicMock(_runtime=runtime, _failures={}, _retry_time=0.0)
    worker._channel.call_method.return_value, worker._backend.configuration = (1, changed), previous
    prepare_history = HistoryLoader.prepare_history
    monkeypatch.setattr(
        HistoryLoader, "prepare_history", lambda *x: may_load.wait(30) and prepare_history(*x)
    )
    monkeypatch.setattr("splitcast.worker.worker.request_maintenance", lambda: None)
    step = runtime.engine.checkpoint.step
    Worker._follow_configuration(worker)
    run_until(runtimes, lambda: runtime.engine.checkpoint.step > step)
    assert runtime.engine.parameters != parameters
    may_load.set()
    wait_until(lambda: worker.request_reconfiguration.called)
    worker._has_new_configuration = True
    Worker._follow_configuration(worker)
    assert runtime.engine.history.parameters == parameters


def test_first_forecast_of_a_new_history_has_a_closure_that_was_declared_during_its_load(tmp_path):
    previous = create_configurations(tmp_path)[0]
    parameters = replace(previous.manifest.parameters, holidays=("2024-01-01",))
    changed = dataclasses.replace(
        previous, manifest=replace(previous.manifest, parameters=parameters)
    )
    with ExitStack() as stack:
        runtime = open_runtime(stack, previous)
        run_until([runtime], runtime.get_forecast)
        runtime.prepare_history(changed).result()
        detector_id = runtime.get_forecast().detector_ids[0]
        start, end = (datetime.now(UTC) + timedelta(hours=count) for count in (-1, 3))
        (previous.directory / "annotations.toml").write_text(
            f'[[annotations]]\nid = "x"\nkind = "closure"\ndetectors = ["{detector_id}"]\n'
            f"start = {start:%FT%TZ}\nend = {end:%FT%TZ}\n"
        )
        runtime.loader.declare_annotations(read_annotations(previous.directory))
        runtime.reconfigure(changed)
        assert list(runtime.get_forecast().detector_flags["closed"]) == [detector_id]


def test_new_history_takes_no_turn_while_it_waits_for_a_pass_of_the_loader(tmp_path):
    previous = create_configurations(tmp_path)[0]
    parameters = replace(previous.manifest.parameters, holidays=("2024-01-01",))
    changed = dataclasses.replace(
        previous, manifest=replace(previous.manifest, parameters=parameters)
    )
    with ExitStack() as stack:
        runtime, urgent_states = open_runtime(stack, previous), []
        lock = runtime.loader.lock = MagicMock()
        lock.__enter__.side_effect = lambda *_: urgent_states.append(has_urgent_threads())
        runtime.prepare_history(changed).result()
    assert set(urgent_states) == {False}


def test_new_detector_does_not_wait_for_the_comparison_of_an_import(tmp_path, monkeypatch):
    previous = create_configurations(tmp_path)[0]
    site_id, sites = previous.site_id, previous.manifest.sites
    site = replace(sites[site_id], detectors=(*sites[site_id].detectors, "new"))
    changed = dataclasses.replace(
        previous, manifest=replace(previous.manifest, sites=sites | {site_id: site})
    )
    with ExitStack() as stack:
        runtime = open_runtime(stack, previous)
        store, is_comparing, may_finish = runtime._readings, threading.Event(), threading.Event()
        store.write_block(create_block(range(4000), flow=7), imported=True)
        runtime.loader.update_blocks()
        store.write_block(create_block(range(1000), flow=8), imported=True)

        def compare_slowly(*arguments):
            is_comparing.set()
            may_finish.wait()
            return compare_span(*arguments)

        monkeypatch.setattr(history_queue, "compare_span", compare_slowly)
        stack.enter_context(ThreadPoolExecutor(1)).submit(runtime.loader.update_blocks)
        stack.callback(may_finish.set)
        assert is_comparing.wait(30)
        assert "new" in runtime.prepare_history(changed).result(timeout=30).history.detector_ids


@pytest.mark.parametrize("is_own_change", [True, False])
def test_only_a_change_of_its_own_detectors_makes_a_runtime_outdated(tmp_path, is_own_change):
    previous, neighbor = create_configurations(tmp_path)[:2]
    site_id, sites = (previous if is_own_change else neighbor).site_id, previous.manifest.sites
    site = replace(sites[site_id], detectors=(*sites[site_id].detectors, "new"))
    changed = dataclasses.replace(
        previous, manifest=replace(previous.manifest, sites=sites | {site_id: site})
    )
    with ExitStack() as stack:
        runtime = open_runtime(stack, previous)
        runtime.prepare_history(changed).result()
        assert runtime.has_outdated_detectors == is_own_change
        runtime.reconfigure(changed)
        assert not runtime.has_outdated_detectors


def test_site_that_restarts_on_a_full_disk_serves(tmp_path, monkeypatch):
    configuration, save = create_configurations(tmp_path)[0], CheckpointStore.save
    reserve_path = configuration.state_directory / "reserve"

    def save_if_space_was_released(store, steps):
        if not reserve_path.exists() or reserve_path.stat().st_size:
            raise StorageError("No space left on device")
        save(store, steps)

    for _ in range(3):
        with ExitStack() as stack:
            runtime = open_runtime(stack, configuration)
            run_until([runtime], runtime.get_forecast)
        monkeypatch.setattr(CheckpointStore, "save", save_if_space_was_released)


def test_worker_applies_a_block_that_comes_with_an_approval(configurations):
    worker = MagicMock()
    worker._backend.role = None
    # The files approve "south" and not "east".
    worker._backend.configuration = dataclasses.replace(configurations[0], peers={"east": None})
    Worker._apply_new_blocks(worker)
    assert worker._runtime.reconfigure_peers.call_args.args[0].peers.keys() == {"south"}


def test_post_may_use_qualified_and_added_ids_before_the_new_history_has_loaded(tmp_path):
    previous = create_configurations(tmp_path)[0]
    sites, detector_ids = previous.manifest.sites, ("north/a", "north/b", "north/added")
    sites = sites | {"north": replace(sites["north"], detectors=detector_ids)}
    changed = dataclasses.replace(previous, manifest=replace(previous.manifest, sites=sites))
    rows = [f"2024-01-08T07:30:00Z,{key},12\n" for key in ("north/a", "b", "north/added")]
    parser = RequestParser(lambda request: None)
    parser.feed_data(encode_post("".join(["timestamp,detector_id,flow\n", *rows]).encode()))
    with ExitStack() as stack:
        runtime, worker = open_runtime(stack, previous), MagicMock()
        worker._backend = WorkerBackend(previous, worker._channel, runtime, runtime._readings)
        worker._channel.call_method.return_value = 1, changed
        response = Worker.answer_request(worker, parser.requests[0], 1)
        [block] = runtime._readings.read_blocks(0)
    assert json.loads(response.partition(b"\r\n\r\n")[2])["accepted"] == 3
    assert set(block.detector_ids) == set(detector_ids)


def test_reverted_change_of_the_links_leaves_the_screening_as_it_was(tmp_path):
    previous = create_configurations(tmp_path)[0]
    first, second = previous.manifest.sites["north"].detectors[:2]
    links = [
        x for x in previous.manifest.links if {x.from_detector, x.to_detector} != {first, second}
    ]
    if len(links) == len(previous.manifest.links):
        links.append(Link(first, second, 500))
    changed = dataclasses.replace(previous, manifest=replace(previous.manifest, links=tuple(links)))
    with ExitStack() as stack:
        runtime = open_runtime(stack, previous)
        nearby = (block := runtime.loader.history.blocks[0]).nearby
        runtime.prepare_history(changed).result()
        runtime.reconfigure(previous)
        assert np.array_equal(block.nearby, nearby)
        runtime.reconfigure(changed)
        assert not np.array_equal(block.nearby, nearby)


@pytest.mark.parametrize(
    ("served_reading", "is_unfinished", "is_paused"),
    [(60, False, True), (120, True, True), (120, False, False), (None, False, False)],
)
def test_bulk_work_pauses_until_a_new_interval_is_served(served_reading, is_unfinished, is_paused):
    history = MagicMock(complete_timestamp=120, has_unfinished_interval=is_unfinished)
    loader = MagicMock(history=history, has_few_blocks=False)
    with patch("splitcast.worker.runtime.pause_thread", side_effect=time.sleep) as pause_thread:
        SiteRuntime.yield_to_live_readings(MagicMock(loader=loader, served_reading=served_reading))
    assert pause_thread.called == is_paused


def test_election_frees_the_previous_engine(tmp_path):
    configuration = create_configurations(tmp_path)[0]
    with ExitStack() as stack:
        runtime = open_runtime(stack, configuration)
        gc.disable()  # a steady worker causes no full collection
        stack.callback(gc.enable)
        for epoch in (1, 2):
            model = weakref.ref(runtime.engine.model)
            runtime.stop_training()
            runtime.start_training(configuration, runtime._checkpoints, epoch)
        runtime.stop_training()
        runtime.free_replaced_engine()
        assert model() is None


def test_manifest_digest_is_computed_once_per_published_manifest(configurations):
    manifest = replace(configurations[0].manifest, coordinates={"digest-test": (1.0, 2.0)})
    local = LocalManifest(**asdict(manifest), published=replace(manifest))
    with patch("splitcast.region.manifest.to_builtins", wraps=to_builtins) as convert:
        digests = [
            dataclasses.replace(configurations[0], manifest=item).manifest_digest
            for item in (manifest, local, replace(manifest, coordinates={}, links=()))
        ]
    assert convert.call_count == 2 and digests[0] == digests[1] != digests[2]


@pytest.mark.parametrize("is_trainer", [True, False])
def test_trainer_renews_and_publishes_before_it_prepares_a_new_manifest(configurations, is_trainer):
    previous, worker = configurations[0], MagicMock(_failures={}, _retry_time=0.0)
    changed = dataclasses.replace(previous, manifest=replace(previous.manifest, revision=9))
    worker._channel.call_method.return_value, worker._backend.configuration = (1, changed), previous
    worker._backend.role.is_trainer = is_trainer
    worker._renew_forecast = lambda: Worker._renew_forecast(worker)
    worker._runtime.prepare_history.return_value.done.return_value = False
    Worker._follow_configuration(worker)
    renewal = ["_runtime.renew_inputs", "_loop.publish_forecast"]
    names = [name for name, *_ in worker.method_calls if name.startswith(("_runtime", "_loop"))]
    expected = ["_runtime.reconfigure_peers", *renewal * is_trainer, "_runtime.prepare_history"]
    assert names == expected
