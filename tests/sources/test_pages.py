"""Where the pages of a reply end, and when a validator may hide a document."""

import json

import pytest

from splitcast.sources.link_header import find_next_link
from splitcast.system.proxies import find_proxy_url
from splitcast.transport.routes import find_proxy
from tests.sources.test_directory_and_mqtt_sources import format_csv
from tests.sources.test_http_source import create_mapping, get_query, list_codes
from tests.support.feed_servers import format_reply, run_feed_server
from tests.support.readings import START

ROW = {"id": "a", "t": START, "n": 5}


@pytest.mark.parametrize(
    ("next_page", "last_page", "is_error"),
    [
        ("more", {"error": {"code": 500}}, True),
        ("more", {"status": "failed"}, True),
        ("more", {"rows": []}, False),
        ("more", {}, False),
        (None, {"error": {"code": 500}}, True),
        (None, {"status": "ok"}, False),
    ],
)
def test_error_page_is_not_the_last_page(site, next_page, last_page, is_error):
    pages = [{"status": "ok", "rows": [ROW], "more": True}, last_page]
    with run_feed_server(
        lambda x: format_reply(json.dumps(pages[int(get_query(x)["at"])]))
    ) as feed:
        site.start_source(create_mapping(next_page=next_page), url=feed.url + "?at={{offset}}")
        result = list_codes(site.run_poll()), site.get_flows()
    assert result == ((["source_malformed"], {}) if is_error else ([], {(0, "a"): 5}))


@pytest.mark.parametrize(("last_page", "is_error"), [("<fault/>", True), ("<rows/>", False)])
def test_xml_error_page_is_not_the_last_page(site, last_page, is_error):
    pages = [f"<rows><row><id>a</id><t>{START}</t><n>5</n></row></rows>", last_page]
    with run_feed_server(lambda x: format_reply(pages[int(get_query(x)["at"])])) as feed:
        mapping = create_mapping(format="xml", records="//row")
        site.start_source(mapping, url=feed.url + "?at={{offset}}")
        assert list_codes(site.run_poll()) == ["source_malformed"] * is_error


@pytest.mark.parametrize("repeats_link", [True, False])
def test_validator_of_the_first_page_hides_no_later_page(site, repeats_link):
    def answer_request(request):
        if request.path == "/2":
            return format_reply(format_csv(2, 1))
        link = '</2>; rel="next"' if len(feed.requests) > 1 else None
        if request.headers["If-None-Match"]:
            return format_reply(status=304, Link=link if repeats_link else None)
        return format_reply(format_csv(1), ETag='"1"', Link=link)

    with run_feed_server(answer_request) as feed:
        site.start_source(url=feed.url)
        for _ in range(2 if repeats_link else 11):
            site.run_poll()
    assert site.get_flows() == {(0, "a"): 1, (1, "a"): 2}


def test_validator_goes_only_to_its_own_url(site):
    def answer_request(request):
        if request.path == "/":
            return format_reply(status=302, Location=f"/{minute}")
        status = 304 if request.headers["If-None-Match"] else 200
        return format_reply(format_csv(1, minute) * (status == 200), status, ETag='"1"')

    with run_feed_server(answer_request) as feed:
        site.start_source(url=feed.url)
        minute = 0
        assert [len(site.run_poll().results) for _ in range(2)] == [1, 0]
        minute = 1
        site.run_poll()
    assert site.get_flows() == {(0, "a"): 1, (1, "a"): 1}


@pytest.mark.parametrize(
    ("header", "expected"),
    [
        ('</a;session=1?x=b;c,d>; rel="next"', "/a;session=1?x=b;c,d"),
        ('</a>; rel=prev, </b>; REL="Next last"', "/b"),
        ('</a>; title="x, </c>; rel=next \\" y"; rel=first, </b>;title="p=2";rel=next', "/b"),
        ('</a>; rel="nextpage"; rel=next', ""),
        ('</a>; rel=next; anchor="/other"', ""),
    ],
)
def test_next_link_is_found(header, expected):
    assert find_next_link(header) == expected


