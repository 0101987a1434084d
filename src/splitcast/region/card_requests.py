"""What a site sends to the registrar: its card, signed with its key or with an invitation."""

import base64
import zlib
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct, json

from splitcast.errors import InputError
from splitcast.region.downloads import normalize_url, open_url
from splitcast.region.manifest import Revision
from splitcast.region.membership import SiteCard
from splitcast.region.signatures import sign_content

CARDS_PATH = "/cards"
CARD_PURPOSE = "card"


class CardRequest(Struct, frozen=True, kw_only=True):
    card: SiteCard
    region_id: str = ""  # an enrolling site does not know it yet
    revision: Revision = 0  # that the site has joined; it makes a replay detectable


class SignedRequest(Struct, frozen=True, kw_only=True):
    content: bytes  # an encoded CardRequest
    signature: bytes  # by the site's current key
    invitation_signature: bytes = b""


class Invitation(NamedTuple):
    """The secret is a private key, so neither the network nor the registrar's files reveal it."""

    url: str
    maintainer_fingerprint: str
    secret: bytes
    site_id: str

    def encode_text(self) -> str:
        content = bytes.fromhex(self.maintainer_fingerprint) + self.secret + self.site_id.encode()
        token = base64.urlsafe_b64encode(zlib.crc32(content).to_bytes(4) + content)
        return f"{self.url}#{token.decode().rstrip('=')}"


def decode_invitation(text: str) -> Invitation:
    url, _, token = "".join(text.split()).partition("#")  # a mail program may wrap the line
    try:
        decoded = base64.urlsafe_b64decode(f"{token}==")
    except ValueError:
        decoded = b""
    checksum, content = decoded[:4], decoded[4:]
    if len(content) <= 64 or checksum != zlib.crc32(content).to_bytes(4):
        raise InputError("the invitation is incomplete; copy the whole line of `region invite`")
    site_id = content[64:].decode(errors="replace")
    return Invitation(normalize_url(url), content[:32].hex(), content[32:64], site_id)


def sign_request(
    request: CardRequest, site_key: Ed25519PrivateKey, invitation: Invitation | None = None
) -> SignedRequest:
    content, invitation_signature = json.encode(request), b""
    if invitation:
        invitation_key = Ed25519PrivateKey.from_private_bytes(invitation.secret)
        invitation_signature = sign_content(invitation_key, CARD_PURPOSE, content)
    signature = sign_content(site_key, CARD_PURPOSE, content)
    return SignedRequest(
        content=content, signature=signature, invitation_signature=invitation_signature
    )


def send_request(registrar_url: str, request: SignedRequest) -> None:
    """Return once the card is published. Raise DownloadError with the cause of a refusal."""
    headers = {"Content-Type": "application/json"}
    with open_url(registrar_url + CARDS_PATH, headers, json.encode(request)):
        pass
