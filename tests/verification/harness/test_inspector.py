"""Feeds the inspector with packets of real TLS sessions, built in memory."""

import ssl
import struct
from contextlib import suppress

import pytest

from splitcast.protocol.codec import FrameEncoder, encode_hello
from splitcast.protocol.messages import Hello, Message
from splitcast.region.certificates import generate_peer_identity
from tests.support.frames import GRADIENT, LIVE, RENEWAL, TRAINING, create_frame, create_message
from verification.harness.inspector import ACK, SYN, PacketInspector
from verification.harness.markers import MARKER_FLOWS
from verification.harness.network import FIRST_SITE_ADDRESS
from verification.harness.tls_stream import KeyLog, StreamError
from verification.harness.wire_format import RecordParser
from verification.region import Region, Site


def encode_frame(*messages: Message) -> bytes:
    return FrameEncoder(0.5).encode_frame(create_frame(messages=messages))


FRAME = encode_frame(*(create_message(kind, 0) for kind in (LIVE, TRAINING, GRADIENT, GRADIENT)))


class Endpoint:
    def __init__(self, context: ssl.SSLContext, site_index: int, peer_index: int) -> None:
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server_side=site_index > 0)
        self.indexes = (site_index, peer_index)
        self.sequence = 2**32 - 2000  # wraps during the session

    def build_packet(self, payload: bytes, flags: int = ACK) -> bytes:
        addresses = [int(FIRST_SITE_ADDRESS) + index for index in self.indexes]
        headers = struct.pack("!BxH5xB2xII", 0x45, 40 + len(payload), 6, *addresses)
        headers += struct.pack("!HHI4xBB6x", *self.indexes, self.sequence % 2**32, 0x50, flags)
        self.sequence += len(payload) + bool(flags & SYN)
        return headers + payload

    def encrypt_plaintext(self, plaintext: bytes) -> list[bytes]:
        self.tls.write(plaintext)
        return [self.build_packet(part) for part in iter(lambda: self.outgoing.read(500), b"")]


@pytest.fixture
def session(tmp_path) -> tuple[PacketInspector, Endpoint, Endpoint]:
    key, certificate, key_log = (tmp_path / name for name in ("key", "certificate", "key_log"))
    identity = generate_peer_identity()
    key.write_text(identity.key_pem)
    certificate.write_text(identity.certificate_pem)
    contexts = [ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)]
    for context in contexts:
        context.check_hostname, context.keylog_filename = False, key_log
        context.load_cert_chain(certificate, key)
        context.load_verify_locations(certificate)
    neighbors = {"a": ["b"], "b": ["a", "c"], "c": ["b"]}
    sites = [
        Site(name, f"http://{FIRST_SITE_ADDRESS + index}", "", "", ids, [], "", None)
        for index, (name, ids) in enumerate(neighbors.items())
    ]
    inspector = PacketInspector(Region(sites, 0, 0.5, 60), KeyLog(key_log))
    client, server = Endpoint(contexts[0], 0, 1), Endpoint(contexts[1], 1, 0)
    packets = [client.build_packet(b"", SYN), server.build_packet(b"", SYN | ACK)]
    for sender, receiver in [(client, server), (server, client)] * 2:
        with suppress(ssl.SSLWantReadError):
            sender.tls.do_handshake()
        while data := sender.outgoing.read(1448):
            receiver.incoming.write(data)
            packets.append(sender.build_packet(data))
    for sender in (client, server):
        packets += sender.encrypt_plaintext(encode_hello(Hello(0)))
    assert list_violations(inspector, packets) == []
    return inspector, client, server


def list_violations(inspector: PacketInspector, packets: list[bytes]) -> list[str]:
    for packet in packets:
        inspector.inspect_packet(1.0, packet)
    return [example for finding in inspector.findings for example in finding.examples]


def test_reordered_and_retransmitted_segments_are_all_counted_but_decrypted_once(session):
    inspector, client, _ = session
    first, *others = client.encrypt_plaintext(FRAME)
    packets = [*others, first, first, *others]
    assert list_violations(inspector, packets) == []
    assert inspector.findings[1].checked_count == 3  # two hellos and the frame
    assert list(inspector.packets["a"][1::2][-len(packets) :]) == [
        len(packet) + 14 for packet in packets
    ]


def test_markers_inside_a_valid_frame_are_found(session):
    inspector, _, server = session
    packets = server.encrypt_plaintext(FRAME[:-8] + struct.pack("<2f", *MARKER_FLOWS))
    assert list_violations(inspector, packets) == ["b: markers encoded as <f4"]


def test_one_extra_byte_is_a_violation(session):
    inspector, client, _ = session
    assert list_violations(inspector, client.encrypt_plaintext(FRAME + b"x")) == [
        f"a: plaintext has {len(FRAME) + 1} bytes, expected {len(FRAME)}"
    ]


def test_renewal_must_name_the_last_live_embedding_of_its_connection(session):
    inspector, client, server = session
    renewal = encode_frame(Message(RENEWAL, 0, 0, 0, b"", embedding_id=0))
    packets = client.encrypt_plaintext(FRAME + renewal) + server.encrypt_plaintext(renewal)
    assert list_violations(inspector, packets) == ["b: renewal of 0x0, which was not sent last"]


def test_unencrypted_bytes_are_a_violation(session):
    inspector, client, _ = session
    assert list_violations(inspector, [client.build_packet(b"flow=")]) == [
        "a: 666c6f773d is not a TLS record header"
    ]


def test_connection_attempt_to_a_non_neighbor_is_a_violation(session):
    inspector, client, _ = session
    client.indexes = (0, 2)
    assert list_violations(inspector, [client.build_packet(b"", SYN)]) == [
        "a: packet of IP protocol 6 to c at 1.000"
    ]


@pytest.mark.parametrize("features", [4, 1 << 31])
def test_hello_with_an_unknown_feature_is_refused(features):
    with pytest.raises(StreamError, match="Hello begins"):
        RecordParser().validate_plaintext(encode_hello(Hello(0, features=features)))
