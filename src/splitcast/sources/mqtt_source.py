"""Subscribes to an MQTT topic, and acknowledges each message once its readings are durable.

The session is persistent, and all replicas of a site use the same client id. So the broker keeps
the messages of QoS 1 and 2 during a restart or a failover, and sends the unacknowledged ones again.
"""

import io
import secrets
import time
from contextlib import closing
from urllib.parse import urlsplit

import xxhash
from paho.mqtt import client as mqtt
from paho.mqtt.enums import CallbackAPIVersion, MQTTErrorCode
from paho.mqtt.reasoncodes import ReasonCode

from splitcast.sources.credentials import Credentials
from splitcast.sources.documents import DocumentReader
from splitcast.sources.http_source import SiteTableCache
from splitcast.sources.messages import SourceTask
from splitcast.sources.polls import Poll, Polls, SourceError

DEFAULT_PORTS = {"mqtt": 1883, "mqtts": 8883}
KEEPALIVE_S = 60
IDLE_POLL_S, BATCH_GAP_S, MAX_BATCH_DURATION_S = 1.0, 0.02, 0.5
MAX_BATCH_MESSAGE_COUNT = 1000
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.5, 30.0
REPORT_DURATION_S = 900  # of an unreadable message


class _Subscription:
    """One connection. The id of a message is valid only on the connection that has received it."""

    def __init__(self, task: SourceTask, is_dry_run: bool) -> None:
        settings = task.source.pull
        assert settings
        self._settings, self._address = settings, urlsplit(settings.mqtt or "")
        self._messages: list[mqtt.MQTTMessage] = []
        self._reason_codes: list[ReasonCode] = []  # of the connection, then of the subscription
        configuration = task.configuration
        identity = configuration.manifest.parameters.region_id, configuration.site_id, task.name
        digest = xxhash.xxh64_hexdigest(repr((*identity, settings.get_topic())).encode())
        self._client = client = mqtt.Client(
            CallbackAPIVersion.VERSION2,
            f"splitcast{secrets.token_hex(7) if is_dry_run else digest[:14]}",  # at most 23 bytes
            clean_session=is_dry_run,
            reconnect_on_failure=False,
            manual_ack=True,
        )
        client.on_message = lambda _, __, message: self._messages.append(message)
        client.on_connect = lambda _, __, ___, code, ____: self._reason_codes.append(code)
        client.on_subscribe = lambda _, __, ___, codes, ____: self._reason_codes.extend(codes)

    def subscribe_topic(self) -> None:
        settings, address, client = self._settings, self._address, self._client
        credentials = Credentials(settings)
        if settings.username:
            client.username_pw_set(settings.username, credentials.password or None)
        if address.scheme == "mqtts":
            client.tls_set_context(credentials.create_tls_context())
        try:
            port = address.port or DEFAULT_PORTS[address.scheme]
            client.connect(address.hostname or "", port, KEEPALIVE_S)
            client.subscribe(settings.get_topic(), qos=1)
        except OSError as error:
            message = f"cannot connect to {address.hostname!r}: {error}"
            raise SourceError("source_unreachable", message) from None
        except ValueError as error:
            raise SourceError("source_failed", f"the topic or host is invalid: {error}") from None
        deadline = time.monotonic() + settings.timeout
        while len(self._reason_codes) < 2 and not self._messages:
            self._run_client(IDLE_POLL_S)
            if time.monotonic() > deadline:
                message = f"the broker did not answer within {settings.timeout:g} s"
                raise SourceError("source_timeout", message)

    def receive_batch(self) -> list[mqtt.MQTTMessage]:
        """Return the messages that arrive without a gap, so that they share one write."""
        if not self._messages:
            self._run_client(IDLE_POLL_S)
        count, deadline = 0, time.monotonic() + MAX_BATCH_DURATION_S
        while count < len(self._messages) < MAX_BATCH_MESSAGE_COUNT and time.monotonic() < deadline:
            count = len(self._messages)
            self._run_client(BATCH_GAP_S, defers_error=True)
        messages, self._messages = self._messages, []
        return messages

    def acknowledge_messages(self, messages: list[mqtt.MQTTMessage]) -> None:
        for message in messages:
            self._client.ack(message.mid, message.qos)

    def close(self) -> None:
        self._client.disconnect()

    def _run_client(self, timeout_s: float, defers_error: bool = False) -> None:
        """With `defers_error`, only the next call raises the error of a lost connection."""
        result = self._client.loop(timeout_s)
        if refusals := [code for code in self._reason_codes if code.is_failure]:
            raise SourceError("source_refused", f"the broker answered: {refusals[0]}")
        if result != MQTTErrorCode.MQTT_ERR_SUCCESS and not defers_error:
            raise SourceError("source_unreachable", "the connection to the broker was lost")


def pull_topic(task: SourceTask, is_dry_run: bool) -> Polls:
    reader = DocumentReader(task)
    table, delay_s = SiteTableCache(task, reader), MIN_RETRY_DELAY_S
    failure: tuple[float, SourceError] | None = None  # the last one, with the end of its report
    while True:
        start_time = time.monotonic()
        try:
            table.refresh_table()
            with closing(_Subscription(task, is_dry_run)) as subscription:
                subscription.subscribe_topic()
                while True:
                    table_errors, messages = table.refresh_table(), subscription.receive_batch()
                    poll = _parse_messages(reader, messages)
                    if poll.errors:
                        failure = time.monotonic() + REPORT_DURATION_S, poll.errors[-1]
                    elif failure and failure[0] > time.monotonic():
                        poll.errors.append(failure[1])
                    poll.errors += table_errors
                    poll.has_backlog = not messages  # a dry run waits for the first message
                    table.observe_poll(poll)
                    yield poll
                    subscription.acknowledge_messages(messages)
        except SourceError as error:
            yield Poll(errors=[error])
            was_stable = time.monotonic() - start_time > MAX_RETRY_DELAY_S
            delay_s = MIN_RETRY_DELAY_S if was_stable else min(2 * delay_s, MAX_RETRY_DELAY_S)
            time.sleep(max(delay_s, error.retry_after_s))


def _parse_messages(reader: DocumentReader, messages: list[mqtt.MQTTMessage]) -> Poll:
    """Each message is one input. An empty one only clears a retained message."""
    poll, name = Poll(source_time=time.time_ns()), "a message"
    for message in (message for message in messages if message.payload):
        try:
            document, _ = reader.open_document(io.BytesIO(message.payload), name)
            poll.results += reader.parse_documents([document], name)
        except SourceError as error:
            poll.errors.append(error)
    return poll
