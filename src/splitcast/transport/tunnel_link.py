"""A link that passes an HTTP proxy, a relay or both before its TLS handshake.

Such an exchange is a `Preamble`: a generator that consumes the received bytes from a buffer, and
yields the bytes to send, or b"" while it needs more.
"""

import re
import selectors
import socket
from collections.abc import Callable, Iterator

from splitcast.protocol import relay_messages
from splitcast.protocol.relay_messages import RelayRequest, encode_claim, encode_request
from splitcast.transport.identity import TlsIdentity
from splitcast.transport.socket_link import MAX_HANDSHAKE_BYTES, SocketLink

Preamble = Iterator[bytes]


class TunnelLink(SocketLink):
    """Runs its `Preamble` as the first part of the handshake, and is then a plain link."""

    def __init__(
        self,
        tcp_socket: socket.socket,
        selector: selectors.BaseSelector,
        identity: TlsIdentity,
        neighbor_id: str,
        is_tls_server: bool,
        run_preamble: Callable[[bytearray], Preamble],
    ) -> None:
        super().__init__(tcp_socket, selector, identity, neighbor_id, is_tls_server)
        self._buffer = bytearray()
        self._preamble: Preamble | None = run_preamble(self._buffer)

    def continue_handshake(self) -> str | None:
        if self._preamble:
            self._read_socket()
            self._buffer += self._incoming.read()
            if len(self._buffer) > MAX_HANDSHAKE_BYTES:
                raise OSError(f"the proxy's or relay's answer exceeds {MAX_HANDSHAKE_BYTES} bytes")
            for data in self._preamble:
                if not data:
                    return None
                self._write_socket(data)
            self._preamble = None
            self._incoming.write(self._buffer)
        return super().continue_handshake()


def connect_through_proxy(buffer: bytearray, address: str, credentials: str) -> Preamble:
    """`credentials` are those of HTTP Basic authentication, in Base64, or empty."""
    authorization = f"Proxy-Authorization: Basic {credentials}\r\n" if credentials else ""
    yield f"CONNECT {address} HTTP/1.1\r\nHost: {address}\r\n{authorization}\r\n".encode()
    while not (end := re.search(rb"\r?\n\r?\n", buffer)):
        yield b""
    status_line = bytes(buffer.splitlines()[0])
    del buffer[: end.end()]
    if not re.match(rb"HTTP/1\.[01] 2\d\d", status_line):
        answer = status_line[:100].decode("ascii", "replace")
        raise ConnectionRefusedError(f"the proxy answers {answer!r} for {address}")


def request_pairing(
    buffer: bytearray, site_id: str, neighbor_id: str, sign_claim: Callable[[bytes], bytes]
) -> Preamble:
    length = len(relay_messages.GREETING) + relay_messages.CHALLENGE_BYTES
    while len(buffer) < length:
        yield b""
    if not buffer.startswith(relay_messages.GREETING):
        raise ConnectionRefusedError("the relay's address is not that of a splitcast relay")
    challenge = bytes(buffer[len(relay_messages.GREETING) : length])
    del buffer[:length]
    signature = sign_claim(encode_claim(challenge, site_id, neighbor_id))
    yield encode_request(RelayRequest(site_id, neighbor_id, signature))
    while not buffer:
        yield b""
    if buffer.pop(0) != relay_messages.PAIRED[0]:
        raise ConnectionRefusedError("the relay's list of members lacks this key or this edge")
