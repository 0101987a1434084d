"""Polls of loopback servers: what is stored, what is requested, and what a bad reply causes."""

import gzip
import json
import ssl
import threading
from urllib.parse import parse_qsl, urlsplit

import msgspec
import pytest

from splitcast.ingest.samples.mapping import FeedMapping, read_mapping
from splitcast.ingest.samples.pull_settings import PullSettings
from splitcast.region.certificates import generate_api_identity, generate_peer_identity
from splitcast.sources.polls import ProblemTracker
from tests.support import datex
from tests.support.feed_servers import format_reply, run_feed_server
from tests.support.payloads import CASES, MAPPING_DIRECTORY, PAYLOAD_DIRECTORY, parse_rows
from tests.support.readings import START, create_parameters

SECRET = "s3cr/et+value"
CSV = f"timestamp,detector_id,flow\n{START},a,15\n{START},other,3\n"
FIELDS = {
    "format": "json",
    "records": "rows",
    "detector": "id",
    "time": "t",
    "time_position": "start",
    "period": 60,
    "flow": {"value": "n", "unit": "veh/interval"},
}


def create_mapping(**fields):
    return msgspec.convert(FIELDS | fields, FeedMapping)


def get_query(request):
    return dict(parse_qsl(urlsplit(request.path).query))


def list_codes(poll):
    return [problem.code for problem in ProblemTracker("feed").observe_poll(poll)]


@pytest.fixture
def secret_file(tmp_path):
    (tmp_path / "secret").write_text(f"{SECRET}\n")
    return str(tmp_path / "secret")


@pytest.mark.parametrize("name", CASES)
def test_example_is_pulled(create_site, monkeypatch, name):
    case = CASES[name]
    site = create_site(
        create_parameters(time_zone=case["time_zone"], interval_s=case["interval_s"]),
        case["detectors"],
    )
    texts = [(PAYLOAD_DIRECTORY / file).read_text() for file in case["files"]]

    def answer_request(request):
        text = texts[min(len(feed.requests), len(texts)) - 1]
        return format_reply(text.replace("http://127.0.0.1:PORT", feed.url))

    monkeypatch.setattr("time.time", lambda: 1_800_000_000)
    with run_feed_server(answer_request) as feed:
        site.start_source(read_mapping(MAPPING_DIRECTORY / f"{name}.toml"), url=feed.url)
        while len(feed.requests) <= len(texts):
            assert not site.run_poll().errors
    assert site.list_values() == parse_rows(case["rows"])


def test_unchanged_document_is_not_sent_again(site, delays):
    def answer_request(request):
        assert request.headers["Accept-Encoding"] == "gzip"
        if request.headers["If-None-Match"] == '"1"':
            return format_reply(status=304)
        content = gzip.compress(gzip.compress(CSV.encode()))
        return format_reply(content, ETag='"1"', Content_Encoding="gzip")

    with run_feed_server(answer_request) as feed:
        site.start_source(url=feed.url)
        polls = [site.run_poll() for _ in range(3)]
    assert [(len(poll.results), list_codes(poll)) for poll in polls] == [(1, []), (0, []), (0, [])]
    assert (site.get_flows(), delays) == ({(0, "a"): 15}, [60, 60])


@pytest.mark.parametrize(
    ("reply", "code"),
    [
        (format_reply(CSV[:-16], Content_Length=len(CSV)), "source_truncated"),
        (format_reply(CSV[: CSV.index("15") + 1], Content_Length=None), "source_truncated"),
        (format_reply(gzip.compress(CSV.encode())[:-9]), "source_truncated"),
        (format_reply(Content_Length=10**10), "source_too_large"),
        (format_reply(CSV + "\n" * 2_000_000, Content_Length=None), "source_too_large"),
        (format_reply(gzip.compress(b"0" * 50_000_000)), "source_too_large"),
        (format_reply(f"<html>{SECRET}", ETag='"1"'), "source_malformed"),
        (format_reply(SECRET, 401), "source_refused"),
        (format_reply(status=302, Location="/"), "source_refused"),
        (format_reply(status=503), "source_unreachable"),
        (f"{SECRET}\r\n\r\n".encode(), "source_unreachable"),
        (format_reply(CSV.replace(",a,", ",c,")), "source_unmatched"),
        (format_reply(CSV.replace(f"{START},a", f"{START + 1},a")), "source_rows_rejected"),
    ],
    ids=range(13),
)
def test_bad_reply_is_a_named_problem_until_the_next_good_one(site, reply, code):
    with run_feed_server(lambda _: reply) as feed:
        site.start_source(url=feed.url, max_megabytes=1)
        tracker = ProblemTracker("feed")
        (problem,) = tracker.observe_poll(site.run_poll())
        assert (problem.code, problem.subject, site.get_flows()) == (code, "feed", {})
        assert SECRET not in problem.message
        feed.answer_request = lambda _: format_reply(CSV)
        assert not tracker.observe_poll(site.run_poll())
    assert "If-None-Match" not in feed.requests[-1].headers
    assert site.get_flows() == {(0, "a"): 15}


