"""An operator's tasks in the dashboard. The browser's time zone is not the region's."""

import asyncio
import csv
import re
from dataclasses import replace
from datetime import UTC, datetime

import numpy as np
import pytest
from playwright.sync_api import expect

from splitcast.errors import WorkerUnavailableError
from splitcast.schema.problems import Problem
from splitcast.worker.endpoints import archive as archive_endpoints
from splitcast.worker.monitors.feed_monitor import list_detector_problems
from tests.support.api import OPERATOR_TOKEN, READ_TOKEN, build_forecast
from tests.support.archive import ArchivingSite
from tests.support.browser import open_page
from tests.support.cluster import wait_until
from tests.support.dashboard import (
    MARKUP,
    ORIGIN,
    apply_annotations,
    click_button,
    hover_chart,
    list_periods,
    prepare_site,
    set_parameters,
)


@pytest.fixture
def page():
    with open_page(locale="en-US") as page:
        yield page


def download_rows(page):
    with page.expect_download() as download:
        click_button(page, "Download CSV")
    with download.value.path().open(encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def test_operator_declares_ends_and_cancels_a_closure(api, page):
    page.goto(f"{prepare_site(api)}#token={OPERATOR_TOKEN}")
    dialog, row = page.get_by_role("dialog"), page.locator("#detectors tr[data-id=b]")
    expect(page.locator("#detector-name")).to_have_text("Ring north")
    click_button(page, "Close this road…")
    dialog.get_by_label("Start").fill("2024-01-08T08:10")
    dialog.get_by_label("End").fill("2024-01-08T08:00")
    dialog.get_by_label("Note").fill(f"={MARKUP}")
    click_button(dialog, "Save")
    expect(dialog).to_contain_text("The end must be after the start.")
    dialog.get_by_label("End").fill("2024-01-08T09:10")
    click_button(dialog, "Save")

    text = f"Closed Mon 8 Jan, 08:10 to 09:10: ={MARKUP}"
    for locator in (row, page.locator("#findings"), page.locator("#annotations")):
        expect(locator).to_contain_text(text)
    start, end = (datetime(2024, 1, 8, hour, 10, tzinfo=UTC) for hour in (7, 8))
    assert list_periods(api) == [("closure", ("b",), start, end)]
    open_forecast = api.backend.forecast
    apply_annotations(api.backend, open_forecast)
    expect(row.locator(".value")).to_have_text("Closed")
    expect(page.locator("#headline")).to_have_text("At 08:46: 1 closed")
    expect(page.locator("#horizons td:nth-child(2)")).to_have_text(["Closed", "Closed", "960"])
    page.locator("#map .detector[data-level=closed]").hover()
    expect(page.locator(".leaflet-tooltip")).to_contain_text(text)
    page.locator("#chart").scroll_into_view_if_needed()
    wait_until(lambda: hover_chart(page, -5) or text in page.inner_text("#tooltip"))
    assert page.locator("b").count() == 0
    (exported,) = (each for each in download_rows(page) if each["local_time"].endswith("08:20:00"))
    names = "name", "actual", "forecast_15", "unit", "note"
    assert [*map(exported.get, names)] == ["Ring north", "1080", "2400", "veh/h", f"'={MARKUP}"]

    click_button(page, "Cancel")
    expect(page.locator("#annotations li")).to_have_count(0)
    apply_annotations(api.backend, open_forecast)
    expect(row.locator(".value")).to_have_text("960")
    assert list_periods(api) == []
    click_button(page, "Undo")
    click_button(page, "End now")
    expect(page.locator("#annotations li")).to_have_text([re.compile("^Ended.*08:10 to 08:31")])
    assert list_periods(api) == [("closure", ("b",), start, datetime.fromtimestamp(ORIGIN, UTC))]


def test_operator_declares_an_event(api, page):
    page.goto(f"{prepare_site(api)}#token={OPERATOR_TOKEN}")
    expect(page.locator("#detector-name")).to_have_text("Ring north")
    click_button(page, "Close this road…")
    dialog = page.get_by_role("dialog")
    dialog.locator("[name=kind]").select_option("event")
    dialog.get_by_label("Start").fill("2024-01-08T08:10")
    dialog.get_by_label("End").fill("2024-01-08T10:10")
    click_button(dialog, "Save")
    expect(page.locator("#annotations")).to_contain_text("Event Mon 8 Jan, 08:10 to 10:10")
    [(kind, detectors, start, end)] = list_periods(api)
    assert (kind, detectors, (end - start).seconds) == ("event", ("b",), 7200)


def test_every_problem_says_where_since_when_and_what_to_do(api, page):
    url, backend = prepare_site(api), api.backend
    site = ArchivingSite(backend.configuration, backend.history)
    flows = np.random.default_rng(0).poisson(30, (2000, 3)).astype(float)
    flows[-45:, 1] = 31.5
    site.add_readings(ORIGIN - 2000 * 60, flows)
    flags = {"stuck": ["b"], "implausible": ["a"]}
    backend.forecast = build_forecast(detector_flags=flags)
    rejection = "rows of a recent POST were rejected: 3 as unknown_detector"
    backend.status.problem_details = [
        *list_detector_problems(flags, 50),
        Problem("rows_rejected", "info", rejection, "", since=ORIGIN - 600),
        Problem("of_a_later_release", "info", "something is wrong", "repair it"),
    ]
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    expected = [
        "Stuck detector: Ring north since Mon 8 Jan, 07:46.*one value.*Have the detector checked",
        r"3 \(unknown detector\) noticed Mon 8 Jan, 08:21.*send them again",
        "Something is wrongRepair it",
    ]
    expect(page.locator("#notices li")).to_have_text([*map(re.compile, expected)])
    expect(page.locator("#headline")).to_contain_text("Most readings are unusable")
    click_button(page, "3 notices")
    expect(page.locator("#notices")).to_be_in_viewport()
    click_button(page, "2 flagged")
    expect(page.locator("#detectors tr")).to_have_count(2)
    click_button(page.locator("#notices"), "Show")
    expect(page.locator("#detectors tr")).to_have_count(1)
    expect(page.locator("#findings")).to_contain_text("Stuck detector since Mon 8 Jan, 07:46")

    click_button(page.locator("#problems"), "Confirm level")
    click_button(page.get_by_role("dialog"), "Save")
    expect(page.locator("#annotations")).to_contain_text("Confirmed New level from")
    assert [period[:2] for period in list_periods(api)] == [("confirmed_level", ("a",))]

    page.goto("about:blank")
    page.goto(f"{url}#token={READ_TOKEN}")
    expect(page.locator("#problems li")).to_contain_text("Implausible readings: a")
    expect(page.locator("[data-action=declare]:visible")).to_have_count(0)


def test_stalled_worker_hides_neither_problems_nor_forecasts(api, page, monkeypatch):
    def refuse_request(request):
        future = asyncio.get_running_loop().create_future()
        future.set_exception(WorkerUnavailableError())
        return future

    url, backend = prepare_site(api), api.backend
    backend.status.problem_details = [Problem("worker_stalled", "critical", "no progress", "wait")]
    with monkeypatch.context() as patch:
        patch.setattr(backend, "forward_request", refuse_request)
        page.goto(f"{url}#token={OPERATOR_TOKEN}")
        expect(page.locator("#problems")).to_contain_text("No progress")
        expect(page.locator("#detectors .value").first).to_have_text(re.compile(r"\d\.\d\d"))
        page.get_by_label("Filter detectors").fill("ring")
        page.get_by_label("Time range").select_option("24")
    expect(page.locator("#detectors .now")).to_have_text("1,080")
    monkeypatch.setattr(backend, "forward_request", refuse_request)
    backend.forecast = build_forecast()
    expect(page.locator("#detectors .value")).to_have_text("427")
    expect(page.locator("#detectors .now")).to_be_hidden()
    expect(page.get_by_role("alert")).to_be_hidden()


def test_tab_that_returns_from_the_background_updates_without_a_timer(api, page):
    def set_hidden(is_hidden):
        page.evaluate(
            """(value) => {
                Object.defineProperty(document, "hidden", { value, configurable: true });
                document.dispatchEvent(new Event("visibilitychange"));
            }""",
            is_hidden,
        )

    page.goto(f"{prepare_site(api)}#token={OPERATOR_TOKEN}")
    expect(page.locator("#detector-name")).to_have_text("Ring north")
    page.evaluate("window.setTimeout = () => (window.isFrozen = true)")  # as in a hidden tab
    wait_until(lambda: page.evaluate("window.isFrozen"))
    set_hidden(True)
    alert = page.get_by_role("alert")
    expect(alert).to_have_text(re.compile("Out of date.*hidden.*shows Mon 8 Jan, 08:31"))
    api.backend.status.origin, api.backend.status.latest_reading = ORIGIN + 7200, ORIGIN + 7140
    typical = np.float32([[5] * 3, [7] * 3, [1] * 3])
    api.backend.forecast = build_forecast(origin=ORIGIN + 7200, typical=typical)
    set_hidden(False)
    expect(page.locator("#headline")).to_have_text("At 10:46: 1 well above typical")
    expect(alert).to_be_hidden()
    expect(page.locator("#detectors button").first).to_have_text("a")
    expect(page.locator("#detector-name")).to_have_text("Ring north")


@pytest.mark.parametrize(
    ("date", "start", "hour_count", "interval_s"),
    [("2024-03-31", "2024-03-30T23:00Z", 23, 60), ("2024-10-27", "2024-10-26T22:00Z", 25, 20)],
)
def test_typed_daylight_saving_day_is_shown_and_downloaded_whole(
    api, page, monkeypatch, date, start, hour_count, interval_s
):
    url, backend = prepare_site(api), api.backend
    monkeypatch.setattr(archive_endpoints, "MAX_ORIGIN_COUNT", 1000)
    set_parameters(backend, interval_s=interval_s)
    site = ArchivingSite(backend.configuration, backend.history)
    start = int(datetime.fromisoformat(start).timestamp())
    times = range(start - 3600, start + 3600 * (hour_count + 1), interval_s)
    site.add_readings(times[0], np.random.default_rng(0).poisson(10, len(times)))
    for origin in times:
        if not 0 <= origin - start - 20 * 3600 < 600:
            site.record_forecast(origin, 11, write=origin % 600 == 0 or origin == times[-1])
    site.recorder.close_store()
    backend.status.origin = times[-1] + 3 * 86_400
    backend.forecast = build_forecast(origin=backend.status.origin, interval_s=interval_s)

    page.goto(f"{url}#token={OPERATOR_TOKEN}&range=day")
    expect(page.locator("#chart-note")).to_contain_text("No forecasts are archived for this day")
    year, month, day = date.split("-")
    page.get_by_label("Day", exact=True).press_sequentially(month + day + year[:2])
    with page.expect_response(re.compile("v1/forecast")):
        pass
    page.keyboard.type(year[2:])
    expect(page.get_by_label("Day", exact=True)).to_have_value(date)
    gap_hour = 20 + 24 - hour_count
    gap = re.compile(
        rf"^No forecasts are archived from Sun [^;]*, {gap_hour}:00 to {gap_hour}:10\."
    )
    expect(page.locator("#chart-note")).to_have_text(gap)
    rows = download_rows(page)
    assert len(rows) == hour_count * 3600 // interval_s
    assert {row["local_time"][:10] for row in rows} == {date}
    assert [row["local_time"] for row in rows].count(f"{date} 02:30:00") == hour_count - 23
    assert float(rows[0]["forecast_60"]) == float(rows[-1]["forecast_15"]) == 39_600 / interval_s

    dialog = page.get_by_role("dialog")
    click_button(page, "Close this road…")
    dialog.get_by_label("Start").fill(f"{date}T02:15")
    dialog.get_by_label("End").fill(f"{date}T02:45")
    click_button(dialog, "Save")
    if hour_count == 23:
        expect(dialog).to_contain_text("02:15 does not exist")
    else:
        ((_, _, first, last),) = wait_until(lambda: list_periods(api))
        assert (f"{first:%R}", f"{last:%R}") == ("00:15", "01:45")


def test_gain_periods_cover_7_and_30_days(api, page):
    url, backend = prepare_site(api), api.backend
    set_parameters(backend, interval_s=3600, history_days=2)
    site = ArchivingSite(backend.configuration, backend.history)
    start, hour_count = ORIGIN // 3600 * 3600 + 86_400, 32 * 24
    flows = 1000 + 50 * np.random.default_rng(0).random(hour_count).round(2)
    for hour, flow in enumerate(flows):
        age_days = (hour_count - 1 - hour) // 24
        error = 10 if age_days < 1 else 15 if age_days < 7 else 19 if age_days < 30 else 500
        site.add_readings(start + 3600 * hour, [flow])
        site.record_forecast(start + 3600 * hour, flow + error, flow - 20, write=hour % 12 == 11)
    site.recorder.close_store()
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    rows = page.locator("#gain-periods tr")
    for index, (scored_count, total) in enumerate([(24, 240), (168, 2400), (720, 12_888)]):
        mean = total / scored_count
        expected = [str(scored_count), f"{mean:.1f}", "20.0", f"+{100 - 5 * mean:.2f}%"]
        expect(rows.nth(index).locator("td")).to_contain_text(expected)
    expect(page.locator("#gain-cost")).to_contain_text("at most 50 KB/s")


def test_risk_of_congestion_ranks_first_and_fits_a_phone(api, page):
    url = prepare_site(api)
    risks = np.float32([[0.3, 0.1, 0.1], [0.02, 0.02, 0.02], [0.7, 0.15, np.nan]])
    api.backend.forecast = replace(api.backend.forecast, congestion=risks)
    page.set_viewport_size({"width": 360, "height": 740})
    page.goto(f"{url}#token={READ_TOKEN}")
    cells = page.locator("#detectors .risk")
    expect(cells).to_have_text(["70%", "30%", "2%"])
    findings = "1 likely congested, 1 at risk of a jam, 1 well below typical"
    expect(page.locator("#headline")).to_contain_text(findings)
    expect(page.locator("#map .detector[data-level=congested]")).to_have_count(1)
    expect(cells.first).to_be_in_viewport(ratio=1)
    page.get_by_label("30 min").check()  # small risks rank below the unusual flow of b
    expect(cells).to_have_text(["2%", "15%", "10%"])
