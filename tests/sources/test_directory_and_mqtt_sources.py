"""Files and messages are stored once, in their order, whatever is repeated after a restart."""

import gzip
import json
import os
import re

import pytest

from splitcast.sources import directory_source, mqtt_source
from splitcast.storage.readings.changes import plan_post
from tests.sources.test_http_source import create_mapping, list_codes
from tests.support import datex
from tests.support.cluster import wait_until
from tests.support.feed_servers import needs_mosquitto, run_broker
from tests.support.readings import START, create_block
from tests.support.tables import create_workbook


def format_csv(flow, minute=0):
    return f"timestamp,detector_id,flow\n{START + 60 * minute},a,{flow}\n"


def read_all_files(site):
    """Return the last poll of the next scans."""
    for _ in range(2):
        while (poll := site.run_poll()).has_backlog:
            pass
    return poll


def test_restart_does_not_replay_older_files_over_a_correction(site, tmp_path):
    (directory := tmp_path / "in").mkdir()
    for name, flow, age_s in (("z.csv", 10, 2), ("a.csv", 11, 1), ("b.csv", 12, 1)):
        (directory / name).write_text(format_csv(flow))
        os.utime(directory / name, (START - age_s, START - age_s))
    (directory / "c.csv.part").write_text(format_csv(13))
    site.start_source(directory=str(directory))
    read_all_files(site)
    assert site.get_flows() == {(0, "a"): 12}
    site.store.apply_operation(plan_post(create_block([0], flow=50)))
    (directory / "old.csv.gz").write_bytes(gzip.compress(format_csv(5, minute=1).encode()))
    os.utime(directory / "old.csv.gz", (0, 0))
    site.start_source(directory=str(directory))
    read_all_files(site)
    assert site.get_flows() == {(0, "a"): 50, (1, "a"): 5}


def test_unreadable_file_is_a_problem_until_it_is_replaced(site, tmp_path):
    (directory := tmp_path / "in").mkdir()
    (directory / "bad.json").write_text('{"readings": [')
    (directory / "good.csv").write_text(format_csv(1))
    site.start_source(directory=str(directory))
    assert [str(error) for error in read_all_files(site).errors] == ["bad.json is not readable"]
    (directory / "bad.json").write_text(format_csv(2, minute=1))
    assert not read_all_files(site).errors
    assert site.get_flows() == {(0, "a"): 1, (1, "a"): 2}


def test_failure_of_the_parser_skips_only_that_document(site, tmp_path, monkeypatch):
    (directory := tmp_path / "in").mkdir()
    (directory / "a.json").write_text("{}")
    (directory / "b.csv").write_text(format_csv(1))
    monkeypatch.setattr("splitcast.ingest.parser.read_json", lambda *_: 1 / 0)
    site.start_source(directory=str(directory))
    assert [error.code for error in read_all_files(site).errors] == ["source_malformed"]
    assert site.get_flows() == {(0, "a"): 1}


def test_site_table_in_the_directory_applies_to_older_files(site, tmp_path):
    (directory := tmp_path / "in").mkdir()
    values = [datex.Value("Flow", 600)]
    (directory / "data.xml").write_text(datex.format_measured_data(2, values))
    (directory / "table.xml").write_text(datex.format_site_table(2, values))
    site.start_source(directory=str(directory))
    assert not read_all_files(site).errors
    assert site.get_flows() == {(0, "a"): 10}


@needs_mosquitto
def test_broker_keeps_the_messages_that_were_not_stored(site, tmp_path):
    (tmp_path / "password").write_text("correct horse")
    with run_broker(tmp_path, "correct horse") as broker:
        site.start_source(mqtt=broker.url)
        assert [error.code for error in site.run_poll().errors] == ["source_refused"]
        settings = {"mqtt": broker.url, "username": "site", "password_file": f"{tmp_path}/password"}
        site.start_source(**settings)
        assert not site.run_poll().errors
        broker.publish_messages(format_csv(0))
        wait_until(lambda: site.run_poll(is_stored=False).results)
        site.start_source(**settings)  # it connects at the next poll
        payloads = [format_csv(minute, minute) for minute in range(1, 50)]
        broker.publish_messages("<broken", *payloads, format_csv(99, 49))
        expected = {(minute, "a"): minute for minute in range(49)} | {(49, "a"): 99}
        poll = wait_until(
            lambda: (poll := site.run_poll()) and site.get_flows() == expected and poll
        )
        assert [error.code for error in poll.errors] == ["source_malformed"]


