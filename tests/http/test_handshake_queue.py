import random
import socket
from contextlib import ExitStack

import pytest

from splitcast.http.handshake_queue import MAX_DISCARDED_COUNT, AcceptedClient, HandshakeQueue


@pytest.fixture
def accept_client():
    with ExitStack() as stack, socket.create_server(("127.0.0.1", 0)) as server:

        def accept_client(host, is_closed=False):
            connection = stack.enter_context(socket.create_connection(server.getsockname()))
            client = AcceptedClient(stack.enter_context(server.accept()[0]), host)
            if is_closed:
                connection.close()
                assert client.socket.recv(1) == b""
            return client

        yield accept_client


def test_hosts_take_turns_and_disconnected_clients_are_discarded(accept_client):
    queue = HandshakeQueue()
    closed_clients = [accept_client(host, is_closed=True) for host in "dd"]
    for client in [*map(accept_client, "aaaabbc"), *closed_clients]:
        queue.add_client(client)
    assert "".join(client.host for client in iter(queue.take_client, None)) == "abcabaa"
    assert [client.socket.fileno() for client in closed_clients] == [-1, -1]
    assert queue.client_count == 0


def test_any_client_can_be_first_and_the_oldest_is_favored(accept_client):
    random.seed(0)
    clients = [accept_client("a") for _ in range(10)]
    first_counts = [0] * 10
    for _ in range(2000):
        queue = HandshakeQueue()
        for client in clients:
            queue.add_client(client)
        first_counts[clients.index(queue.take_client())] += 1
    assert first_counts == pytest.approx([425] + 9 * [175], abs=50)


def test_hosts_of_feeds_have_every_other_turn(accept_client):
    queue = HandshakeQueue()
    for host in "abcdFFG":
        queue.add_client(accept_client(host), host.isupper())
    assert "".join(client.host for client in iter(queue.take_client, None)) == "FaGbFcd"


def test_one_call_discards_a_limited_number_of_clients(accept_client):
    queue = HandshakeQueue()
    for _ in range(MAX_DISCARDED_COUNT + 1):
        queue.add_client(accept_client("a", is_closed=True))
    queue.add_client(client := accept_client("a"))
    assert (queue.take_client(), queue.client_count) == (None, 2)
    assert queue.take_client() is client
