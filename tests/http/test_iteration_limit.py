from splitcast.http import iteration_limit
from splitcast.server import connection
from tests.support.api import encode_request
from tests.support.cluster import wait_until

CONNECTION_COUNT = 1100


def test_callback_runs_while_over_1024_connections_stay_ready(api, monkeypatch):
    monkeypatch.setattr(iteration_limit, "MAX_ITERATION_S", 0)
    request, counters = encode_request(), api.server.counters
    clients = [api.connect() for _ in range(CONNECTION_COUNT)]
    sockets_by_address = {client.socket.getsockname(): client.socket for client in clients}
    wait_until(lambda: counters.open_connections == CONNECTION_COUNT)
    addresses = {
        each._descriptor: each._transport.get_extra_info("peername")
        for each in api.server.limiter._unadmitted
    }
    response_counts = []

    def send_next_request(descriptor, response):
        if len(response_counts) < 3:
            sockets_by_address[addresses[descriptor]].sendall(request)
        return len(response)

    def record_iteration():
        response_counts.append(counters.get_response_count())
        if len(response_counts) < 3:
            api.loop.call_soon(record_iteration)

    with monkeypatch.context() as patch:
        patch.setattr(connection, "write", send_next_request)
        patch.setattr(
            connection.HttpConnection,
            "_write_data",
            lambda self, response: send_next_request(self._descriptor, response),
        )
        with api.pause_loop():
            for client in clients:
                client.socket.sendall(request)
            api.loop.call_soon_threadsafe(record_iteration)
        wait_until(lambda: len(response_counts) == 3)
    assert 1024 <= response_counts[2] - response_counts[1] <= 2 * CONNECTION_COUNT
    assert {client.send_request(request).status for client in clients} == {200}