def write_file(directory, name, text, age_s):
    (directory / name).write_text(text)
    os.utime(directory / name, (0, START - age_s))


def test_older_file_replaces_no_value_that_a_newer_one_has_repeated(site, tmp_path):
    (directory := tmp_path / "in").mkdir()
    site.start_source(directory=str(directory))
    parts = f"timestamp,detector_id,flow,period_s\n{START},a,4,30\n{START + 30},a,90,30\n"
    for text, age_s in ((format_csv(10), 9), (format_csv(10), 1), (format_csv(11), 5), (parts, 4)):
        write_file(directory, f"{age_s}.csv", text, age_s)
        read_all_files(site)
        assert site.get_flows() == {(0, "a"): 10}


def test_zeros_that_fill_the_rest_of_a_file_are_not_stored_later(site, tmp_path, wall_clock):
    (directory := tmp_path / "in").mkdir()
    write_file(directory, "day.csv", format_csv(5) + f"{START + 300},a,0\n", 0)
    wall_clock.now = START + 59
    site.start_source(directory=str(directory))
    read_all_files(site)
    wall_clock.now += 600
    read_all_files(site)
    assert site.get_flows() == {(0, "a"): 5}


def test_future_zeros_of_a_feed_that_is_ahead_are_stored(site, tmp_path, wall_clock):
    (directory := tmp_path / "in").mkdir()
    write_file(directory, "a.csv", format_csv(0) + f"{START + 300},a,0\n", 0)
    wall_clock.now = START - 1
    site.start_source(directory=str(directory))
    read_all_files(site)
    for wall_clock.now in (START, START + 600):
        read_all_files(site)
    assert site.get_flows() == {(0, "a"): 0, (5, "a"): 0}


def test_older_file_replaces_no_value_that_a_rewritten_one_has_repeated(site, tmp_path):
    (directory := tmp_path / "in").mkdir()
    site.start_source(directory=str(directory))
    for name, flow, age_s in (("day.csv", 10, 3), ("day.csv", 10, 1), ("late.csv", 11, 2)):
        write_file(directory, name, format_csv(flow), age_s)
        site.run_polls(lambda poll: poll.results)
    assert site.get_flows() == {(0, "a"): 10}


def test_short_backlog_is_read_in_order(site, tmp_path):
    (directory := tmp_path / "in").mkdir()
    for minute in range(5):
        write_file(directory, f"{minute}.csv", format_csv(1, minute), 1000 * (5 - minute))
    site.start_source(directory=str(directory))
    site.wait_for_flows({(4, "a"): 1})
    assert len(site.get_flows()) == 5


def test_live_file_is_read_before_a_backlog_and_beside_a_looping_link(site, tmp_path, monkeypatch):
    monkeypatch.setattr(directory_source, "MAX_ORDERED_BACKLOG_S", 0)
    (directory := tmp_path / "in").mkdir()
    (directory / "loop").symlink_to("loop")
    for minute in range(5):
        write_file(directory, f"{minute}.csv", format_csv(1, minute), 1000 * (5 - minute))
        write_file(directory, f"{minute}.md5", "0 file", 1000 * (5 - minute))
    site.start_source(directory=str(directory))
    site.run_polls(lambda poll: poll.results)
    assert site.get_flows() == {(4, "a"): 1}
    messages = [re.split("[:;]", str(error))[0] for error in read_all_files(site).errors]
    assert (messages, len(site.get_flows())) == (["cannot read loop", "3.md5 is not readable"], 5)


@needs_mosquitto
def test_batch_keeps_the_order_of_parts_and_whole_values(site, tmp_path, monkeypatch):
    monkeypatch.setattr(mqtt_source, "BATCH_DURATION_S", 0.5)
    header = "timestamp,detector_id,flow,period_s\n"
    with run_broker(tmp_path) as broker:
        site.start_source(mqtt=broker.url)
        site.run_poll()
        parts, wholes = f"{START + 60},a,4,30\n{START + 90},a,90,30\n", f"{START},a,9,60\n"
        broker.publish_messages(header + parts, header + wholes + f"{START + 60},a,11,60\n")
        site.wait_for_flows({(0, "a"): 9})
    assert site.get_flows() == {(0, "a"): 9, (1, "a"): 11}


