"""One connection to an MQTT broker. A thread runs it, so that slow parsing misses no keepalive."""

import secrets
import socket
import threading
from collections import deque
from typing import Any
from urllib.parse import urlsplit

from paho.mqtt import client as mqtt
from paho.mqtt.enums import CallbackAPIVersion
from paho.mqtt.reasoncodes import ReasonCode

from splitcast.ingest.samples.pull_settings import PullSettings
from splitcast.sources.credentials import Credentials
from splitcast.sources.mqtt_records import SessionIdentity
from splitcast.sources.polls import SourceError

DEFAULT_PORTS = {"mqtt": 1883, "mqtts": 8883}
KEEPALIVE_S = 60
CLOSE_TIMEOUT_S = 2.0
MAX_QUEUED_BYTES = 128_000_000  # a broker limits only the messages of QoS 1 and 2
MESSAGE_OVERHEAD_BYTES = 2000


class Subscription:
    """The session is persistent, and all replicas of a site use the same client id.

    So the broker keeps the messages of QoS 1 and 2 during a restart or a failover, and sends the
    unacknowledged ones again.
    """

    def __init__(self, settings: PullSettings, identity: SessionIdentity | None) -> None:
        """Without `identity`, it has a temporary session of its own."""
        self._former_topics = (
            [x for x in identity.topics if x != settings.get_topic()] if identity else []
        )
        self._settings, self._address = settings, urlsplit(settings.mqtt or "")
        self._condition = threading.Condition()  # for the fields below
        self._messages: deque[mqtt.MQTTMessage] = deque()
        self._queued_bytes, self._is_closed = 0, False
        self._reason_codes: list[ReasonCode] = []  # of the connection, then of the subscription
        self._thread: threading.Thread | None = None
        self._client = client = mqtt.Client(
            CallbackAPIVersion.VERSION2,
            identity.client_id if identity else f"splitcast{secrets.token_hex(7)}",
            clean_session=identity is None,
            reconnect_on_failure=False,
            manual_ack=True,
        )
        client.on_message = lambda _, __, message: self._add_message(message)
        client.on_connect = lambda _, __, ___, code, ____: self._add_reason_codes([code])
        client.on_subscribe = lambda _, __, ___, codes, ____: self._add_reason_codes(codes)
        client.on_socket_open = lambda _, __, connection: _disable_nagle(connection)
        client.on_disconnect = lambda *_: self._mark_closed()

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
            if self._former_topics:
                client.unsubscribe(self._former_topics)
        except OSError as error:
            message = f"cannot connect to {address.hostname!r}: {error}"
            raise SourceError("source_unreachable", message) from None
        except ValueError as error:
            raise SourceError("source_failed", f"the topic or host is invalid: {error}") from None
        client.loop_start()
        self._thread = client._thread  # it ends without a callback if paho raises an exception
        with self._condition:
            if not self._condition.wait_for(
                lambda: len(self._reason_codes) > 1 or self._messages or self._is_closed,
                settings.timeout,
            ):
                message = f"the broker did not answer within {settings.timeout:g} s"
                raise SourceError("source_timeout", message)

    def check_connection(self) -> None:
        """Raise SourceError if the connection has ended, and its messages have been taken."""
        is_running = self._thread and self._thread.is_alive() and not self._is_closed
        with self._condition:
            if refusals := [code for code in self._reason_codes if code.is_failure]:
                raise SourceError("source_refused", f"the broker answered: {refusals[0]}")
            if not (self._messages or is_running):
                raise SourceError("source_unreachable", "the connection to the broker was lost")

    def take_message(self, timeout_s: float) -> mqtt.MQTTMessage | None:
        with self._condition:
            self._condition.wait_for(lambda: self._messages or self._is_closed, timeout_s)
            if not self._messages:
                return None
            message = self._messages.popleft()
            self._queued_bytes -= len(message.payload) + MESSAGE_OVERHEAD_BYTES
            self._condition.notify_all()
            return message

    def acknowledge_messages(self, messages: list[mqtt.MQTTMessage]) -> None:
        """Call it in the order of arrival."""
        for message in messages:
            self._client.ack(message.mid, message.qos)

    def close(self) -> None:
        self._mark_closed()
        self._client.disconnect()
        if self._thread:
            self._thread.join(CLOSE_TIMEOUT_S)

    def _add_message(self, message: mqtt.MQTTMessage) -> None:
        with self._condition:
            self._condition.wait_for(
                lambda: self._queued_bytes < MAX_QUEUED_BYTES or self._is_closed
            )
            self._messages.append(message)
            self._queued_bytes += len(message.payload) + MESSAGE_OVERHEAD_BYTES
            self._condition.notify_all()

    def _add_reason_codes(self, codes: list[ReasonCode]) -> None:
        with self._condition:
            self._reason_codes += codes
            self._condition.notify_all()

    def _mark_closed(self) -> None:
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()


def _disable_nagle(connection: Any) -> None:
    """The broker waits for each acknowledgment, which Nagle's algorithm would delay by 40 ms."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
