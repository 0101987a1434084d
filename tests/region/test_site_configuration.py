import re
import shutil

from msgspec.structs import replace

from splitcast.admin.site_directory import create_settings
from splitcast.region.certificates import generate_peer_identity
from splitcast.settings.site_configuration import read_settings, write_settings


def create_site_without_operator_tokens(directory):
    directory.mkdir()
    (directory / "identity.pem").write_bytes(generate_peer_identity().encode_pem())
    write_settings(directory, create_settings(site_id="a", peer_port=1, api_port=2))
    path = directory / "site.toml"
    path.write_text(re.sub(r"operator_tokens = \[.*?\]", "", path.read_text(), flags=re.DOTALL))
    return directory


def test_site_without_operator_tokens_gets_one_from_its_private_key(tmp_path):
    site, other = (create_site_without_operator_tokens(tmp_path / name) for name in "ab")
    settings = read_settings(site)
    (token,) = settings.operator_tokens
    assert token not in (*settings.read_tokens, *read_settings(other).operator_tokens)
    assert read_settings(shutil.copytree(site, tmp_path / "copy")).operator_tokens == (token,)
    write_settings(site, replace(settings, operator_tokens=()))
    assert read_settings(site).operator_tokens == ()
    (other / "identity.pem").write_bytes(b"")
    assert read_settings(other).operator_tokens == ()