@pytest.mark.parametrize("head", [b"HTTP/1.1 200 OK\r\nX: ", format_reply(Content_Length=10**6)])
def test_reply_that_trickles_times_out(site, head):
    def send_slowly(_):
        yield head
        while not is_finished.wait(0.02):
            yield b"x"

    is_finished = threading.Event()
    with run_feed_server(send_slowly) as feed:
        site.start_source(url=feed.url, timeout=0.3)
        codes = list_codes(site.run_poll())
        is_finished.set()
    assert codes == ["source_timeout"]


def test_retry_after_delays_the_next_request(site, delays):
    replies = [format_reply(status=429, Retry_After=500), *[format_reply(status=503)] * 3]
    with run_feed_server(lambda _: replies.pop(0)) as feed:
        site.start_source(url=feed.url)
        while replies:
            site.run_poll()
    assert delays == [500, 2, 4]


@pytest.mark.parametrize("style", ["link", "header", "page", "offset", "page_token"])
def test_lanes_on_several_pages_are_summed_or_nothing_is_stored(site, style):
    def answer_request(request):
        index = int(get_query(request).get("at") or 0) - (style == "page")
        if index == failing_index:
            return format_reply(status=500)
        rows = [{"id": "a", "t": START, "lane": index, "n": 1 << index}] * (index < 3)
        following = (
            None if index >= 2 else index + 1 if style == "page_token" else f"?at={index + 1}"
        )
        link = f'<{following}>; rel="next"' if following and style == "header" else None
        return format_reply(json.dumps({"rows": rows, "next": following}), Link=link, ETag='"1"')

    mapping = create_mapping(
        lane="lane", lane_count="all", next_page="next" if style in ("link", "page_token") else None
    )
    query = "" if style in ("link", "header") else f"?at={{{{{style}}}}}"
    with run_feed_server(answer_request) as feed:
        site.start_source(mapping, url=f"{feed.url}/{query}")
        failing_index = 2
        assert (list_codes(site.run_poll()), site.get_flows()) == (["source_unreachable"], {})
        failing_index = None
        assert not site.run_poll().errors and not site.run_poll().errors
    assert site.get_flows() == {(0, "a"): 7}
    assert not any("If-None-Match" in request.headers for request in feed.requests)


def test_since_follows_the_newest_stored_reading_across_a_restart(site, wall_clock):
    with run_feed_server(lambda _: format_reply(CSV)) as feed:
        url = feed.url + "/?a={{since}}&b={{since:unix}}&c={{since:%d.%m. %H:%M}}"
        for _ in range(2):
            site.start_source(url=url, overlap=600)
            site.run_poll()
    expected = {"a": "2024-03-14T07:50:00Z", "b": str(START - 600), "c": "14.03. 07:50"}
    assert get_query(feed.requests[1]) == expected


def test_secrets_reach_only_their_origin(site, secret_file):
    with (
        run_feed_server(lambda _: format_reply(CSV)) as other,
        run_feed_server(
            lambda request: format_reply(
                status=307 if request.path != "/moved" else 302,
                Location="/moved" if request.path != "/moved" else f"{other.url}/data",
                Set_Cookie="session=1",
            )
        ) as feed,
    ):
        site.start_source(
            url=feed.url + "/?key={{key}}",
            headers=("X-Key: {{key}}",),
            body="<login key='{{key}}'/>",
            secrets={"key": secret_file},
            username="site",
            password_file=secret_file,
        )
        assert not site.run_poll().errors
    assert get_query(feed.requests[0]) == {"key": SECRET}
    for request in feed.requests:
        assert (request.command, request.headers["X-Key"]) == ("POST", SECRET)
        assert SECRET.encode() in request.body and request.headers["Authorization"]
    (request,) = other.requests
    assert not request.body and not {"X-Key", "Authorization", "Cookie"} & set(request.headers)
    assert site.get_flows() == {(0, "a"): 15}


