"""Three real replicas in one process, whose workers are the test's thread and plain stores."""

import asyncio
import math
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from splitcast.cluster.inventory import build_inventory
from splitcast.engine.checkpoint import AuditRecord, Checkpoint, PendingStep
from splitcast.errors import CorruptStoreError, InputError, StorageError
from splitcast.ipc import shared_publication
from splitcast.ipc.channel import Channel
from splitcast.ipc.publication import Publication, PublicationEncoder
from splitcast.ipc.shared_record import SharedRecord
from splitcast.replica import replica as replica_module
from splitcast.replica.command_writer import ReplicatedCommandWriter
from splitcast.replica.commands import ChangeReadings, build_readings_command
from splitcast.replica.replica import Replica
from splitcast.replica.role import ReplicaRole
from splitcast.replica.service import ReplicaService
from splitcast.replica.snapshots import SnapshotTransfer
from splitcast.replica.stores import StoreAccess
from splitcast.replication import applier
from splitcast.replication.leader import Leader
from splitcast.replication.messages import Step
from splitcast.replication.timing import Timing
from splitcast.schema.problems import Problem
from splitcast.settings.replica_settings import read_replica_settings
from splitcast.settings.site_configuration import load_site_configuration
from splitcast.storage.readings.changes import plan_post
from splitcast.storage.readings.state_machine import StateMachine
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.replica_log.store import ReplicaLogStore
from splitcast.storage.steps.checkpoints import CheckpointStore
from splitcast.system.clocks import read_monotonic
from tests.support.api import build_forecast, build_status
from tests.support.cluster import create_two_site_region, wait_until
from tests.support.engine import EngineDriver
from tests.support.readings import START, create_flows

FALLBACK = build_forecast(mode="local_only", neighbor_steps={})


def start_thread(name, function):
    threading.Thread(target=function, name=name, daemon=True).start()


async def start_replica(directory, stack):
    loop, configuration = asyncio.get_running_loop(), load_site_configuration(directory)
    server_channel, channel = Channel(loop), Channel(loop, ThreadPoolExecutor())
    for end, connection in zip((server_channel, channel), socket.socketpair(), strict=True):
        await loop.create_unix_connection(lambda end=end: end, sock=connection)
    checkpoints = stack.enter_context(closing(CheckpointStore(directory / "state")))
    readings = stack.enter_context(closing(ReadingStore(directory / "state", 60)))
    records, settings = (SharedRecord(), SharedRecord()), read_replica_settings(directory)
    replica = Replica(
        configuration, settings, server_channel, records, read_monotonic(), list, bool, build_status
    )
    engine = SimpleNamespace(get_pending_fallback=lambda: FALLBACK)
    runtime = SimpleNamespace(engine=engine, stop_training=list, renew_during_outage=bool)
    access, waited = StoreAccess(checkpoints, readings), threading.Event()
    role = ReplicaRole(channel, records[1], runtime, checkpoints, waited.set)
    server_channel.add_target(replica)
    for target in (access, role):
        channel.add_target(target)
    replica.start_threads(start_thread)
    replica.attach_worker(access.build_mark())
    return SimpleNamespace(
        access=access,
        configuration=configuration,
        replica=replica,
        role=role,
        writer=ReplicatedCommandWriter(channel, readings),
        channel=channel,
        readings=readings,
        waited=waited,
    )


@pytest.fixture(scope="module")
def replicas(tmp_path_factory):
    region = create_two_site_region(tmp_path_factory.mktemp("region"), "--site-replicas", "a", 3)
    loop = asyncio.new_event_loop()
    start_thread("loop", loop.run_forever)
    with ExitStack() as stack:
        starts = [
            start_replica(Path(each.directory), stack)
            for each in build_inventory(region)[0].replicas
        ]
        yield [asyncio.run_coroutine_threadsafe(start, loop).result() for start in starts]
        loop.call_soon_threadsafe(loop.stop)


@pytest.fixture
def trainer(replicas):
    found = wait_until(lambda: next((each for each in replicas if each.role.get_lease()[0]), None))
    found.role.epoch = found.role.get_lease()[0]
    return found


def call_on_loop(replica, function, *arguments):
    async def call_function():
        return function(*arguments)

    return asyncio.run_coroutine_threadsafe(call_function(), replica._service.loop).result()


def get_forecast(replica):
    return call_on_loop(replica, replica.get_forecast)


def post_flow(flow, timestamp=START):
    return plan_post(create_flows({(timestamp, "a0"): flow}))


