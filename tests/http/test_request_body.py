import pickle

from splitcast.http.request_body import MAX_COPIED_BYTES, RequestBody


def test_large_body_needs_no_memfd_create_in_the_os_module(monkeypatch):
    monkeypatch.delattr("os.memfd_create", raising=False)
    body, fragments = RequestBody(), [b"a" * MAX_COPIED_BYTES, b"b"]
    for fragment in fragments:
        body.append_bytes(fragment)
    forwarded = pickle.loads(pickle.dumps(body))
    assert forwarded.open_stream().read() == b"".join(fragments)
