"""Under random faults, the store has what a feed last sent, with the operator's changes on top."""

import os
import random
from contextlib import contextmanager
from itertools import count

import pytest

from splitcast.sources import mqtt_source
from splitcast.storage.readings.operations import ExpireReadings
from tests.sources.test_http_source import get_query
from tests.sources.test_repeated_values import delete_minute
from tests.support.feed_servers import format_reply, needs_mosquitto, run_broker, run_feed_server
from tests.support.readings import START

CELLS = [(minute, detector_id) for minute in (60, 61, 100) for detector_id in "ab"]
EXPIRING_CELL, MARKER_CELL = (0, "a"), (101, "a")


def format_flows(flows):
    rows = (f"{START + 60 * minute},{name},{flow}\n" for (minute, name), flow in flows.items())
    return "timestamp,detector_id,flow\n" + "".join(rows)


@contextmanager
def run_url_feed(directory, generator):
    published = {}

    def answer_request(request):
        since = int(get_query(request)["since"])
        flows = {x: flow for x, flow in published.items() if START + 60 * x[0] >= since}
        return format_reply(format_flows(flows))

    with run_feed_server(answer_request) as feed:
        settings = {"url": feed.url + "/?since={{since:unix}}", "overlap": 30_000}
        yield settings, lambda documents: [published.update(flows) for flows in documents]


@contextmanager
def run_directory_feed(directory, generator):
    (incoming := directory / "incoming").mkdir()
    numbers = count(1)

    def publish_documents(documents):
        for flows in documents:
            (path := incoming / f"{generator.random()}.csv").write_text(format_flows(flows))
            os.utime(path, (0, START + 100 * next(numbers)))

    yield {"directory": str(incoming)}, publish_documents


@contextmanager
def run_mqtt_feed(directory, generator):
    def publish_documents(documents):
        for flows in documents:
            is_retained = EXPIRING_CELL in flows or generator.random() < 0.3
            topic = f"traffic/{'old' if EXPIRING_CELL in flows else generator.randrange(3)}"
            broker.publish_messages(format_flows(flows), retain=is_retained, topic=topic)

    with run_broker(directory) as broker:
        yield {"mqtt": broker.url}, publish_documents


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "run_feed",
    [run_url_feed, run_directory_feed, pytest.param(run_mqtt_feed, marks=needs_mosquitto)],
)
def test_store_equals_the_model(site, tmp_path, wall_clock, monkeypatch, run_feed, seed):
    monkeypatch.setattr(mqtt_source, "MIN_BURST_MESSAGE_COUNT", 2 + 4 * seed)
    generator, new_flows, sent, expected = random.Random(seed), count(1), {}, {}
    right_time = wall_clock.now

    def create_document():
        """It repeats some values, and revises others."""
        flows = {}
        for cell in generator.sample(CELLS, 2):
            if cell not in sent or generator.random() < 0.5:
                sent[cell] = expected[cell] = next(new_flows)
            flows[cell] = sent[cell]
        return flows

    def publish_and_wait(documents, inject_fault=lambda: None):
        """The last message is then stored, and not yet acknowledged."""
        expected[MARKER_CELL] = next(new_flows)
        publish_documents([*documents, {MARKER_CELL: expected[MARKER_CELL]}])
        inject_fault()
        site.run_polls(
            lambda poll: (
                site.get_flows().get(MARKER_CELL) == expected[MARKER_CELL]
                and not poll.errors
                and ("directory" not in settings or not poll.has_backlog)
            )
        )

    def restart_source():
        site.start_source(**settings)

    def pause_trainer():
        """Its successor stores a revision, and it then resumes with what it has parsed."""
        while not (poll := site.run_poll(is_stored=False)).results:
            if message := site.create_message(poll):
                site.store_message(message)
        message = site.create_message(poll)
        restart_source()
        publish_and_wait([create_document()])
        site.store_message(message._replace(pull=message.pull._replace(source_time=1 << 62)))

    def start_with_late_clock():
        wall_clock.now = START + 61 * 60 - 1
        restart_source()
        site.run_polls(lambda poll: any("future" in x.rejection_counts for x in poll.results))
        site.run_poll()
        if generator.random() < 0.5:
            restart_source()
        wall_clock.now = right_time

    def restore_backup():
        site.replace_store(site.copy_store())
        restart_source()

    with run_feed(tmp_path, generator) as (settings, publish_documents):
        restart_source()
        site.run_poll()
        expected[EXPIRING_CELL] = 5
        publish_and_wait([{EXPIRING_CELL: 5}])
        faults = [restart_source, pause_trainer, start_with_late_clock, restore_backup, bool]
        for step in range(20):
            documents = [create_document() for _ in range(generator.randrange(1, 4))]
            publish_and_wait(documents, generator.choice(faults) if step > 1 else bool)
            assert site.get_flows() == expected, step
            if step == 0:
                operation = ExpireReadings(time=wall_clock.now, start=0, end=START + 1)
                site.store.apply_operation(operation)
                del expected[EXPIRING_CELL]
            wall_clock.now = right_time + generator.choice([0, 0, 600, 3000])
            minute, detector_id = cell = generator.choice(sorted(sent))
            if generator.random() < 0.7:
                expected[cell] = 1000 + step
                site.correct_flow(minute, expected[cell], detector_id)
            else:
                delete_minute(site.store, *cell)
                expected.pop(cell, None)
    site.store.verify_content()
