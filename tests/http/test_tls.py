import re
import ssl
import subprocess

import pytest

from tests.support.api import encode_request


def run_client(api, *options):
    """Return the output of `openssl s_client` for one forecast request."""
    address = f"127.0.0.1:{api.backend.configuration.settings.api_port}"
    command = ["openssl", "s_client", "-connect", address, "-ign_eof", *options]
    request = encode_request(headers=["Connection: close"])
    output = subprocess.run(command, input=request, capture_output=True, timeout=30).stdout.decode()
    assert '"forecasts"' in output
    return output


@pytest.mark.skipif(ssl.OPENSSL_VERSION_INFO[:2] >= (3, 5), reason="OpenSSL selects the group")
@pytest.mark.parametrize(
    ("groups", "expected_key"),
    [
        ("P-384:P-256:X25519", "X25519|prime256v1"),
        ("P-521:X25519:P-256", "X25519|prime256v1"),
        ("P-256:X25519", "prime256v1"),
        ("X25519:P-384", "X25519"),
        ("P-384", "secp384r1"),
    ],
)
def test_slow_key_share_is_replaced_only_if_the_client_can(start_api, groups, expected_key):
    output = run_client(start_api(https=True), "-groups", groups)
    assert re.search(f"Temp Key: .*({expected_key})", output)


@pytest.mark.parametrize(
    "options",
    [["-groups", "X25519"], ["-groups", "P-384:P-256:X25519"], ["-groups", "P-384"], ["-tls1_2"]],
)
def test_session_is_resumed(start_api, tmp_path, options):
    api, path = start_api(https=True), tmp_path / "session.pem"
    assert "New, TLS" in run_client(api, *options, "-sess_out", path)
    assert "Reused, TLS" in run_client(api, *options, "-sess_in", path)


def test_handshake_completes_when_it_arrives_in_fragments(start_api):
    api = start_api(https=True)
    client, records, output = api.connect(use_tls=False).socket, ssl.MemoryBIO(), ssl.MemoryBIO()
    context = ssl.create_default_context(cafile=api.certificate_path)
    context.set_ecdh_curve("secp384r1")
    session = context.wrap_bio(records, output, server_hostname="127.0.0.1")
    while True:
        try:
            session.do_handshake()
            break
        except ssl.SSLWantReadError:
            while output.pending:
                client.sendall(output.read(max(output.pending - 1, 1)))
                assert api.send_request(encode_request()).status == 200  # the fragment was read
            records.write(client.recv(65536))
    assert session.version() == "TLSv1.3"
