"""Acknowledges each MQTT message once it is durable, as readings or as a held document."""

import io
import time
from contextlib import closing
from typing import NamedTuple

import xxhash
from msgspec import msgpack
from paho.mqtt.client import MQTTMessage

from splitcast.ingest.samples.report import ParsedReadings
from splitcast.sources.documents import DocumentReader, Wait
from splitcast.sources.held_documents import HeldDocuments
from splitcast.sources.mqtt_subscription import Subscription
from splitcast.sources.polls import Poll, Polls, SourceClock, SourceError
from splitcast.sources.table_refresh import TableRefresher
from splitcast.storage.readings.pulled import UNORDERED
from splitcast.storage.readings.source_state import SavedSource

IDLE_POLL_S, BATCH_GAP_S, MAX_BATCH_DURATION_S = 1.0, 0.005, 0.5
MAX_BATCH_MESSAGE_COUNT = 1000
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.5, 30.0
REPORT_DURATION_S = 900  # of an unreadable message
MIN_WINDOW_MESSAGE_COUNT, BEHIND_AFTER_S = 10, 30.0
RECEIPTS_PREFIX, RECEIPTS_DOCUMENT_COUNT = "receipts/", 64


class _Receipt(NamedTuple):
    """Identifies a message if the broker sends it again, because its acknowledgment was lost."""

    source_time: int
    packet_id: int
    digest: int


class _Receipts:
    """Those of the newest polls. Each poll replaces the oldest of their documents."""

    def __init__(self, documents: dict[str, bytes]) -> None:
        saved = sorted(
            (msgpack.decode(content, type=list[_Receipt]), int(name.removeprefix(RECEIPTS_PREFIX)))
            for name, content in documents.items()
            if name.startswith(RECEIPTS_PREFIX)
        )
        self._receipts = {item.packet_id: item for items, _ in saved for item in items}
        self._index = saved[-1][1] if saved else 0

    def find_source_time(self, message: MQTTMessage) -> int | None:
        receipt = self._receipts.get(message.mid) if message.dup else None
        return (
            receipt.source_time if receipt and receipt.digest == _compute_digest(message) else None
        )

    def save_receipts(self, poll: Poll, inputs: list["_Input"]) -> None:
        receipts = [
            _Receipt(item.source_time, item.message.mid, _compute_digest(item.message))
            for item in inputs
            if item.message.qos and item.is_new
        ]
        if receipts:
            self._receipts |= {item.packet_id: item for item in receipts}
            self._index = (self._index + 1) % RECEIPTS_DOCUMENT_COUNT
            poll.documents[f"{RECEIPTS_PREFIX}{self._index}"] = msgpack.encode(receipts)


class _Input(NamedTuple):
    message: MQTTMessage
    source_time: int
    is_new: bool  # neither retained nor sent again
    results: list[ParsedReadings]
    wait: Wait | None