def test_page_placeholder_in_a_header_advances(site):
    def answer_request(request):
        offset = int(request.headers["Range"].removeprefix("items=").removesuffix("-"))
        rows = [ROW | {"t": START + 60 * offset}] * (offset < 2)
        return format_reply(json.dumps({"rows": rows}), 206)

    with run_feed_server(answer_request) as feed:
        site.start_source(create_mapping(), url=feed.url, headers=("Range: items={{offset}}-",))
        site.run_poll()
    assert site.get_flows() == {(0, "a"): 5, (1, "a"): 5}


def test_page_token_is_escaped_in_a_json_body(site):
    def answer_request(request):
        is_last = json.loads(request.body)["token"] == token
        return format_reply(json.dumps({"rows": [ROW]} if is_last else {"rows": [], "next": token}))

    token, headers = '{"id": 1}', ("Content-Type: application/json",)
    with run_feed_server(answer_request) as feed:
        body, mapping = '{"token": "{{page_token}}"}', create_mapping(next_page="next")
        site.start_source(mapping, url=feed.url, headers=headers, body=body)
        site.run_poll()
    assert site.get_flows() == {(0, "a"): 5}


@pytest.mark.parametrize("link", ["/next", False])
def test_links_of_empty_pages_end(site, link):
    with run_feed_server(
        lambda x: format_reply(json.dumps({"rows": [ROW] * (x.path == "/"), "next": link}))
    ) as feed:
        site.start_source(create_mapping(next_page="next"), url=feed.url)
        assert not site.run_poll().errors
    assert (site.get_flows(), len(feed.requests)) == ({(0, "a"): 5}, 11 if link else 1)


def test_no_proxy_may_list_address_ranges(site, monkeypatch):
    with run_feed_server(lambda _: format_reply(format_csv(1))) as proxy:
        monkeypatch.setenv("http_proxy", proxy.url)
        monkeypatch.setenv("no_proxy", "[::1], fd00::/8,10.0.0.0/8,127.0.0.0/8,.example.org")
        for url in ("http://feed.invalid/flows", f"{proxy.url}/direct"):
            site.start_source(url=url)
            assert not site.run_poll().errors
    assert [request.path for request in proxy.requests] == ["http://feed.invalid/flows", "/direct"]
    hosts = "::1", "fd00::5", "10.1.2.3", "feed.example.org"
    assert not any(find_proxy_url("http", host, 80) for host in hosts)
    monkeypatch.setenv("https_proxy", proxy.url)
    assert not any(find_proxy(host, 443) for host in hosts)


def test_reply_without_framing_leaves_no_validator_and_no_cache_may_answer(site):
    reply = format_reply(format_csv(1), Content_Length=None, ETag='"1"')
    with run_feed_server(lambda _: reply) as feed:
        site.start_source(url=feed.url)
        for _ in range(2):
            site.run_poll()
    headers = feed.requests[-1].headers
    assert (headers["If-None-Match"], headers["Cache-Control"]) == (None, "max-age=0")


def pull_csv_pages(site, row_counts, last_page):
    pages = [
        f"Counts (page {index})\nid,t,n\n" + f"a,{START + 60 * index},5\n" * count
        for index, count in enumerate(row_counts)
    ]
    with run_feed_server(lambda x: format_reply([*pages, last_page][int(x.path[2:]) - 1])) as feed:
        mapping = create_mapping(format="csv", records="@", header_rows=2)
        site.start_source(mapping, url=feed.url + "/?{{page}}")
        return list_codes(site.run_poll())


@pytest.mark.parametrize(
    ("row_counts", "last_page", "codes"),
    [
        ([2], "Counts (page 9)\nid,t,n\n", []),
        ([2, 1], "No records found\n", []),
        ([2, 2], "Database timeout\n", ["source_malformed"]),
    ],
)
def test_last_csv_page_may_differ_from_the_others(site, row_counts, last_page, codes):
    assert pull_csv_pages(site, row_counts, last_page) == codes
