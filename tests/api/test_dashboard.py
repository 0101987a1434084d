import re
from dataclasses import replace

import msgspec
import pytest
from playwright.sync_api import expect

from splitcast.region.manifest import SiteEntry
from tests.support.api import OPERATOR_TOKEN, WRITE_TOKEN, build_forecast
from tests.support.browser import open_page


@pytest.fixture
def page():
    with open_page() as page:
        yield page


@pytest.fixture
def url(api):
    return f"http://127.0.0.1:{api.backend.configuration.settings.api_port}/"


def test_dashboard_follows_the_site(api, page, url):
    status = api.backend.status
    status.problems = []
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    expect(page.locator("#chart path.forecast")).to_have_attribute("d", re.compile(r"^M[\d.]+,"))
    assert page.url == url
    expect(page.locator("#mode")).to_have_text("partial")
    expect(page.locator("#origin")).to_contain_text("07:31 UTC")
    expect(page.locator("#flags")).to_have_text("1 stuck: b")
    expect(page.locator("#errors strong")).to_have_text("1.50")
    expect(page.locator("#neighbors tr").first.locator("td")).to_have_text(
        ["s2", "fresh", "1", "80", "0.0"]
    )
    expect(page.locator("#byte-rate")).to_have_text("0.0 of 50 KB/s")
    page.get_by_label("Horizon").select_option("60")
    expect(page.locator("#chart path.forecast")).to_have_attribute("d", "")

    status.serving, status.mode, status.problems = False, None, ["the disk is full"]
    expect(page.get_by_role("alert")).to_have_text("the disk is full")
    expect(page.locator("#mode")).to_have_text("recovering")

    page.context.set_offline(True)
    expect(page.get_by_role("alert")).to_contain_text("No response")
    expect(page.locator("main")).to_have_class("outdated")
    status.step = 1234
    page.context.set_offline(False)
    expect(page.locator("#step")).to_have_text("1,234")
    expect(page.locator("main")).not_to_have_class("outdated")


def test_typed_token_must_be_a_current_read_token(api, page, url):
    page.goto(url)
    for token in ("unknown", "“quoted”", WRITE_TOKEN):
        page.get_by_label("Read token").fill(token)
        page.get_by_role("button", name="Open").click()
        expect(page.locator("#login")).to_be_visible()
        expect(page.get_by_role("alert")).to_contain_text("token")
        expect(page.locator("main")).to_be_hidden()
    page.get_by_label("Read token").fill(f" {OPERATOR_TOKEN} ")
    page.keyboard.press("Enter")
    expect(page.locator("main")).to_be_visible()
    page.reload()
    expect(page.locator("main")).to_be_visible()

    api.backend.update_settings(operator_tokens=("rotated-token-0123456789",))
    api.reload_server()
    expect(page.locator("#login")).to_be_visible()
    expect(page.locator("main")).to_be_hidden()


def test_ids_and_messages_stay_text(api, page, url):
    markup = '<b>"süd"</b> &amp; 100%,+#'
    backend, detector_ids = api.backend, ("a", "b", markup)
    sites = {"s1": SiteEntry(detectors=detector_ids, neighbors=())}
    manifest = msgspec.structs.replace(backend.configuration.manifest, sites=sites)
    backend.configuration = replace(backend.configuration, manifest=manifest)
    backend.forecast = build_forecast(detector_ids=detector_ids, detector_flags={"stale": [markup]})
    neighbor = backend.status.neighbors["s3"]
    neighbor.connection, neighbor.connection_error = "unreachable", markup
    backend.status = msgspec.structs.replace(
        backend.status, site_id=markup, problems=[markup], neighbors={markup: neighbor}
    )
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    with page.expect_response(re.compile("series.*%3C")) as response:
        page.get_by_label("Detector").select_option(markup)
    assert response.value.json()["detector_id"] == markup
    for selector in ("#site-id", "#alert", "#flags", "#neighbors td:first-child", "small"):
        expect(page.locator(selector)).to_contain_text(markup)
    assert page.locator("b").count() == 0
