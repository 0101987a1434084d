"""Acknowledges each MQTT message once it is durable: as readings, or as a saved document."""

import io
import time
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass, field
from itertools import groupby

from msgspec import msgpack
from paho.mqtt.client import MQTTMessage

from splitcast.ingest.samples.report import ParsedReadings
from splitcast.sources.documents import DocumentReader, Wait
from splitcast.sources.held_documents import HeldDocuments
from splitcast.sources.mqtt_digests import ReceivedDigests
from splitcast.sources.mqtt_drops import DropDetector
from splitcast.sources.mqtt_records import (
    IDENTITY_NAME,
    Message,
    MessageQueue,
    Receipts,
    find_session_identity,
)
from splitcast.sources.mqtt_subscription import Subscription
from splitcast.sources.mqtt_unreadable import UnreadableMessages
from splitcast.sources.polls import ORDINARY_CAUSES, Poll, Polls, SourceClock, SourceError
from splitcast.sources.table_refresh import TableRefresher
from splitcast.storage.readings.pulled import UNORDERED
from splitcast.storage.readings.source_state import SavedSource

IDLE_POLL_S, BATCH_DURATION_S = 1.0, 0.01
MAX_BATCH_MESSAGE_COUNT, MAX_BATCH_BYTES = 1000, 250_000
MIN_BURST_MESSAGE_COUNT = 10  # in a batch; a broker may send no more until they are acknowledged
MAX_QUEUE_DELAY_S = 1.0  # after which queued messages are stored, although more keep arriving
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.5, 30.0
MAX_UNREACHABLE_DELAY_S = 2.0  # a broker that restarts without the session keeps no message for it
REPORT_DURATION_S = 900  # of an unreadable message
BEHIND_AFTER_S = 30.0
RESUMPTION_DURATION_S = 30.0  # after a connection, in which retained messages may yet arrive


@dataclass
class _Group:
    """Consecutive messages that are stored as one, at the source time of the last."""

    messages: list[Message]
    results: list[ParsedReadings]
    wait: Wait | None = None
    unreadable: list[Message] = field(default_factory=list)  # other options may read these

    def list_periods(self) -> set[int]:
        return {period_s for result in self.results for period_s in result.list_periods()}


