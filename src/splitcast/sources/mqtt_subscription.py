"""The connection to an MQTT broker. A thread runs it, so that slow parsing misses no keepalive."""

import secrets
import socket
import threading
import time
from collections import deque
from typing import Any
from urllib.parse import urlsplit

from paho.mqtt import client as mqtt
from paho.mqtt.enums import CallbackAPIVersion, MQTTProtocolVersion
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from paho.mqtt.reasoncodes import ReasonCode
from paho.mqtt.subscribeoptions import SubscribeOptions

from splitcast.ingest.samples.pull_settings import PullSettings
from splitcast.sources.credentials import Credentials
from splitcast.sources.mqtt_drops import WithholdingDetector
from splitcast.sources.mqtt_records import RECEIVE_MAXIMUM, SessionIdentity
from splitcast.sources.polls import SourceError

DEFAULT_PORTS = {"mqtt": 1883, "mqtts": 8883}
KEEPALIVE_S = 60
CLOSE_TIMEOUT_S = 2.0
VERSION_TIMEOUT_S = 10.0  # for the answer to a CONNECT of MQTT 5, which an old broker may ignore
ACKNOWLEDGMENT_DELAY_S = 0.1  # in which a broker reads the acknowledgments of a batch
NO_SESSION_EXPIRY = 0xFFFF_FFFF
UNSUPPORTED_VERSION = "Unsupported protocol version"
CLEAR_ANSWERS = ("Success", "Bad user name or password", "Not authorized", UNSUPPORTED_VERSION)
MAX_QUEUED_BYTES = 128_000_000  # a broker limits only the messages of QoS 1 and 2
MESSAGE_OVERHEAD_BYTES = 2000