def read_flow(replica, timestamp=START):
    (block,) = replica.readings.read_blocks(timestamp, end=timestamp + 60)
    return block.values["flow"][0, block.detector_ids.index("a0")]


def create_successor(monkeypatch, runtime, is_takeover=True, is_serving=True):
    """Return its role and a forecast's detectors, which it has inherited and loaded."""
    driver = EngineDriver().start_serving()
    forecast, checkpoint = driver.get_forecast(), driver.engine.checkpoint
    lease = Mock()
    lease.publication.forecast = PublicationEncoder().encode_saved_publication(forecast, checkpoint)
    service = Mock(node=Mock(is_takeover=is_takeover), lease=lease if is_serving else None)
    channel = Mock(call_method=lambda method: method(Mock(_service=service)))
    runtime.engine.recovery.remembered_record.epoch = 0
    role = ReplicaRole(channel, Mock(), runtime, Mock(), Mock())
    role.get_lease, role._can_start_engine, role.role_changed = lambda: (1, 99.0), bool, Mock()
    role._record_served_forecast = Mock()
    monkeypatch.setattr("splitcast.replica.role.request_maintenance", list)
    return role, forecast.detector_ids


def count_engine_starts(monkeypatch, role, now):
    monkeypatch.setattr("splitcast.replica.role.read_monotonic", lambda: now)
    role.wait_for_training(Mock(), Mock())
    return role._runtime.start_training.call_count


@pytest.mark.parametrize(
    ("is_takeover", "is_serving", "is_loaded", "has_new_detectors", "expected_counts"),
    [
        (True, True, False, False, [0, 0]),
        (True, True, True, True, [0, 0]),
        (True, True, True, False, [1, 1]),
        (False, True, False, False, [1, 1]),
        (True, False, False, False, [1, 1]),
        (True, False, True, True, [0, 0]),
        (True, True, False, True, [0, 0]),
    ],
)
def test_loading_successor_keeps_the_inherited_forecast(
    monkeypatch, is_takeover, is_serving, is_loaded, has_new_detectors, expected_counts
):
    runtime = Mock(network=None, has_outdated_detectors=has_new_detectors)
    runtime.loader.history.blocks = [Mock(is_loaded=is_loaded)]
    role, detector_ids = create_successor(monkeypatch, runtime, is_takeover, is_serving)
    runtime.loader.history.detector_ids = detector_ids
    assert [count_engine_starts(monkeypatch, role, now) for now in (0.0, 15.0)] == expected_counts


def test_successor_does_not_serve_the_detectors_of_an_earlier_manifest(monkeypatch):
    runtime = Mock(network=None, has_outdated_detectors=False)
    runtime.loader.history.blocks, runtime.loader.history.detector_ids = [], ("former",)
    role, detector_ids = create_successor(monkeypatch, runtime)
    assert count_engine_starts(monkeypatch, role, 0.0) == 0  # its server has not read the change
    runtime.has_outdated_detectors = True
    assert count_engine_starts(monkeypatch, role, 60.0) == 0
    assert role.is_elected  # so it pulls the sources
    runtime.has_outdated_detectors, runtime.loader.history.detector_ids = False, detector_ids
    assert count_engine_starts(monkeypatch, role, 61.0) == 1


def test_successor_that_has_loaded_a_change_before_its_predecessor_starts_at_once(monkeypatch):
    runtime = Mock(network=None, has_outdated_detectors=False)
    role, detector_ids = create_successor(monkeypatch, runtime)
    runtime.loader.history.blocks, runtime.loader.history.detector_ids = [], detector_ids
    role.get_lease = lambda: (0, 0.0)
    assert count_engine_starts(monkeypatch, role, 0.0) == 0
    role.get_lease, runtime.loader.history.detector_ids = lambda: (1, 99.0), (*detector_ids, "new")
    assert count_engine_starts(monkeypatch, role, 1.0) == 1


def test_change_of_detectors_makes_no_running_trainer_hand_over():
    channel, runtime = Mock(), Mock(has_outdated_detectors=False)
    runtime.loader.history.blocks = []
    role = ReplicaRole(channel, Mock(), runtime, Mock(), Mock())
    role._report_loading()
    role.epoch, runtime.has_outdated_detectors = 1, True
    role._report_loading()
    role.epoch = 0
    role._report_loading()
    faults = [call.args[1] for call in channel.send_notification.call_args_list]
    assert faults == [None, "loading_detectors"]


