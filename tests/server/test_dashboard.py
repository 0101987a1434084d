import re
from dataclasses import replace

import numpy as np
import pytest
from playwright.sync_api import expect

from splitcast.region.detector_details import DetectorDetails, write_detector_details
from splitcast.schema.problems import Problem
from splitcast.schema.readings import ReadingBlock
from splitcast.server import static_files
from splitcast.worker.endpoints import archive as archive_endpoints
from tests.support.api import (
    DETECTOR_IDS,
    OPERATOR_TOKEN,
    READ_TOKEN,
    WRITE_TOKEN,
    build_forecast,
    create_server,
)
from tests.support.archive import ArchivingSite
from tests.support.browser import open_page
from tests.support.cluster import wait_until
from tests.support.dashboard import MARKUP, ORIGIN, hover_chart, prepare_site
from tests.support.firefox import open_firefox_page
from tests.support.proxy import run_proxy


@pytest.fixture
def https_api(start_api):
    return start_api(https=True)


@pytest.fixture
def page():
    with open_page() as page:
        yield page


def test_overview_ranks_detectors_and_the_chart_shows_the_current_forecast(https_api, page):
    url = prepare_site(https_api)
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    rows, tooltip = page.locator("#detectors tr"), page.locator("#tooltip")
    expect(page.locator("#headline")).to_have_text("At 08:46: 1 well below typical")
    assert page.url == url
    expect(rows.first.locator("th")).to_have_text("Ring northbStuck detector")
    cells = rows.first.locator("td:visible")
    expect(cells).to_have_text(["1,080", "960", "2,400", "▼ −60%", "88", "24%"])  # noqa: RUF001
    expect(rows.locator(".deviation")).to_contain_text(["60%", "+5%", "+12"])
    expect(page.locator("#map .detector[data-level=below]")).to_have_count(1)
    expect(page.locator("#detector-facts")).to_contain_text("2 lanes · capacity 4,000 veh/h")

    wait_until(lambda: hover_chart(page, -12) or "Stuck detector" in tooltip.inner_text())
    expect(tooltip).to_contain_text("08:19Measured1,080Forecast at the time2,400")
    hover_chart(page, 12)  # a forecast of 2,400 from an old origin is for this time
    expect(tooltip).to_contain_text("08:46Current forecast96080% interval864–1,056Typical2,400")  # noqa: RUF001

    page.get_by_label("60 min").check()
    expect(rows.first.locator("button")).to_have_text("a")
    rows.first.locator("button").focus()
    page.keyboard.press("ArrowDown")
    page.keyboard.press("Enter")
    with (
        page.expect_response(re.compile("v1/forecast")),
        page.expect_response(re.compile("status")),
    ):
        pass
    expect(rows.nth(1).locator("button")).to_be_focused()
    page.reload()
    expect(page.locator("#detector-name")).to_have_text("Ring north")
    expect(page.get_by_label("60 min")).to_be_checked()
    page.get_by_label("Filter detectors").fill("STUCK")
    expect(rows).to_have_count(1)
    expect(page.locator("#byte-rate")).to_contain_text("budget of 50 KB/s", use_inner_text=True)
    page.get_by_label("Time range").select_option("day")
    expect(page.locator("#chart-note")).to_contain_text("The archive begins Mon 8 Jan, 08:01")
    with page.expect_download() as download:
        page.get_by_role("button", name="Download report").click()
    report = download.value.path().read_text()
    assert report.startswith("# What site s1 gains") and "error in veh/h" in report