@pytest.mark.parametrize("route", ["query", "body", "next_page"])
def test_link_that_would_disclose_a_secret_is_not_followed(site, secret_file, route):
    def answer_request(request):
        if route == "next_page":
            return format_reply(json.dumps({"next": other.url + request.path}))
        return format_reply(status=307, Location=other.url + request.path * (route == "query"))

    with (
        run_feed_server(lambda _: format_reply(CSV)) as other,
        run_feed_server(answer_request) as feed,
    ):
        site.start_source(
            create_mapping(next_page="next"),
            url=feed.url + "/?key={{key}}",
            body="{{key}}" if route == "body" else None,
            secrets={"key": secret_file},
        )
        assert list_codes(site.run_poll()) == ["source_refused"]
    assert not other.requests


@pytest.mark.parametrize(
    "settings",
    [
        {"url": f"https://site:{SECRET[:4]}@feed.invalid/"},
        {"url": f"https://feed.invalid/?api_key={SECRET}"},
        {"url": "https://feed.invalid/", "headers": (f"Authorization: Bearer {SECRET}",)},
        {"mqtt": f"mqtt://site:{SECRET[:4]}@feed.invalid/topic"},
    ],
)
def test_settings_cannot_hold_a_secret(settings):
    with pytest.raises(ValueError, match=r"--secret|--password-file") as caught:
        PullSettings(every=60, **settings)
    assert SECRET[:4] not in str(caught.value)


def test_client_certificate_and_trusted_certificate_are_used(site, tmp_path):
    server, client = generate_api_identity([]), generate_peer_identity()
    path, client_path = tmp_path / "server.pem", tmp_path / "client.pem"
    path.write_bytes(server.encode_pem())
    client_path.write_bytes(client.encode_pem())
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cadata=client.certificate_pem)
    context.load_cert_chain(path)
    context.verify_mode = ssl.CERT_REQUIRED
    with run_feed_server(lambda _: format_reply(CSV), context) as feed:
        for settings in ({}, {"ca_file": str(path)}):
            site.start_source(url=feed.url, **settings)
            assert list_codes(site.run_poll()) == ["source_unreachable"]
        site.start_source(url=feed.url, ca_file=str(path), certificate_file=str(client_path))
        assert not site.run_poll().errors
    assert site.get_flows() == {(0, "a"): 15}


def test_site_table_is_fetched_rarely_and_again_for_a_new_version(site):
    values, state = [datex.Value("Flow", 600)], {"version": 3, "minute": 0}

    def answer_request(request):
        if request.path == "/table":
            table = datex.format_site_table(3, values)
            return format_reply(
                table.replace('id="a" version="3"', f'id="a" version="{state["version"]}"')
            )
        return format_reply(
            datex.format_measured_data(3, values, (state["minute"], ""), state["version"])
        )

    with run_feed_server(answer_request) as feed:
        site.start_source(url=f"{feed.url}/data", table_url=f"{feed.url}/table")
        assert not any(list_codes(site.run_poll()) for _ in range(12))
        assert [request.path for request in feed.requests] == ["/table"] + ["/data"] * 12
        state.update(version=4, minute=1)
        assert list_codes(site.run_poll()) == ["source_waiting", "source_rows_rejected"]
        assert list_codes(site.run_poll()) == []
    assert site.get_flows() == {(0, "a"): 10, (1, "a"): 10}


def test_plain_http_poll_loads_no_trusted_certificates(site, monkeypatch):
    """Loading those of the system takes ten times as long as a small poll."""
    loads = []
    monkeypatch.setattr(ssl.SSLContext, "load_default_certs", lambda *x: loads.append(x))
    with run_feed_server(lambda _: format_reply(CSV)) as feed:
        site.start_source(url=feed.url)
        site.run_poll()
    assert (site.get_flows(), loads) == ({(0, "a"): 15}, [])


def test_redirect_from_plain_http_to_https_verifies_the_certificate(site, tmp_path):
    (path := tmp_path / "server.pem").write_bytes(generate_api_identity([]).encode_pem())
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(path)
    with run_feed_server(lambda _: format_reply(CSV), context) as target:
        redirect = format_reply(status=302, Location=target.url)
        with run_feed_server(lambda _: redirect) as feed:
            site.start_source(url=feed.url)
            assert list_codes(site.run_poll()) == ["source_unreachable"]
            site.start_source(url=feed.url, ca_file=str(path))
            assert not site.run_poll().errors
    assert site.get_flows() == {(0, "a"): 15}


def test_empty_reply_is_a_problem_only_before_the_first_record(site):
    rows, tracker = [[], [{"id": "a", "t": START, "n": 5}], []], ProblemTracker("feed")
    with run_feed_server(lambda _: format_reply(json.dumps({"rows": rows.pop(0)}))) as feed:
        site.start_source(create_mapping(), url=feed.url)
        assert [len(tracker.observe_poll(site.run_poll())) for _ in range(3)] == [1, 0, 0]
