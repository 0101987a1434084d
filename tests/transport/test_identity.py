import inspect
import runpy
import ssl
from contextlib import suppress
from datetime import UTC, datetime
from unittest.mock import Mock

from splitcast.region import certificates
from splitcast.region.manifest import SiteEntry
from splitcast.transport.identity import TlsIdentity


def test_wall_clock_before_the_validity_period_does_not_prevent_a_handshake(tmp_path, monkeypatch):
    monkeypatch.setattr(certificates, "NOT_BEFORE", datetime(9000, 1, 1, tzinfo=UTC))
    generated = certificates.generate_peer_identity()
    (tmp_path / "identity.pem").write_bytes(generated.encode_pem())
    peer = SiteEntry(detectors=(), neighbors=(), certificates=(generated.certificate_pem,))
    identity = TlsIdentity(tmp_path / "identity.pem", {"b": peer})
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = identity.client_context.wrap_bio(to_client, to_server)
    server = identity.server_context.wrap_bio(to_server, to_client, server_side=True)
    for end in (client, server, client, server):
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    assert identity.neighbor_ids[server.getpeercert(binary_form=True)] == "b"


def test_python_that_cannot_select_x25519_keeps_the_default_groups(tmp_path, monkeypatch):
    set_ecdh_curve = Mock(side_effect=ssl.SSLError("unknown group"))
    monkeypatch.setattr(ssl.SSLContext, "set_ecdh_curve", set_ecdh_curve)
    monkeypatch.setattr(ssl, "OPENSSL_VERSION_INFO", (3, 0, 0, 0, 0))
    module = runpy.run_path(inspect.getfile(TlsIdentity))
    (tmp_path / "identity.pem").write_bytes(certificates.generate_peer_identity().encode_pem())
    module["TlsIdentity"](tmp_path / "identity.pem", {})
    assert not module["PREFERS_X25519"]