def test_failures_are_shown_in_the_operators_terms_on_a_phone(api):
    url, status = prepare_site(api), api.backend.status
    with open_page(viewport={"width": 360, "height": 700}, is_mobile=True) as page:
        page.goto(f"{url}#token={OPERATOR_TOKEN}")
        expect(page.locator("#feed")).to_have_text("Readings up to 08:31")
        expect(page.locator("#mode")).to_have_text("1 of 2 neighbors")
        expect(page.locator("#detectors .deviation").first).to_be_in_viewport(ratio=1)
        status.latest_reading = ORIGIN - 240
        status.neighbors["s3"].connection = "unreachable"
        status.neighbors["s3"].connection_error = "[Errno 104] Connection reset by peer"
        expect(page.locator("#feed")).to_have_text("Readings up to 08:28")  # late, but no problem
        status.problem_details = [
            Problem("feed_stopped", "warning", "no readings since 2024-01-08T07:28:00Z", "")
        ]
        expect(page.locator("#feed")).to_have_text("No readings since 08:28")
        api.backend.forecast = build_forecast(detector_flags={"stale": list(DETECTOR_IDS)})
        expect(page.locator("#problems")).to_have_text("No readings since Mon 8 Jan, 08:28")
        expect(page.locator("#headline")).to_have_text(
            "No readings since 08:28. Traffic is unknown"
        )
        expect(page.locator("#counts")).to_contain_text("All flagged: no recent readings")
        expect(page.locator("#detectors .badge")).to_have_count(0)
        expect(page.locator("#neighbors td")).to_have_text(["In use", "Not reachable"])
        assert "Errno" not in page.inner_text("body")
        assert page.evaluate("document.documentElement.scrollWidth") == 360

        page.locator("#neighbors").scroll_into_view_if_needed()
        status.serving, status.mode, status.origin = False, None, 0
        alert = page.get_by_role("alert")
        expect(alert).to_have_text(
            re.compile(r"Out of date.*restarting.*shows Mon 8 Jan, 08:31 CET")
        )
        expect(alert).to_be_in_viewport(ratio=1)
        expect(page.locator("main")).to_have_css("filter", "grayscale(1)")

        status.serving, status.latest_reading = True, None  # a replay that lost its state
        api.backend.forecast = build_forecast(origin=0, latest_reading=None)
        expect(alert).to_be_hidden()
        expect(page.locator("#feed")).to_have_text("No readings yet")
        expect(page.locator("#chart")).to_be_hidden()
        assert not re.search(r"1970|1 Jan|01:15", page.inner_text("body"))


def test_chart_names_the_measurements_that_are_unscreened(api, page, monkeypatch):
    url, times = prepare_site(api), ORIGIN - 60 * np.arange(60, 0, -1)
    block = ReadingBlock(times, DETECTOR_IDS, {"flow": np.full((60, 3), 9, np.float32)})
    api.backend.read_blocks = lambda start, end: [block] if end > times[0] else []
    monkeypatch.setattr(archive_endpoints, "get_window_start", lambda _: ORIGIN - 1800)
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    expect(page.locator("#chart-note")).to_contain_text("up to Mon 8 Jan, 08:05 are unscreened")


def test_read_token_shows_forecasts_and_signs_out(api, page):
    page.goto(prepare_site(api))
    for token, cause in (
        ("unknown", "wrong"),
        ("“x”", "not a token"),
        (WRITE_TOKEN, "cannot view"),
    ):
        page.get_by_label("Token").fill(token)
        page.get_by_role("button", name="Sign in").click()
        expect(page.get_by_role("alert")).to_contain_text(cause)
        expect(page.locator("main")).to_be_hidden()
    page.get_by_label("Token").fill(f" {READ_TOKEN} ")
    page.keyboard.press("Enter")
    expect(page.locator("#headline")).to_contain_text("1 well below typical")
    expect(page.get_by_role("columnheader", name="Now")).to_be_hidden()
    expect(page.get_by_text("Sign in with the operator token")).to_be_visible()
    wait_until(lambda: hover_chart(page, -12) or "2,400" in page.inner_text("#tooltip"))
    assert "Measured" not in page.inner_text("#tooltip")
    page.get_by_role("button", name="Sign out").click()
    expect(page.locator("#login")).to_be_visible()
    assert page.evaluate("sessionStorage.length") == 0


def test_names_and_messages_stay_text_until_the_token_is_revoked(api, page):
    url, status, detector_id = prepare_site(api), api.backend.status, DETECTOR_IDS[2]
    details = {detector_id: DetectorDetails(MARKUP)}
    write_detector_details(api.backend.configuration.directory, details, DETECTOR_IDS)
    status.problem_details = [Problem("code", "warning", MARKUP, MARKUP)]
    status.neighbors = {MARKUP: status.neighbors["s2"]}
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    expect(page.locator("#detectors")).to_contain_text(MARKUP)  # the forecast reorders the map
    marker = page.locator("#map .detector").nth(1)  # the unusual detector is drawn last
    marker.hover()  # a click scrolls to the chart, which ends the hover
    expect(page.locator(".leaflet-tooltip")).to_contain_text(MARKUP)
    with page.expect_response(re.compile("archive.*%22")) as response:
        marker.click()
    assert list(response.value.json()["entries"][0]["forecasts"]) == [detector_id]
    for selector in ("#detector-name", "#problems", "#detectors", "#neighbors"):
        expect(page.locator(selector)).to_contain_text(MARKUP)
    page.reload()
    expect(page.locator("#detector-name")).to_have_text(MARKUP)
    assert page.locator("b").count() == 0

    api.backend.update_settings(operator_tokens=("rotated-token-0123456789",))
    api.reload_server()
    expect(page.locator("#login")).to_be_visible()
    expect(page.locator("main")).to_be_hidden()