@needs_mosquitto
def test_redelivered_and_retained_messages_replace_no_correction(site, tmp_path, monkeypatch):
    with run_broker(tmp_path) as broker:
        site.start_source(mqtt=broker.url)
        site.run_poll()
        monkeypatch.setattr(mqtt_source, "BATCH_DURATION_S", 0.5)
        broker.publish_messages(format_csv(9), retain=True)
        broker.publish_messages(format_csv(10), format_csv(11))
        site.wait_for_flows({(0, "a"): 11})  # the next poll would acknowledge them
        site.correct_flow(0, 50)
        monkeypatch.setattr(mqtt_source, "MAX_BATCH_MESSAGE_COUNT", 1)
        site.start_source(mqtt=broker.url)
        site.run_poll()
        broker.publish_messages(format_csv(1, 1))
        site.wait_for_flows({(1, "a"): 1})
    assert site.get_flows() == {(0, "a"): 50, (1, "a"): 1}


@needs_mosquitto
@pytest.mark.usefixtures("small_window")
@pytest.mark.parametrize("last_rows", [[], [{"id": "a", "t": START, "n": 9}], "<broken"])
def test_burst_is_acknowledged_unparsed_and_shares_writes(site, tmp_path, monkeypatch, last_rows):
    monkeypatch.setattr(mqtt_source, "BATCH_DURATION_S", 0.2)
    monkeypatch.setattr(mqtt_source, "MAX_QUEUE_DELAY_S", 60)
    rows = [[{"id": "a", "t": START + 60 * minute, "n": 1}] for minute in range(100)]
    last = last_rows if last_rows == "<broken" else json.dumps({"rows": last_rows})
    with run_broker(tmp_path) as broker:
        site.start_source(create_mapping(), mqtt=broker.url)
        site.run_poll()
        broker.publish_messages(*(json.dumps({"rows": item}) for item in rows), last)
        assert not any(site.run_poll().results for _ in range(3))
        site.start_source(create_mapping(), mqtt=broker.url)  # 40 are only in the store
        expected = {(minute, "a"): 1 for minute in range(100)}
        site.wait_for_flows(expected | ({(0, "a"): 9} if len(last_rows) == 1 else {}))
    site.run_polls(lambda poll: "source_unreachable" in list_codes(poll))
    assert not any("queued" in name for name in site.service.read_saved_source("feed").documents)


@needs_mosquitto
def test_restored_queue_is_not_stored_with_a_later_message(site, tmp_path, monkeypatch):
    monkeypatch.setattr(mqtt_source, "MIN_BURST_MESSAGE_COUNT", 1)
    monkeypatch.setattr(mqtt_source, "MAX_QUEUE_DELAY_S", 60)
    with run_broker(tmp_path) as broker:
        site.start_source(mqtt=broker.url)
        site.run_poll()
        broker.publish_messages(format_csv(10))
        site.run_polls(lambda poll: poll.documents)
        backup = site.copy_store()
        broker.publish_messages(format_csv(11))
        site.wait_for_flows({(0, "a"): 11})
        site.restore_store(backup)
        site.start_source(mqtt=broker.url)
        monkeypatch.setattr(mqtt_source, "BATCH_DURATION_S", 1)
        broker.publish_messages(format_csv(1, 1))
        site.wait_for_flows({(1, "a"): 1})
    assert site.get_flows() == {(0, "a"): 11, (1, "a"): 1}


@needs_mosquitto
def test_changed_topic_filter_keeps_the_queue_and_ends_the_old_filter(site, tmp_path):
    with run_broker(tmp_path) as broker:
        site.start_source(mqtt=broker.url.replace("#", "loops"))
        site.run_poll()
        site.start_source(mqtt=broker.url.replace("#", "new"))  # it connects at the next poll
        broker.publish_messages(format_csv(1))
        site.wait_for_flows({(0, "a"): 1})
        for minute, topic in enumerate(["new", "loops", "new"], 1):
            site.run_poll()
            broker.publish_messages(format_csv(1, minute), topic=f"traffic/{topic}")
        site.wait_for_flows({(3, "a"): 1})
    assert site.get_flows() == {(0, "a"): 1, (1, "a"): 1, (3, "a"): 1}


def test_rows_of_a_workbook_reach_the_period_guard(site, tmp_path):
    (directory := tmp_path / "in").mkdir()
    rows = [["timestamp", "detector_id", "flow"], ["2024-03-14T08:00:00Z", "a", 5]]
    (directory / "a.xlsx").write_bytes(create_workbook({"flows": rows}))
    site.start_source(directory=str(directory))
    (result,) = site.run_polls(lambda poll: poll.results).results
    assert [rows.tolist() for rows in result.posted_rows.unstated] == [[[0], [START]]]
