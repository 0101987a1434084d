import pytest

from splitcast.errors import InputError
from splitcast.http.server_table import ServerTable
from tests.support.api import READINGS_CSV, create_server, encode_post, encode_request


def test_reload_revokes_a_token_on_an_open_connection(api):
    client = api.connect()
    assert [client.send_request(encode_request()).status for _ in range(2)] == [200, 200]
    api.backend.update_settings(read_tokens=("rotated-token-0123456789",))
    api.reload_server()
    assert client.send_request(encode_request()).status == 401
    assert client.send_request(encode_request(token="rotated-token-0123456789")).status == 200


def test_reload_rotates_the_certificate_and_keeps_connections(start_api):
    api = start_api(https=True)
    client = api.connect()
    api.backend.write_certificate()
    api.server.load_certificate()
    assert api.connect().socket.getpeercert(True) != client.socket.getpeercert(True)
    assert client.send_request(encode_request()).status == 200


def test_reload_never_disables_https(start_api):
    api = start_api(https=True)
    api.backend.configuration.api_tls_files[1].write_text("invalid key")
    with pytest.raises(InputError, match="cannot load the HTTPS certificate"):
        api.server.load_certificate()
    api.backend.update_settings(https="never")
    api.server.load_certificate()
    api.reload_server()
    assert api.send_request(encode_request()).status == 200


def test_plain_request_to_an_https_port_gets_no_data(start_api):
    client = start_api(https=True).connect(use_tls=False)
    client.socket.sendall(encode_request())
    assert b"forecasts" not in client.read_until_closed()


def test_close_notify_is_answered(start_api):
    client = start_api(https=True).connect()
    assert client.send_request(encode_request()).status == 200
    assert client.socket.unwrap().recv(1) == b""


def test_occupied_port_is_named(api):
    port = api.backend.configuration.settings.api_port
    with pytest.raises(InputError, match=f"api_port {port}.*in use"):
        create_server(api.backend, ServerTable()).start()


def test_post_with_a_new_token_waits_for_the_reload(api):
    hold, token = api.loop.create_future(), "rotated-token-0123456789"
    api.server.hold_requests(hold)
    client, request = api.connect(), encode_post(token=token, headers=["Expect: 100-continue"])
    assert client.send_request(request.removesuffix(READINGS_CSV)).status == 100
    client.socket.sendall(READINGS_CSV)
    api.backend.update_settings(write_tokens=(token,))
    api.reload_server()
    api.loop.call_soon_threadsafe(hold.set_result, None)
    assert client.read_response().status == 200
    assert api.send_request(encode_post()).status == 401
