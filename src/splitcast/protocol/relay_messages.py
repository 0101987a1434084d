"""What a site and a relay exchange before the relay splices two connections.

    relay  GREETING and a random challenge
    site   a `RelayRequest`, after its length in 2 bytes
    relay  PAIRED, once the neighbor has sent the opposite request; or REFUSED

All later bytes are the neighbors' own TLS, in which the site with the lower id is the client.
"""

from msgspec import Struct, msgpack

GREETING = b"splitcast relay 1\n"
CHALLENGE_BYTES = 16
LENGTH_BYTES = 2
MAX_REQUEST_BYTES = 512
PAIRED, REFUSED = b"P", b"R"
RELAY_PURPOSE = "relay request"


class RelayRequest(Struct, frozen=True, array_like=True):
    site_id: str
    neighbor_id: str
    signature: bytes  # of `encode_claim`, by the site's key


def encode_claim(challenge: bytes, site_id: str, neighbor_id: str) -> bytes:
    return msgpack.encode((challenge, site_id, neighbor_id))


def encode_request(request: RelayRequest) -> bytes:
    content = msgpack.encode(request)
    return len(content).to_bytes(LENGTH_BYTES) + content