def test_replica_reports_missing_blocks_before_changed_detectors():
    channel, runtime, block = Mock(), Mock(), Mock()
    runtime.loader.history.blocks = [block]
    role = ReplicaRole(channel, Mock(), runtime, Mock(), Mock())
    for is_loaded, is_outdated in [(False, True), (True, True), (True, False)]:
        block.is_loaded, runtime.has_outdated_detectors = is_loaded, is_outdated
        role._report_loading()
    faults = [call.args[1] for call in channel.send_notification.call_args_list]
    assert faults == ["loading_history", "loading_detectors", None]


def test_step_is_saved_only_once_a_majority_has_written_it(trainer, monkeypatch):
    disk_ready, write_log = threading.Event(), ReplicaLogStore.write_log

    def write_when_ready(store, write):
        if trainer.readings.environment.directory.parent not in store._directory.parents:
            disk_ready.wait()
        write_log(store, write)

    monkeypatch.setattr(ReplicaLogStore, "write_log", write_when_ready)
    fields = {"update_count": 1, "model_id": 1, "model_state": {}, "region_time": 0, "wall_time": 0}
    pending = PendingStep(Checkpoint(step=100, **fields), AuditRecord(100, 1, 1, 0, [], []))
    with ThreadPoolExecutor() as executor:
        saving = executor.submit(trainer.role.save, [pending])
        wait_until(lambda: trainer.waited.is_set() or saving.done())
        is_saved_early = saving.done()
        disk_ready.set()
        saving.result()
    assert not is_saved_early


def test_forecast_falls_back_when_an_input_expires_and_ends_with_the_lease(
    replicas, trainer, monkeypatch
):
    contents = PublicationEncoder().encode_contents(FALLBACK, build_forecast())

    def wait_for_mode(replica, mode, input_validity_s):
        publication = Publication(
            *contents, step=100, expiry_time=read_monotonic() + input_validity_s
        )
        trainer.role.publish_forecast(trainer.role.epoch, publication)
        wait_until(
            lambda: (each := get_forecast(replica)) and each.content.summary.mode == mode, 10
        )

    for each in replicas:
        wait_for_mode(each.replica, "partial", 60)
        wait_for_mode(each.replica, "local_only", -1)
    for module in (replica_module, shared_publication):
        monkeypatch.setattr(module, "read_monotonic", lambda: read_monotonic() + 1)
    for each in replicas:  # as after a pause, before the event loop has run
        assert get_forecast(each.replica) is None
        assert not each.replica.has_current_access()


def test_tags_keep_their_content_across_steps_until_an_input_expires(trainer):
    contents = PublicationEncoder().encode_contents(FALLBACK, build_forecast())

    def publish_step(step, input_validity_s):
        publication = Publication(
            *contents, step=step, expiry_time=read_monotonic() + input_validity_s
        )
        trainer.role.publish_forecast(trainer.role.epoch, publication)
        return wait_until(
            lambda: (tags := get_forecast(trainer.replica)) and tags.step == step and tags
        )

    first, second, expired = publish_step(101, 60), publish_step(102, 60), publish_step(103, -1)
    assert first.content is second.content is not expired.content


def test_repeated_proposal_does_not_overwrite_a_correction(replicas, trainer):
    commit_command = partial(trainer.channel.call_method, Replica.commit_command)
    commit_command(first := build_readings_command(post_flow(1)))
    trainer.writer.apply_operation(post_flow(2))
    commit_command(first)
    assert read_flow(trainer) == 2


def test_command_that_raises_fails_alone(replicas, trainer, monkeypatch):
    apply_operation = StateMachine.apply_operation

    def fail_for_marker(machine, operation):
        if operation.block.values["flow"][0, 0] == 13:
            raise ZeroDivisionError
        return apply_operation(machine, operation)

    monkeypatch.setattr(StateMachine, "apply_operation", fail_for_marker)
    timestamp = int(time.time()) // 60 * 60 - 86_400
    for number, each in enumerate(replicas):
        with pytest.raises(InputError, match="ZeroDivisionError"):
            each.writer.apply_operation(post_flow(13, timestamp))
        each.writer.apply_operation(post_flow(number, timestamp))
        assert read_flow(each, timestamp) == number


