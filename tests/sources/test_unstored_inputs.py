"""An input that cannot be read or stored now is kept, if its feed will not send it again."""

import json
from types import SimpleNamespace

import pytest

from splitcast.ingest.samples.pull_settings import PullSettings
from splitcast.ingest.samples.source import Source
from splitcast.sources import http_source, mqtt_unreadable, process
from splitcast.sources.credentials import Credentials
from splitcast.sources.messages import ReadSavedSource, ReportProblems, SourceTask
from splitcast.sources.polls import ProblemTracker
from tests.sources.test_directory_and_mqtt_sources import format_csv
from tests.sources.test_http_source import create_mapping
from tests.support.feed_servers import format_reply, needs_mosquitto, run_broker, run_feed_server
from tests.support.readings import START, create_configuration


@needs_mosquitto
@pytest.mark.parametrize(
    "fields", [{"format": "xml"}, {"time": "id"}, {"detector": "t"}, {"records": "items"}]
)
@pytest.mark.parametrize("max_count", [2, 10])
def test_unreadable_messages_are_stored_once_the_mapping_is_corrected(
    site, tmp_path, monkeypatch, fields, max_count
):
    def publish_flow(minute, flow):
        rows = [{"id": "a", "t": START + 60 * minute, "n": flow}]
        broker.publish_messages(json.dumps({"rows": rows}))
        site.run_polls(lambda poll: poll.is_acknowledged)
        site.run_poll()

    monkeypatch.setattr(mqtt_unreadable, "MAX_MESSAGE_COUNT", max_count)
    with run_broker(tmp_path) as broker:
        site.start_source(create_mapping(**fields), mqtt=broker.url)
        site.run_poll()
        for minute, flow in ((0, 1), (1, 2), (1, 3)):
            publish_flow(minute, flow)
        site.start_source(create_mapping(**fields, where="n"), mqtt=broker.url)
        site.run_poll()
        site.start_source(create_mapping(), mqtt=broker.url)
        site.run_polls(lambda poll: not poll.results)
    assert site.get_flows() == {(1, "a"): 3} | ({(0, "a"): 1} if max_count > 2 else {})
    assert not any("unreadable" in x for x in site.service.read_saved_source("feed").documents)


@needs_mosquitto
@pytest.mark.parametrize("is_silent", [False, True])
def test_messages_without_a_value_are_kept_once_no_other_has_one(
    site, tmp_path, monkeypatch, is_silent
):
    monkeypatch.setattr(mqtt_unreadable, "MAX_MISSING_S", 600)
    with run_broker(tmp_path) as broker:
        site.start_source(create_mapping(), mqtt=broker.url)
        site.run_poll()
        for minute, key in enumerate(["n", "count", "count"]):  # the feed renames its field
            broker.publish_messages(
                json.dumps({"rows": [{"id": "a", "t": START + 60 * minute, key: 5}]})
            )
            site.run_polls(lambda poll: poll.is_acknowledged)
        monkeypatch.setattr(mqtt_unreadable, "MAX_MISSING_S", 0 if is_silent else 600)
        site.run_poll()
        flow = {"value": "count", "unit": "veh/interval"}
        site.start_source(create_mapping(flow=flow), mqtt=broker.url)
        site.run_polls(lambda poll: not poll.results)
    assert len(site.get_flows()) == (3 if is_silent else 1)


@pytest.mark.parametrize(("max_bytes", "minutes"), [(10**6, range(11)), (0, [0, 1, 10])])
@pytest.mark.parametrize("has_session", [False, True])
def test_url_without_history_is_polled_while_writes_fail(
    site, monkeypatch, max_bytes, minutes, has_session
):
    def call_worker(message):
        if isinstance(message, ReadSavedSource):
            return site.service.read_saved_source("feed")
        if isinstance(message, ReportProblems):
            if clock.monotonic() > 600:
                raise EOFError
            assert clock.monotonic() > 590
            return None
        is_writable = (
            has_session and message.pull.update.begins_session
        ) or clock.monotonic() > 590
        return is_writable and not site.store_message(message).is_conflict

    clock = http_source.time
    monkeypatch.setattr(process, "time", SimpleNamespace(**vars(clock)))
    monkeypatch.setattr(process, "MAX_UNSTORED_BYTES", max_bytes)
    with run_feed_server(
        lambda _: format_reply(format_csv(5, min(round(clock.monotonic() / 60), 10)))
    ) as feed:
        source = Source(pull=PullSettings(url=feed.url, every=60))
        task = SourceTask("feed", source, create_configuration())
        with pytest.raises(EOFError):
            process.store_polls(task, call_worker, ProblemTracker("feed"))
    assert site.get_flows() == {(minute, "a"): 5 for minute in minutes}


@pytest.mark.parametrize("text", ["two+words%2B", "two%2Bwords%252B", "two%20words+"])
def test_secret_is_found_in_each_spelling_of_its_space(tmp_path, text):
    (path := tmp_path / "secret").write_text("two words+")
    settings = PullSettings(url="http://127.0.0.1/{{key}}", every=60, secrets={"key": str(path)})
    assert Credentials(settings).contains_secret(f"http://127.0.0.1:1/?key={text}")


@needs_mosquitto
def test_messages_of_dead_and_other_detectors_evict_no_unreadable_one(site, tmp_path, monkeypatch):
    monkeypatch.setattr(mqtt_unreadable, "MAX_MESSAGE_COUNT", 3)
    monkeypatch.setattr(mqtt_unreadable, "MAX_MISSING_S", 0)
    rows = [{"id": "a", "t": START, "n": 1}, {"id": "a", "t": "never", "n": 1}]
    for minute in range(1, 5):
        rows += [{"id": x, "t": START + 60 * minute, "n": n} for x, n in (("x", 1), ("b", None))]
    with run_broker(tmp_path) as broker:
        site.start_source(create_mapping(), mqtt=broker.url)
        site.run_poll()
        for row in rows:
            broker.publish_messages(json.dumps({"rows": [row]}))
            site.run_polls(lambda poll: poll.is_acknowledged)
    documents = site.service.read_saved_source("feed").documents
    kept = [json.loads(x)["rows"][0] for name, x in sorted(documents.items()) if "unread" in name]
    assert kept == [rows[1], rows[-3], rows[-1]]
