"""What an MQTT source saves in the reading store about its session and its messages."""

from collections import deque
from typing import NamedTuple

import xxhash
from msgspec import msgpack

from splitcast.sources.messages import SourceTask
from splitcast.sources.polls import Poll

IDENTITY_NAME = "session"
RECEIVE_MAXIMUM = 20_000  # of unacknowledged messages; 30 s of the largest site's 30 s feed
RECEIPTS_PREFIX, MAX_RECEIPTS_DOCUMENT_COUNT = "receipts/", 1024
QUEUE_PREFIX, MAX_QUEUE_BYTES = "queued/", 32_000_000
MAX_SLICE_MESSAGE_COUNT, MAX_SLICE_BYTES = 2000, 1_000_000


class SessionIdentity(NamedTuple):
    """A changed topic filter keeps the client id, and so the broker's queue."""

    client_id: str
    topics: list[str]  # all filters that the session may have


def find_session_identity(task: SourceTask, documents: dict[str, bytes]) -> SessionIdentity:
    assert task.source.pull
    configuration, topic = task.configuration, task.source.pull.get_topic()
    if content := documents.get(IDENTITY_NAME):
        saved = msgpack.decode(content, type=SessionIdentity)
        return saved._replace(topics=sorted({*saved.topics, topic}))
    key = configuration.manifest.parameters.region_id, configuration.site_id, task.name, topic
    digest = xxhash.xxh64_hexdigest(repr(key).encode())
    return SessionIdentity(f"splitcast{digest[:14]}", [topic])  # at most 23 bytes


class Message(NamedTuple):
    source_time: int
    is_new: bool  # neither retained nor sent again
    packet_id: int  # 0 with QoS 0
    topic: str
    payload: bytes
    is_retained: bool = False

    def get_order_key(self) -> int | None:
        """Consecutive messages with the same key can be stored at the source time of the last."""
        return None if self.is_new else self.source_time

    def compute_digest(self) -> int:
        return xxhash.xxh3_64_intdigest(self.payload, xxhash.xxh3_64_intdigest(self.topic.encode()))


class _Receipt(NamedTuple):
    source_time: int
    packet_id: int
    digest: int


class Receipts:
    """Identifies the newest messages if the broker sends them again, for a lost acknowledgment.

    Each poll adds a document, and deletes those that the newest RECEIVE_MAXIMUM do not need.
    """

    def __init__(self, documents: dict[str, bytes]) -> None:
        saved = sorted(
            (msgpack.decode(content, type=list[_Receipt]), name)
            for name, content in documents.items()
            if name.startswith(RECEIPTS_PREFIX)
        )
        self._receipts = {item.packet_id: item for items, _ in saved for item in items}
        self._documents = deque((name, len(items)) for items, name in saved)
        self._count = sum(count for _, count in self._documents)

    def find_source_time(self, message: Message) -> int | None:
        receipt = self._receipts.get(message.packet_id)
        is_same = receipt and receipt.digest == message.compute_digest()
        return receipt.source_time if receipt and is_same else None

    def save_receipts(self, poll: Poll, messages: list[Message]) -> None:
        receipts = [
            _Receipt(message.source_time, message.packet_id, message.compute_digest())
            for message in messages
            if message.packet_id and message.is_new
        ]
        if not receipts:
            return
        self._receipts |= {item.packet_id: item for item in receipts}
        name, documents = f"{RECEIPTS_PREFIX}{receipts[0].source_time}", self._documents
        poll.documents[name] = msgpack.encode(receipts)
        while documents and (
            len(documents) >= MAX_RECEIPTS_DOCUMENT_COUNT
            or self._count - documents[0][1] >= RECEIVE_MAXIMUM
        ):
            oldest_name, count = documents.popleft()
            poll.deleted_names.append(oldest_name)
            self._count -= count
        documents.append((name, len(receipts)))
        self._count += len(receipts)


class MessageQueue:
    """Messages that are saved unparsed, so that many of them can share one write of readings.

    A broker sends only a few messages until they are acknowledged, and that write may be slow.
    """

    def __init__(self, documents: dict[str, bytes]) -> None:
        names = sorted(name for name in documents if name.startswith(QUEUE_PREFIX))
        self._documents = deque((name, documents[name]) for name in names)
        self._byte_count = sum(len(content) for _, content in self._documents)
        self._last_source_time = 0  # of the last document that this process has saved

    def __len__(self) -> int:
        return len(self._documents)

    def has_room(self, messages: list[Message]) -> bool:
        size = sum(len(message.payload) for message in messages)
        return size <= MAX_SLICE_BYTES and self._byte_count + size <= MAX_QUEUE_BYTES

    def save_messages(self, poll: Poll, messages: list[Message]) -> None:
        """The source time of `poll` must be new."""
        previous_time = self._last_source_time if self._documents else 0
        name = f"{QUEUE_PREFIX}{poll.source_time:020}/{previous_time:020}"
        content, self._last_source_time = msgpack.encode(messages), poll.source_time
        poll.documents[name] = content
        self._documents.append((name, content))
        self._byte_count += len(content)

    def take_messages(self) -> tuple[list[Message], list[str]]:
        """Return the oldest ones, and the documents to delete once they are stored.

        No other message has come between them. A restore may add documents that are long stored,
        so each name ends with the source time of the document that it directly follows.
        """
        messages, names, size = list[Message](), list[str](), 0
        while (
            self._documents and len(messages) < MAX_SLICE_MESSAGE_COUNT and size < MAX_SLICE_BYTES
        ):
            if names and self._documents[0][0].split("/")[-1] != names[-1].split("/")[1]:
                break
            name, content = self._documents.popleft()
            messages += msgpack.decode(content, type=list[Message])
            names.append(name)
            size += len(content)
        self._byte_count -= size
        return messages, names