class MqttPuller:
    def __init__(self, reader: DocumentReader, saved: SavedSource, is_dry_run: bool) -> None:
        self._reader, self._is_dry_run = reader, is_dry_run
        self._table = TableRefresher(reader, is_dry_run)
        self._held = HeldDocuments(reader, saved.documents)
        self._unreadable = UnreadableMessages(reader, saved.documents)
        self._clock = SourceClock(saved.state.source_time)
        self._receipts, self._queue = Receipts(saved.documents), MessageQueue(saved.documents)
        self._identity = None if is_dry_run else find_session_identity(reader.task, saved.documents)
        self._saved_identity = saved.documents.get(IDENTITY_NAME)
        identity = self._identity and msgpack.encode(self._identity)
        self._digests = ReceivedDigests(saved, self._saved_identity not in (None, identity))
        self._retained_time = UNORDERED  # the source time of new retained messages
        self._resumption_end_time = 0.0
        self._drops = DropDetector()
        self._failure: tuple[float, SourceError] | None = None  # with the end of its report
        self._window_size = 0  # of the largest batch
        # The monotonic times at which the broker and the queue last had no backlog
        self._broker_empty_time = self._queue_empty_time = time.monotonic()
        self._queue_due_time = 0.0

    def iterate_polls(self) -> Polls:
        delay_s = MIN_RETRY_DELAY_S
        while True:
            start_time = time.monotonic()
            try:
                self._table.refresh_table()
                with closing(Subscription(self._reader.settings, self._identity)) as subscription:
                    # The first connection gets retained messages of any age.
                    if self._digests:
                        self._retained_time = self._clock.create_source_time()
                        self._resumption_end_time = time.monotonic() + RESUMPTION_DURATION_S
                    self._drops.reset_sequence()
                    subscription.subscribe_topic()
                    if subscription.is_new_session and self._saved_identity and self._identity:
                        self._drops.record_lost_session()
                    while True:
                        yield from map(self._complete_poll, self._iterate_batch(subscription))
            except SourceError as error:
                is_unreachable = error.code == "source_unreachable"
                max_delay_s = MAX_UNREACHABLE_DELAY_S if is_unreachable else MAX_RETRY_DELAY_S
                was_stable = time.monotonic() - start_time > MAX_RETRY_DELAY_S
                delay_s = MIN_RETRY_DELAY_S if was_stable else min(2 * delay_s, max_delay_s)
                while self._queue:
                    yield from map(self._complete_poll, self._iterate_queued_polls())
                yield from map(self._complete_poll, self._held.iterate_retries())
                self._broker_empty_time = self._queue_empty_time = time.monotonic() + delay_s
                yield self._complete_poll(Poll(errors=[error], idle_s=delay_s))
                time.sleep(delay_s)

    def _iterate_batch(self, subscription: Subscription) -> Polls:
        self._table.refresh_table()
        yield from self._held.iterate_retries()
        yield from self._unreadable.iterate_retries()
        if subscription.request_withheld_messages():
            self._drops.resume_sequence()
        subscription.check_connection()
        packets = self._receive_batch(subscription)
        batch_digests = set[int]()
        messages = [self._convert_packet(packet, batch_digests) for packet in packets]
        is_burst = len(messages) >= MIN_BURST_MESSAGE_COUNT and not self._is_dry_run
        if not messages:
            poll = Poll(has_backlog=True)  # a dry run waits for the first message
            self._unreadable.observe_messages(poll, [])
            yield poll
        elif (is_burst or self._queue) and self._queue.has_room(messages):
            if not self._queue:
                self._queue_due_time = time.monotonic() + MAX_QUEUE_DELAY_S
            poll = Poll(source_time=self._clock.create_source_time())
            self._queue.save_messages(poll, messages)
            self._save_receipts(poll, messages)
            yield poll
            subscription.acknowledge_messages(packets)
        else:
            while self._queue:
                yield from self._iterate_queued_polls()
            for group in self._parse_messages(messages):
                poll = self._create_poll(group)
                if group.wait or any(result.accepted_count for result in group.results):
                    self._save_receipts(poll, group.messages)
                yield poll
                subscription.acknowledge_messages(packets[: len(group.messages)])
                del packets[: len(group.messages)]
        if self._queue and (not is_burst or time.monotonic() > self._queue_due_time):
            yield from self._iterate_queued_polls()
        if not self._queue:
            self._queue_empty_time = time.monotonic()

    def _save_receipts(self, poll: Poll, messages: list[Message]) -> None:
        self._receipts.save_receipts(poll, messages)
        self._digests.save_digests(poll, messages, self._clock.create_source_time())

    def _receive_batch(self, subscription: Subscription) -> list[MQTTMessage]:
        """Return the messages that arrive together, so that they share one write."""
        is_busy = self._queue or self._held.has_due_entry() or self._unreadable.has_due_message()
        packet = subscription.take_message(BATCH_DURATION_S if is_busy else IDLE_POLL_S)
        packets, size, deadline = [], 0, time.monotonic() + BATCH_DURATION_S
        while packet:
            packets.append(packet)
            if self._drops.observe_packet_id(packet.mid):
                self._digests.record_dropped_messages()
            size += len(packet.payload)
            if len(packets) == MAX_BATCH_MESSAGE_COUNT or size > MAX_BATCH_BYTES:
                return packets
            packet = subscription.take_message(max(deadline - time.monotonic(), 0))
        # A broker with a backlog fills its window of unacknowledged messages in every batch.
        if len(packets) < max(self._window_size, MIN_BURST_MESSAGE_COUNT):
            self._broker_empty_time = time.monotonic()
        self._window_size = max(self._window_size, len(packets))
        return packets

    def _convert_packet(self, packet: MQTTMessage, batch_digests: set[int]) -> Message:
        """`batch_digests` are those of the earlier messages of its batch. It adds its own."""
        message = Message(
            UNORDERED, False, packet.mid, packet.topic, bytes(packet.payload), packet.retain
        )
        digest = message.compute_digest()
        is_known = digest in batch_digests or digest in self._digests
        batch_digests.add(digest)
        if packet.retain:  # a broker sends it at each connection, however old it is
            return message if is_known else message._replace(source_time=self._retained_time)
        if packet.dup and (source_time := self._receipts.find_source_time(message)):
            return message._replace(source_time=source_time)
        return message._replace(source_time=self._clock.create_source_time(), is_new=True)

    def _iterate_queued_polls(self) -> Polls:
        messages, names = self._queue.take_messages()
        groups = self._parse_messages(messages)
        for group in groups:
            poll = self._create_poll(group)
            poll.deleted_names += names if group is groups[-1] else []
            yield poll
        self._queue_due_time = time.monotonic() + MAX_QUEUE_DELAY_S

    def _parse_messages(self, messages: list[Message]) -> list[_Group]:
        groups: list[_Group] = []
        for _, items in groupby(messages, Message.get_order_key):
            periods = None  # of the last group, if it can be extended
            for group in map(self._check_retained_group, self._parse_run(list(items))):
                own_periods, is_mergeable = group.list_periods(), not group.wait
                key = group.messages[-1].get_order_key()
                if groups and groups[-1].messages[-1].get_order_key() != key:
                    periods = None
                # The order between values of different periods is that of their writes.
                if is_mergeable and periods is not None and len(periods | own_periods) < 2:
                    groups[-1].messages += group.messages
                    groups[-1].results += group.results
                    groups[-1].unreadable += group.unreadable
                    periods |= own_periods
                else:
                    groups.append(group)
                    periods = own_periods if is_mergeable else None
        return groups

    def _check_retained_group(self, group: _Group) -> _Group:
        """Remove the source time of retained messages whose digests may have been forgotten."""
        if group.messages[-1].is_retained:
            # The newest reading of each message is at least the oldest one of the group.
            poll = Poll(group.results)
            is_single = len(group.messages) == 1
            timestamp = poll.find_newest_timestamp() if is_single else poll.find_oldest_timestamp()
            if not self._digests.covers_timestamp(timestamp):
                group.messages = [x._replace(source_time=UNORDERED) for x in group.messages]
        return group

    def _parse_run(self, messages: list[Message]) -> Iterator[_Group]:
        """Each message is one input. An empty one only clears a retained message."""
        reader = self._reader
        if len(messages) >= MIN_BURST_MESSAGE_COUNT:
            payloads = [message.payload for message in messages if message.payload]
            if result := reader.parse_independent_documents(payloads):
                yield _Group(messages, [result])
                return
        for message in messages:
            name, results, is_unreadable = f"a message on {message.topic!r:.100}", [], False
            try:
                if message.payload:
                    document, _ = reader.open_document(io.BytesIO(message.payload), name)
                    results = reader.parse_documents([document], name)
            except SourceError as error:
                self._failure, is_unreadable = (time.monotonic() + REPORT_DURATION_S, error), True
            wait = reader.find_wait(results)
            causes = {cause for item in results for cause in item.rejection_counts}
            is_unreadable |= bool(causes - ORDINARY_CAUSES - {"future"}) and not (
                wait or any(item.accepted_count for item in results)
            )
            yield _Group([message], results, wait, [message] * is_unreadable)

    def _create_poll(self, group: _Group) -> Poll:
        last = group.messages[-1]
        poll = Poll(group.results, last.source_time, is_acknowledged=True)
        poll.has_backlog = not (group.results or self._failure)
        if group.wait:
            self._held.hold_document(poll, group.wait, last.payload)
        else:
            unreadable = set(group.unreadable)
            self._unreadable.observe_messages(
                poll, [message for message in group.messages if message not in unreadable]
            )
        for message in group.unreadable:
            self._unreadable.save_message(poll, message)
        # No held or retained message may replace a value that a later message has repeated.
        is_resuming = last.is_new and time.monotonic() < self._resumption_end_time
        poll.records_repetitions = bool(self._held) or is_resuming
        return poll

    def _complete_poll(self, poll: Poll) -> Poll:
        # A filter that the broker has refused is not saved, since it may refuse to remove it too.
        if (
            self._identity
            and not poll.errors
            and (content := msgpack.encode(self._identity)) != self._saved_identity
        ):
            poll.documents[IDENTITY_NAME] = self._saved_identity = content
        if self._failure and self._failure[0] > time.monotonic():
            poll.errors.append(self._failure[1])
        poll.errors += [*self._table.errors, *self._held.list_errors(), *self._drops.list_errors()]
        if time.monotonic() - min(self._broker_empty_time, self._queue_empty_time) > BEHIND_AFTER_S:
            message = "messages arrive faster than they are stored, so the broker may drop some"
            poll.errors.append(SourceError("source_behind", message))
        return poll
