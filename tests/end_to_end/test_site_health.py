"""What a site reports about its certificate, its feed's clock and its readiness."""

import ssl
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from splitcast.cluster.inventory import ClusterSite, build_inventory
from splitcast.http.certificate_expiry import list_expiry_problems, parse_validity
from splitcast.system.files import replace_file
from tests.support.cluster import (
    create_region,
    get_json,
    run_command,
    send_request,
    start_command,
    wait_until,
)

DAY_S = 86400
KEY = ec.generate_private_key(ec.SECP256R1())


def create_certificate(start, end):
    name = x509.Name.from_rfc4514_string("CN=localhost")
    times = (datetime.fromtimestamp(each, UTC) for each in (start, end))
    builder = x509.CertificateBuilder(name, name, KEY.public_key(), 1, *times)
    return builder.sign(KEY, hashes.SHA256()).public_bytes(Encoding.PEM)


def list_codes(site):
    return {problem["code"] for problem in get_json(site, "/v1/status")["problem_details"]}


@pytest.fixture
def region(tmp_path):
    (tmp_path / "detectors.csv").write_text("detector_id,site_id\na0,a\n")
    (tmp_path / "links.csv").write_text("from_detector,to_detector\n")
    return create_region(tmp_path, "--topology", tmp_path)


@pytest.mark.parametrize("start", [0, 1_800_000_000, 2_524_000_000, 2_600_000_000])
@pytest.mark.parametrize(("lifetime_days", "warning_days"), [(5, 1), (90, 14), (20_000, 14)])
def test_warning_precedes_the_expiry(tmp_path, start, lifetime_days, warning_days):
    end, path = start + lifetime_days * DAY_S, tmp_path / "chain.pem"
    chain = create_certificate(start, end) + create_certificate(0, 1)
    path.write_bytes(b"a comment\n" + chain.replace(b"\n", b"\r\n"))
    validity = parse_validity(path.read_bytes())
    assert validity == (start, end)
    times = end - warning_days * DAY_S - 1, end - warning_days * DAY_S + 1, end + 1
    codes = [[problem.code for problem in list_expiry_problems(validity, now)] for now in times]
    assert codes == [[], ["certificate_expiring"], ["certificate_expired"]]


def test_running_site_reports_its_certificate_until_it_is_renewed(region, monkeypatch):
    def install_certificate(remaining_days):
        end = time.time() + remaining_days * DAY_S
        replace_file(directory / "api-certificate.pem", create_certificate(end - 90 * DAY_S, end))

    directory, context = region / "sites/a", ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    monkeypatch.setattr(ClusterSite, "create_tls_context", lambda _: context)
    settings = directory / "site.toml"
    settings.write_text(settings.read_text().replace('https = "auto"', 'https = "always"'))
    key = KEY.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    (directory / "api-key.pem").write_bytes(key)
    install_certificate(3)
    [site] = build_inventory(region)
    with start_command("site", "run", directory):
        wait_until(lambda: "certificate_expiring" in list_codes(site))
        install_certificate(-1)
        wait_until(lambda: "certificate_expired" in list_codes(site))
        diagnosis = run_command("site", "doctor", directory, check=False)
        assert diagnosis.returncode == 1 and "expired" in diagnosis.stdout
        install_certificate(80)
        wait_until(lambda: not any("certificate" in code for code in list_codes(site)))


def test_site_is_ready_with_a_reading_and_reports_one_from_1970(region):
    def post_reading(timestamp):
        body = {"readings": [{"timestamp": timestamp, "detector_id": "a0", "flow": 7}]}
        assert send_request(site, "/v1/readings", body).json()["accepted"] == 1

    [site] = build_inventory(region)
    with start_command("site", "run", Path(site.directory)):
        wait_until(lambda: send_request(site, "/readyz?exclude=readings").status == 200)
        response = send_request(site, "/readyz")
        assert response.status == 503 and "no readings" in response.json()["error"]
        post_reading(int(time.time()) // 60 * 60 - 120)
        wait_until(lambda: send_request(site, "/readyz").status == 200)
        post_reading("2015-06-01T00:00:00Z")
        assert "readings_misdated" not in list_codes(site)
        post_reading("1970-01-01T00:05:00Z")
        wait_until(lambda: "readings_misdated" in list_codes(site))