def test_follower_that_waits_for_a_snapshot_does_not_answer_from_its_stores(
    replicas, trainer, monkeypatch
):
    follower = next(each for each in replicas if each is not trainer)
    core, node = trainer.replica._service.core, follower.replica._service.node
    timestamp, send_append = START + 3600, Leader._send_append
    has_current_stores = partial(follower.channel.call_method, Replica.wait_for_stores)
    wait_until(has_current_stores)

    async def fail_transfer(transfer, follower):
        raise StorageError("no space for a second copy")

    def send_to_others(leader, name, *arguments):
        if name != node.name:
            send_append(leader, name, *arguments)

    monkeypatch.setattr(SnapshotTransfer, "fetch_snapshot", fail_transfer)
    with monkeypatch.context() as partition:
        partition.setattr(Leader, "_send_append", send_to_others)
        partition.setattr(applier, "FOLLOWER_TIMEOUT_S", 0)
        partition.setattr(core.applier, "_retention", applier.Retention(entry_count=0))
        trainer.writer.apply_operation(post_flow(7, timestamp))
        core.applier.request_flush()
        wait_until(lambda: core.node.log.base.index > node.log.last_index)
    wait_until(lambda: node.follower.needs_snapshot and follower.replica.has_current_access())
    assert not has_current_stores()

    monkeypatch.undo()
    wait_until(has_current_stores)
    assert read_flow(follower, timestamp) == 7


def test_follower_with_a_stalled_disk_does_not_answer_from_its_stores(
    replicas, trainer, monkeypatch
):
    follower = next(each for each in replicas if each is not trainer)
    store, disk_ready = follower.replica._service.log_writer.store, threading.Event()
    has_current_stores = partial(follower.channel.call_method, Replica.wait_for_stores)
    write_log, node = store.write_log, follower.replica._service.node
    wait_until(has_current_stores)
    monkeypatch.setattr(store, "write_log", lambda write: disk_ready.wait() and write_log(write))
    try:
        trainer.writer.apply_operation(post_flow(9))
        wait_until(lambda: node.log.commit_index > node.log.durable_index)
        assert not has_current_stores()
    finally:
        disk_ready.set()
    wait_until(has_current_stores)
    assert read_flow(follower) == 9


def test_request_outlasts_a_slow_update_of_the_files(trainer, monkeypatch):
    configuration, disk_ready = trainer.replica.configuration, threading.Event()
    wait_until(lambda: configuration.has_current_files)
    monkeypatch.setattr(configuration.files, "write_values", lambda *_: disk_ready.wait())
    loop, configuration.written = configuration.service.loop, None
    try:
        waiting = asyncio.run_coroutine_threadsafe(configuration.wait_for_files(), loop)
        with pytest.raises(TimeoutError):
            waiting.result(timeout=2.5)
        disk_ready.set()
        waiting.result()
    finally:
        monkeypatch.undo()
        disk_ready.set()
        configuration.update_needed.set()


def test_query_outlasts_a_slow_write_of_the_log(replicas, trainer, monkeypatch):
    follower = next(each for each in replicas if each is not trainer)
    store, disk_ready = follower.replica._service.log_writer.store, threading.Event()
    write_log, node = store.write_log, follower.replica._service.node
    monkeypatch.setattr(replica_module, "DISK_TIMEOUT_S", 60, raising=False)
    monkeypatch.setattr(store, "write_log", lambda write: disk_ready.wait() and write_log(write))
    with ThreadPoolExecutor() as executor:
        try:
            trainer.writer.apply_operation(post_flow(10))
            wait_until(lambda: node.health.get_present_fault(read_monotonic()) == "slow_disk")
            waiting = executor.submit(follower.channel.call_method, Replica.wait_for_stores)
            with pytest.raises(TimeoutError):
                waiting.result(timeout=0.2)
        finally:
            disk_ready.set()
        assert waiting.result()


def test_worker_reports_weights_that_it_cannot_load(replicas, trainer, monkeypatch):
    follower = next(each for each in replicas if each is not trainer)
    health = follower.replica._service.node.health
    monkeypatch.setattr(health, "start_failure_time", -math.inf)
    settings = SimpleNamespace(model={"weights": "absent.npz"})
    configuration = SimpleNamespace(settings=settings, directory=Path())
    assert not follower.role._can_start_engine(configuration)
    wait_until(lambda: health.start_failure_time > 0)


def test_oversized_command_is_refused(trainer):
    with pytest.raises(InputError, match="send fewer readings"):
        trainer.channel.call_method(Replica.commit_command, ChangeReadings("id", bytes(17 << 20)))


