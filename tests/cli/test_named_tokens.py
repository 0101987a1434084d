import pickle
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256

import pytest
from click.testing import CliRunner

from splitcast.admin.site_directory import create_settings
from splitcast.cli.named_tokens import add_token, list_tokens, revoke_token
from splitcast.http.authentication import TokenVerifier
from splitcast.settings.site_configuration import read_settings, write_settings


@pytest.fixture
def invoke_command(tmp_path):
    write_settings(tmp_path, create_settings(site_id="a", peer_port=1, api_port=2))
    (tmp_path / "identity.pem").touch()  # commands lock it
    return lambda command, *arguments: CliRunner().invoke(command, [str(tmp_path), *arguments])


def test_token_life_cycle(invoke_command, tmp_path):
    token = invoke_command(add_token, "city app", "--rate", "5", "--expires", "2100-01-01").stdout
    invoke_command(add_token, "radio")
    named_tokens = read_settings(tmp_path).named_tokens
    assert named_tokens["city app"].sha256 == sha256(token.strip().encode()).hexdigest()
    assert pickle.loads(pickle.dumps(named_tokens)) == named_tokens  # as the worker receives them
    assert token.strip() not in (tmp_path / "site.toml").read_text()
    verifier = TokenVerifier((), (), (), [(*item, None) for item in named_tokens.items()])
    assert verifier.verify_header(f"Bearer {token}".encode(), "read").name == "city app"
    assert invoke_command(list_tokens).stdout == (
        "city app: 5 requests/s, expires 2100-01-01T00:00:00+00:00\n"
        "radio: 50 requests/s, never expires\n"
    )
    assert "exists" in str(invoke_command(add_token, "radio").exception)
    assert invoke_command(revoke_token, "city app").exit_code == 0
    assert list(read_settings(tmp_path).named_tokens) == ["radio"]
    assert "no token is named" in str(invoke_command(revoke_token, "city app").exception)


@pytest.mark.parametrize(
    "arguments",
    [[""], ["a", "--rate", "0"], ["a", "--rate", "nan"], ["a", "--expires", "2001-01-01"]],
)
def test_invalid_token_is_not_stored(invoke_command, tmp_path, arguments):
    assert invoke_command(add_token, *arguments).exit_code != 0
    assert read_settings(tmp_path).named_tokens == {}


def test_concurrent_commands_lose_no_token(invoke_command, tmp_path):
    def add_named_token(name):
        add_token.callback(tmp_path, name, rate=1, expires=None, monitoring_only=False)

    names = [f"partner {number}" for number in range(24)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(add_named_token, names))
    assert read_settings(tmp_path).named_tokens.keys() == set(names)