class MqttPuller:
    def __init__(self, reader: DocumentReader, saved: SavedSource, is_dry_run: bool) -> None:
        self._reader, self._is_dry_run = reader, is_dry_run
        self._table = TableRefresher(reader, is_dry_run)
        self._held = HeldDocuments(reader, saved.documents)
        self._clock, self._receipts = (
            SourceClock(saved.state.source_time),
            _Receipts(saved.documents),
        )
        self._failure: tuple[float, SourceError] | None = None  # with the end of its report
        self._previous_batch_size, self._caught_up_time = 0, time.monotonic()

    def iterate_polls(self) -> Polls:
        delay_s = MIN_RETRY_DELAY_S
        while True:
            start_time = time.monotonic()
            try:
                self._table.refresh_table()
                with closing(Subscription(self._reader.task, self._is_dry_run)) as subscription:
                    subscription.subscribe_topic()
                    while True:
                        yield from map(self._complete_poll, self._iterate_batch(subscription))
            except SourceError as error:
                was_stable = time.monotonic() - start_time > MAX_RETRY_DELAY_S
                delay_s = MIN_RETRY_DELAY_S if was_stable else min(2 * delay_s, MAX_RETRY_DELAY_S)
                self._caught_up_time = time.monotonic() + delay_s
                yield self._complete_poll(Poll(errors=[error], idle_s=delay_s))
                time.sleep(delay_s)

    def _iterate_batch(self, subscription: Subscription) -> Polls:
        self._table.refresh_table()
        yield from self._held.iterate_retries()
        subscription.check_connection()
        if not (inputs := self._receive_batch(subscription)):
            yield Poll(has_backlog=True)  # a dry run waits for the first message
        for group in _group_inputs(inputs):
            yield self._create_poll(group)
            for item in group:
                subscription.acknowledge_message(item.message)

    def _receive_batch(self, subscription: Subscription) -> list[_Input]:
        """Parse the messages that arrive without a gap, so that they share one write."""
        message = subscription.take_message(0 if self._held.has_due_entry() else IDLE_POLL_S)
        inputs, deadline = [], time.monotonic() + MAX_BATCH_DURATION_S
        while message:
            inputs.append(self._parse_message(message))
            if len(inputs) == MAX_BATCH_MESSAGE_COUNT or time.monotonic() > deadline:
                return inputs
            message = subscription.take_message(BATCH_GAP_S)
        # A broker with a backlog fills its window of unacknowledged messages in every batch.
        if len(inputs) < MIN_WINDOW_MESSAGE_COUNT or len(inputs) != self._previous_batch_size:
            self._caught_up_time = time.monotonic()
        self._previous_batch_size = len(inputs)
        return inputs

    def _parse_message(self, message: MQTTMessage) -> _Input:
        """Each message is one input. An empty one only clears a retained message."""
        reader, name, results = self._reader, f"a message on {message.topic!r:.100}", []
        # A broker sends its retained messages at each connection, however old they are.
        former_time = UNORDERED if message.retain else self._receipts.find_source_time(message)
        source_time = former_time or self._clock.create_source_time()
        try:
            if message.payload:
                document, _ = reader.open_document(io.BytesIO(message.payload), name)
                results = reader.parse_documents([document], name)
        except SourceError as error:
            self._failure = time.monotonic() + REPORT_DURATION_S, error
        return _Input(message, source_time, not former_time, results, reader.find_wait(results))

    def _create_poll(self, inputs: list[_Input]) -> Poll:
        last = inputs[-1]
        results = [result for item in inputs for result in item.results]
        poll = Poll(results, last.source_time, is_acknowledged=True)
        poll.has_backlog = not (results or self._failure)
        if last.wait:
            self._held.hold_document(poll, last.wait, bytes(last.message.payload))
        # A held document must not replace a value that a later message has repeated.
        poll.records_repetitions = bool(len(self._held))
        if last.wait or any(result.accepted_count for result in results):
            self._receipts.save_receipts(poll, inputs)
        return poll

    def _complete_poll(self, poll: Poll) -> Poll:
        if self._failure and self._failure[0] > time.monotonic():
            poll.errors.append(self._failure[1])
        poll.errors += [*self._table.errors, *self._held.list_errors()]
        if time.monotonic() - self._caught_up_time > BEHIND_AFTER_S:
            message = "messages queue at the broker, which drops those beyond its limit"
            poll.errors.append(SourceError("source_behind", message))
        return poll


def _group_inputs(inputs: list[_Input]) -> list[list[_Input]]:
    """Return the consecutive messages that can be stored as one, at the last one's source time."""
    groups: list[list[_Input]] = []
    previous_key = None
    for item in inputs:
        periods = {period_s for result in item.results for period_s in result.list_periods()}
        # The order between values of different periods is that of their writes.
        is_mergeable = (item.is_new or item.message.retain) and not item.wait and len(periods) < 2
        key = (item.is_new, periods or (previous_key and previous_key[1])) if is_mergeable else None
        if key is None or key != previous_key:
            groups.append([])
        groups[-1].append(item)
        previous_key = key
    return groups


def _compute_digest(message: MQTTMessage) -> int:
    return xxhash.xxh3_64_intdigest(
        message.payload, xxhash.xxh3_64_intdigest(message.topic.encode())
    )