class Subscription:
    """The session is persistent, and all replicas of a site use the same client id.

    So the broker keeps the messages of QoS 1 and 2 during a restart or a failover, and sends the
    unacknowledged ones again. With MQTT 5 it sends up to RECEIVE_MAXIMUM before the first is
    acknowledged, so its own queue stays empty while a write stalls.
    """

    def __init__(self, settings: PullSettings, identity: SessionIdentity | None) -> None:
        """Without `identity`, it has a temporary session of its own."""
        self._former_topics = (
            [x for x in identity.topics if x != settings.get_topic()] if identity else []
        )
        self._settings, self._address = settings, urlsplit(settings.mqtt or "")
        self._identity, self._protocol = identity, MQTTProtocolVersion.MQTTv5
        self._condition = threading.Condition()  # for the fields below
        self._client: mqtt.Client | None = None  # the callbacks of any other one are ignored
        self._thread: threading.Thread | None = None
        self._messages: deque[mqtt.MQTTMessage] = deque()
        self._queued_bytes, self._is_closed = 0, False
        self._reason_codes: list[ReasonCode] = []  # of the connection, then of the subscription
        self._withholding = WithholdingDetector()
        self.is_new_session = False  # the broker had none for the client id

    def subscribe_topic(self) -> None:
        """Use MQTT 5, or MQTT 3.1.1 if the broker does not accept that."""
        if (code := self._try_version_5()) is None or code == UNSUPPORTED_VERSION:
            self._use_version_3()
            # The broker may only have been busy, so it gets another attempt now that it answers.
            is_accepted = self._reason_codes and not self._reason_codes[0].is_failure
            if (
                code is None
                and is_accepted
                and self._try_version_5() in (None, UNSUPPORTED_VERSION)
            ):
                self._use_version_3()
        self._wait_for_subscription()

    def request_withheld_messages(self) -> bool:
        """Connect again if the broker may have withheld messages, and return whether it did.

        Call it when all messages that were taken are acknowledged. The new connection replaces
        the old one at the broker, which would apply its limit for offline clients in between.
        """
        with self._condition:
            if not self._withholding.may_have_withheld() or self._needs_connection():
                return False
        client, thread, deadline = self._client, self._thread, time.monotonic() + CLOSE_TIMEOUT_S
        assert client
        while client.want_write() and time.monotonic() < deadline:
            time.sleep(ACKNOWLEDGMENT_DELAY_S / 10)
        time.sleep(ACKNOWLEDGMENT_DELAY_S)
        with self._condition:
            if self._needs_connection():
                return False
            self._client = None
        try:
            self._connect_client(SubscribeOptions.RETAIN_SEND_IF_NEW_SUB)
            self._wait_for_subscription()
        finally:
            _disconnect_client(client, thread)
        return True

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
            self._condition.wait_for(
                lambda: self._messages or self._is_closed or self._withholding.has_gap, timeout_s
            )
            if not self._messages:
                return None
            message = self._messages.popleft()
            self._queued_bytes -= len(message.payload) + MESSAGE_OVERHEAD_BYTES
            self._condition.notify_all()
            return message

    def acknowledge_messages(self, messages: list[mqtt.MQTTMessage]) -> None:
        """Call it in the order of arrival."""
        assert self._client
        for message in messages:
            self._client.ack(message.mid, message.qos)

    def close(self) -> None:
        with self._condition:
            client, self._client = self._client, None
            self._condition.notify_all()
        if client:
            _disconnect_client(client, self._thread)

    def _try_version_5(self) -> str | None:
        """Return the name of the broker's answer, unless that may stem from an old broker."""
        self._replace_connection(MQTTProtocolVersion.MQTTv5)
        with self._condition:
            timeout_s = min(self._settings.timeout, VERSION_TIMEOUT_S)
            self._condition.wait_for(lambda: self._reason_codes or self._is_closed, timeout_s)
            name = str(self._reason_codes[0]) if self._reason_codes else None
        return name if name in CLEAR_ANSWERS else None

    def _use_version_3(self) -> None:
        self._replace_connection(MQTTProtocolVersion.MQTTv311)
        self._wait_for_subscription()

    def _replace_connection(self, protocol: MQTTProtocolVersion) -> None:
        self.close()
        with self._condition:  # the broker sends the others again
            self._messages = deque(x for x in self._messages if not (x.qos or x.retain))
            sizes = (len(x.payload) + MESSAGE_OVERHEAD_BYTES for x in self._messages)
            self._queued_bytes, self._protocol = sum(sizes), protocol
        self._connect_client(SubscribeOptions.RETAIN_SEND_ON_SUBSCRIBE)

    def _needs_connection(self) -> bool:
        """Whether it has yet to acknowledge a message, or its end is yet to be reported."""
        return self._is_closed or any(message.qos for message in self._messages)

    def _connect_client(self, retain_handling: int) -> None:
        settings, address, client = self._settings, self._address, self._create_client()
        with self._condition:
            self._client, self._thread, self._is_closed = client, None, False
            self._reason_codes, self._withholding = [], WithholdingDetector()
        try:
            host, port = address.hostname or "", address.port or DEFAULT_PORTS[address.scheme]
            if self._protocol == MQTTProtocolVersion.MQTTv5:
                is_clean, properties = self._identity is None, self._create_properties()
                client.connect(host, port, KEEPALIVE_S, clean_start=is_clean, properties=properties)
                options = SubscribeOptions(qos=1, retainHandling=retain_handling)
                client.subscribe(settings.get_topic(), options=options)
            else:
                client.connect(host, port, KEEPALIVE_S)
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

    def _create_client(self) -> mqtt.Client:
        identity, is_version_5 = self._identity, self._protocol == MQTTProtocolVersion.MQTTv5
        client = mqtt.Client(
            CallbackAPIVersion.VERSION2,
            identity.client_id if identity else f"splitcast{secrets.token_hex(7)}",
            clean_session=None if is_version_5 else identity is None,
            protocol=self._protocol,
            reconnect_on_failure=False,
            manual_ack=True,
        )
        client.on_message = lambda sender, _, message: self._add_message(sender, message)
        client.on_connect = lambda sender, _, flags, code, __: self._add_codes(
            sender, [code], not (flags.session_present or code.is_failure)
        )
        client.on_subscribe = lambda sender, _, __, codes, ___: self._add_codes(sender, codes)
        client.on_socket_open = lambda _, __, connection: _disable_nagle(connection)
        client.on_disconnect = lambda sender, *_: self._mark_closed(sender)
        credentials = Credentials(self._settings)
        if self._settings.username:
            client.username_pw_set(self._settings.username, credentials.password or None)
        if self._address.scheme == "mqtts":
            client.tls_set_context(credentials.create_tls_context())
        return client

    def _create_properties(self) -> Properties:
        properties = Properties(PacketTypes.CONNECT)  # type: ignore[no-untyped-call]
        if self._identity:
            properties.SessionExpiryInterval = NO_SESSION_EXPIRY
            properties.ReceiveMaximum = RECEIVE_MAXIMUM
        return properties

    def _wait_for_subscription(self) -> None:
        timeout_s = self._settings.timeout
        with self._condition:
            if not self._condition.wait_for(
                lambda: len(self._reason_codes) > 1 or self._messages or self._is_closed, timeout_s
            ):
                message = f"the broker did not answer within {timeout_s:g} s"
                raise SourceError("source_timeout", message)

    def _add_message(self, sender: mqtt.Client, message: mqtt.MQTTMessage) -> None:
        with self._condition:
            self._condition.wait_for(
                lambda: self._queued_bytes < MAX_QUEUED_BYTES or sender is not self._client
            )
            if sender is not self._client:
                return
            if message.qos and self._identity and self._protocol == MQTTProtocolVersion.MQTTv5:
                self._withholding.observe_packet(message.mid, len(message.payload))
            # After a gap, the next connection brings the messages of QoS 1 in their order.
            if not (message.qos and self._withholding.has_gap):
                self._messages.append(message)
                self._queued_bytes += len(message.payload) + MESSAGE_OVERHEAD_BYTES
            self._condition.notify_all()

    def _add_codes(
        self, sender: mqtt.Client, codes: list[ReasonCode], is_new_session: bool = False
    ) -> None:
        with self._condition:
            self._reason_codes += codes if sender is self._client else []
            self.is_new_session |= is_new_session
            self._condition.notify_all()

    def _mark_closed(self, sender: mqtt.Client) -> None:
        with self._condition:
            self._is_closed |= sender is self._client
            self._condition.notify_all()


def _disconnect_client(client: mqtt.Client, thread: threading.Thread | None) -> None:
    client.disconnect()
    if thread:
        thread.join(CLOSE_TIMEOUT_S)


def _disable_nagle(connection: Any) -> None:
    """The broker waits for each acknowledgment, which Nagle's algorithm would delay by 40 ms."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