def test_status_has_the_served_step_and_the_problems_of_its_own_worker(replicas, trainer):
    contents = PublicationEncoder().encode_contents(FALLBACK, build_forecast())
    status = replace(build_status(), step=200, problem_details=[])
    publication = Publication(*contents, msgpack.encode(status), step=200)
    trainer.role.publish_forecast(trainer.role.epoch, publication)
    problem = Problem("archive_lost", "warning", "", "")
    for each in replicas:
        wait_until(lambda each=each: getattr(get_forecast(each.replica), "step", 0) == 200)
        reported = call_on_loop(
            each.replica,
            each.replica.build_status,
            replace(status, step=201, problem_details=[problem]),
        )
        assert reported.step == 200
        assert each is trainer or problem.code in [item.code for item in reported.problem_details]


def test_follower_names_the_trainer_in_the_problems_of_its_worker(replicas, trainer):
    contents = PublicationEncoder().encode_contents(FALLBACK, build_forecast())
    problems = [Problem(code, "warning", code, "") for code in ("archive_lost", "feed_stale")]
    status = replace(build_status(), step=201, problem_details=problems)
    publication = Publication(*contents, msgpack.encode(status), step=201)
    trainer.role.publish_forecast(trainer.role.epoch, publication)
    follower = next(each.replica for each in replicas if each is not trainer)
    wait_until(lambda: getattr(get_forecast(follower), "step", 0) == 201)
    reported = call_on_loop(
        follower, follower.build_status, replace(status, problem_details=[])
    ).problem_details
    subjects = {problem.code: problem.subject for problem in reported}
    assert subjects["archive_lost"] == read_replica_settings(trainer.configuration.directory).name
    assert not subjects["feed_stale"]


def test_corrupt_log_store_is_written_anew(replicas, trainer, monkeypatch):
    follower = next(each for each in replicas if each is not trainer)
    writer, log = follower.replica._service.log_writer, follower.replica._service.node.log

    def fail_write(write):
        raise CorruptStoreError("a page is damaged")

    monkeypatch.setattr(writer.store, "write_log", fail_write)
    follower.writer.apply_operation(post_flow(11))
    assert read_flow(follower) == 11
    wait_until(lambda: writer.store.load_log().get_last_position() == log.get_last_position())


def test_follower_that_gets_leases_but_no_entries_does_not_answer_from_its_stores(
    replicas, trainer, monkeypatch
):
    follower = next(each for each in replicas if each is not trainer)
    node, may_receive = follower.replica._service.node, Leader._may_receive_entries
    has_current_stores = partial(follower.channel.call_method, Replica.wait_for_stores)
    wait_until(has_current_stores)
    monkeypatch.setattr(
        Leader,
        "_may_receive_entries",
        lambda self, key: key != node.name and may_receive(self, key),
    )
    trainer.writer.apply_operation(post_flow(12))
    wait_until(lambda: not has_current_stores() and follower.replica.has_current_access(), 20)


@pytest.mark.parametrize("fault", [None, "worker_stalled"])  # which leaves no successor
def test_step_of_a_wrong_wall_clock_does_not_enter_the_log(replicas, trainer, monkeypatch, fault):
    service = trainer.replica._service
    monkeypatch.setattr(service.node.health, "get_present_fault", lambda _: None)
    for each in replicas:
        monkeypatch.setattr(each.replica._service.node.health, "get_recent_fault", lambda _: fault)
    followers = service.node.leader.followers.values()
    wait_until(lambda: all(each.acknowledgment.fault == fault for each in followers))
    observe_health = service._observe_health

    def observe_jumped_clock(now):
        observe_health(now)
        service.node.health.wall_offset += 3600

    async def propose_after_jump():
        monkeypatch.setattr(service, "_observe_health", observe_jumped_clock)
        return await service.propose_step(trainer.role.epoch, Step(300, b"", ()), b"")

    assert asyncio.run_coroutine_threadsafe(propose_after_jump(), service.loop).result() is None


def test_idle_replica_observes_its_worker_before_it_counts_as_stalled():
    service, ready = MagicMock(_timer_deadline=math.inf), MagicMock(deadline=1000, read_lease=None)
    ready.access_lease.expiry = 0
    ReplicaService._perform_ready(service, ready, 0)
    assert service.loop.call_later.call_args.args[0] < Timing.progress_timeout_s / 2


def test_slow_plan_of_a_change_does_not_block_the_event_loop(trainer):
    configuration, loop_ran = trainer.replica.configuration, threading.Event()
    loop = configuration.service.loop

    def plan_edits(_):
        loop.call_soon_threadsafe(loop_ran.set)
        assert loop_ran.wait(10)
        return {}

    asyncio.run_coroutine_threadsafe(configuration.commit_plan(plan_edits), loop).result()
