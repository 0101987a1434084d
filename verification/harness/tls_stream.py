"""Reassembles one direction of a captured TCP connection and decrypts its TLS 1.3 records."""

from collections.abc import Iterator
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256, SHA384
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

RECORD_HEADER_SIZE = 5
CHANGE_CIPHER_SPEC, ALERT, HANDSHAKE, APPLICATION_DATA = range(20, 24)
CLIENT_RANDOM = slice(6, 38)  # within the ClientHello message
SEQUENCE_MODULUS = 1 << 32


class StreamError(Exception):
    """A connection carried bytes that the protocol does not allow."""


class KeyLog:
    """A growing file in the NSS key log format."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._offset = 0
        self._secrets: dict[tuple[str, str], str] = {}

    def get_secret(self, label: str, client_random: bytes) -> bytes:
        with self._path.open() as file:
            file.seek(self._offset)
            text, separator, _ = file.read().rpartition("\n")
        self._offset += len(text + separator)
        for line in text.splitlines():
            if len(fields := line.split()) == 3:
                self._secrets[fields[0], fields[1]] = fields[2]
        if (label, client_random.hex()) not in self._secrets:
            raise StreamError(f"the key log has no {label} for this connection")
        return bytes.fromhex(self._secrets[label, client_random.hex()])


class TcpStream:
    def __init__(self, syn_sequence: int) -> None:
        self.syn_sequence = syn_sequence
        self._delivered_count = 0
        self._segments: dict[int, bytes] = {}  # by stream offset

    def add_segment(self, sequence: int, payload: bytes) -> bytes:
        """Return the bytes that payload makes contiguous, without those returned before."""
        offset = (sequence - self.syn_sequence - 1) % SEQUENCE_MODULUS
        self._segments[offset] = max(payload, self._segments.get(offset, b""), key=len)
        data = b""
        while self._segments and (offset := min(self._segments)) <= self._delivered_count:
            new_bytes = self._segments.pop(offset)[self._delivered_count - offset :]
            self._delivered_count += len(new_bytes)
            data += new_bytes
        return data


class RecordCipher:
    """AES-GCM record protection under one traffic secret (RFC 8446, sections 5.2 and 7.3)."""

    def __init__(self, secret: bytes) -> None:
        algorithm, key_size = (SHA384(), 32) if len(secret) == 48 else (SHA256(), 16)

        def expand_label(label: bytes, size: int) -> bytes:
            info = bytes([0, size, len(label)]) + label + b"\0"
            return HKDFExpand(algorithm, size, info).derive(secret)

        self._cipher = AESGCM(expand_label(b"tls13 key", key_size))
        self._iv = int.from_bytes(expand_label(b"tls13 iv", 12))
        self._record_count = 0

    def decrypt_record(self, header: bytes, body: bytes) -> bytes | None:
        try:
            content = self._cipher.decrypt(
                (self._iv ^ self._record_count).to_bytes(12), body, header
            )
        except InvalidTag:
            return None
        self._record_count += 1
        return content.rstrip(b"\0")


class TlsStream:
    def __init__(self, key_log: KeyLog, client_stream: "TlsStream | None" = None) -> None:
        """Pass the client's direction as client_stream to decrypt the server's direction."""
        role = "SERVER" if client_stream else "CLIENT"
        self.client_random = b""
        self._key_log = key_log
        self._client_stream = client_stream or self
        self._labels = [f"{role}_HANDSHAKE_TRAFFIC_SECRET", f"{role}_TRAFFIC_SECRET_0"]
        self._cipher: RecordCipher | None = None
        self._buffer = b""

    def decrypt_bytes(self, data: bytes) -> Iterator[bytes]:
        """Yield the application data of each record that data completes."""
        self._buffer += data
        while len(self._buffer) >= RECORD_HEADER_SIZE:
            header = self._buffer[:RECORD_HEADER_SIZE]
            if not CHANGE_CIPHER_SPEC <= header[0] <= APPLICATION_DATA:
                raise StreamError(f"{header.hex()} is not a TLS record header")
            end = RECORD_HEADER_SIZE + int.from_bytes(header[3:])
            if len(self._buffer) < end:
                return
            body, self._buffer = self._buffer[RECORD_HEADER_SIZE:end], self._buffer[end:]
            if header[0] == HANDSHAKE and self._client_stream is self:
                self.client_random = body[CLIENT_RANDOM]
            elif header[0] == APPLICATION_DATA:
                content = self._decrypt_record(header, body)
                if content[-1] == APPLICATION_DATA:
                    yield content[:-1]

    def _decrypt_record(self, header: bytes, body: bytes) -> bytes:
        while not (self._cipher and (content := self._cipher.decrypt_record(header, body))):
            if not self._labels:
                raise StreamError("no logged secret decrypts a record")
            label, client_random = self._labels.pop(0), self._client_stream.client_random
            self._cipher = RecordCipher(self._key_log.get_secret(label, client_random))
        return content