@pytest.mark.parametrize("browser_name", ["chromium", "firefox"])
def test_dashboard_works_behind_a_proxy_under_a_path_prefix(start_api, tmp_path, browser_name):
    api = start_api(https=True)
    prepare_site(api)
    browser = open_firefox_page(tmp_path / "profile") if browser_name == "firefox" else open_page()
    with run_proxy(tmp_path / "nginx", api.backend.configuration) as url, browser as page:

        def wait_for_text(element_id, text):
            expression = f"document.getElementById('{element_id}').innerText"
            wait_until(lambda: text in page.evaluate(expression), description=text)

        page.goto(f"{url}?from=portal#token={OPERATOR_TOKEN}")
        wait_for_text("headline", "At 08:46: 1 well below typical")
        wait_for_text("gain-summary", "too few scored forecasts")
        page.click("#detectors tr[data-id=a] button")
        page.reload()
        wait_for_text("horizons", "3,600")
        wait_until(lambda: page.click(".u-over") or page.evaluate("tooltip.innerText"))
        assert page.evaluate("document.querySelectorAll('#map .detector').length") == 3

        api.run_coroutine(api.server.stop())  # nginx answers 502 with an HTML page
        wait_for_text("alert", "Out of date. The site is not answering. This page shows")
        api.server = create_server(api.backend, api.table)
        api.run_coroutine(api.start_server())
        wait_until(lambda: not page.evaluate("document.body.classList.contains('outdated')"))


def test_text_colors_have_enough_contrast():
    def compute_luminance(color):
        channels = np.frombuffer(bytes.fromhex(color), np.uint8) / 255
        linear = np.where(
            channels <= 0.04045, channels / 12.92, ((channels + 0.055) / 1.055) ** 2.4
        )
        return linear @ [0.2126, 0.7152, 0.0722] + 0.05

    style = static_files.read_static_response(b"/dashboard/style.css").decode()
    schemes = re.findall(r":root {(.*?)}", style, re.DOTALL)
    assert len(schemes) == 2
    for scheme in schemes:
        colors = dict(re.findall(r"--(\w+): #(\w{6});", scheme))
        levels = "congested", "below", "above"
        for text in ("text", "muted", "accent", "good", "warning", "bad", *levels):
            for background in ("background", "surface", "highlight"):
                darker, lighter = sorted(
                    compute_luminance(colors[key]) for key in (text, background)
                )
                assert lighter / darker >= 4.5, (text, background)


def test_chart_draws_no_line_across_times_without_values(api, page):
    """Readings go on during the gap of the forecasts, and forecasts during that of the readings."""
    url, site = prepare_site(api), ArchivingSite(api.backend.configuration, api.backend.history)
    site.add_readings(ORIGIN, np.tile([17, 19, 18, 16, 20], 18))
    site.add_readings(ORIGIN + 140 * 60, np.tile([17, 19, 18, 16, 20], 2))
    for minute in range(60, 150):
        site.record_forecast(ORIGIN + 60 * minute, 40, write=minute == 149)
    site.recorder.close_store()
    api.backend.status.origin = origin = ORIGIN + 150 * 60
    api.backend.forecast = replace(api.backend.forecast, origin=origin)
    page.add_init_script("""addEventListener("DOMContentLoaded", () => {
        const { join } = uPlot;
        uPlot.join = (...tables) => (window.chartData = join(...tables));
    })""")
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    # uPlot interrupts a line at null, and continues it across undefined.
    count_drawn_times = """([column, start, end]) => window.chartData?.[0].filter(
        (time, index) => time > start && time < end && chartData[column][index] !== null).length"""

    def count_times(column, start_min, end_min):
        bounds = [ORIGIN + 60 * minute for minute in (start_min, end_min)]
        return page.evaluate(count_drawn_times, [column, *bounds])

    measured, forecast, upper = 6, 7, 1
    wait_until(lambda: count_times(measured, 20, 70))
    assert [count_times(column, 20, 70) for column in (forecast, upper)] == [0, 0]
    assert count_times(forecast, 100, 135) > count_times(measured, 100, 135) == 0
