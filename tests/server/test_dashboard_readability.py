"""The table is readable at every width, and the map, the table and the problems agree."""

import re
from dataclasses import replace

import msgspec
import numpy as np
import pytest
from playwright.sync_api import expect

from splitcast.region.detector_details import DetectorDetails, write_detector_details
from splitcast.schema.problems import Problem
from splitcast.worker.monitors.feed_monitor import list_detector_problems
from tests.support.api import DETECTOR_IDS, OPERATOR_TOKEN, READ_TOKEN, build_forecast
from tests.support.archive import ArchivingSite
from tests.support.browser import open_page
from tests.support.cluster import wait_until
from tests.support.dashboard import MARKUP, ORIGIN, hover_chart, prepare_site, set_parameters

LONG_NAME = "A10 Ringweg-Zuid richting Schiphol, tussen Amstelveenseweg en De Nieuwe Meer"
LIST_OVERFLOWING = """() => [...document.querySelectorAll(
    "html, #overview .scroller, #overview :is(th, td), #detector"
)].filter((element) => element.scrollWidth > element.clientWidth + 1
    || (element.id && element.scrollHeight > element.clientHeight + 1)
).map((element) => element.outerHTML.slice(0, 80))"""


@pytest.fixture
def url(api):
    return prepare_site(api)


@pytest.fixture
def page(url):
    with open_page(locale="en-US") as page:
        yield page


def update_forecast(api, **changes):
    api.backend.forecast = replace(api.backend.forecast, **changes)


def set_risks(api, risks):
    update_forecast(api, congestion=np.repeat(np.float32(risks)[:, None], 3, axis=1))


def test_long_names_and_speeds_are_readable_at_every_width(api, url, page):
    details = dict.fromkeys(DETECTOR_IDS, DetectorDetails(LONG_NAME, 3, 6000.0))
    write_detector_details(api.backend.configuration.directory, details, DETECTOR_IDS)
    set_risks(api, [0.48, 1, 0])
    update_forecast(api, detector_flags={"undecided": ["b"], "stuck": ["b"]})
    api.backend.status.origin += 600
    page.goto(f"{url}#token={OPERATOR_TOKEN}&detector=b")
    row = page.locator("#detectors tr[data-id=b]")
    expect(row.locator(".now")).to_contain_text("10 min ago")
    for width in (1024, 1280, 1920, 360, *range(420, 1500, 37)):
        page.set_viewport_size({"width": width, "height": 900})
        assert row.locator("th").bounding_box()["width"] >= 170, width
        assert page.evaluate(LIST_OVERFLOWING) == [], width
        assert page.locator("#chart").bounding_box()["height"] >= 150, width
        for name in ("now", "value", "deviation", "risk", "speed"):
            header, cell = (
                page.locator(f"#overview {parent} .{name}").bounding_box()
                for parent in ("thead", "tr[data-id=b]")
            )
            assert header["x"] == pytest.approx(cell["x"], abs=1), (width, name)


def test_map_and_table_mark_every_risk_that_ranks_first(api, url, page):
    update_forecast(api, values=api.backend.forecast.typical, detector_flags={})
    page.goto(f"{url}#token={READ_TOKEN}")
    markers, row = page.locator("#map .detector"), page.locator("#detectors tr[data-id=a]")
    colors = {}
    for risk, text, level, finding in [
        (0.48, "48%", "at_risk", "1 at risk of a jam"),
        (0.194, "19%", "normal", "nothing unusual"),
        (0.196, "20%", "at_risk", "1 at risk of a jam"),
        (0.496, "50%", "congested", "1 likely congested"),
    ]:
        set_risks(api, [risk, 0, 0])
        expect(row.locator(".risk")).to_have_text(text)
        assert page.inner_text("#headline") == f"At 08:46: {finding}"
        assert row.get_attribute("data-level") == markers.last.get_attribute("data-level") == level
        colors[level] = markers.last.evaluate("marker => getComputedStyle(marker).fill")
        expect(page.locator(f".key[data-level={level}]")).to_be_visible()
    assert len(set(colors.values())) == 3


def test_tooltips_show_risk_and_speed(api, url, page):
    set_risks(api, [0, 0.48, 0])
    page.goto(f"{url}#token={READ_TOKEN}")
    expect(page.locator("#detectors .risk").first).to_have_text("48%")
    page.locator("#map .detector.flagged").hover()
    lines = page.locator(".leaflet-tooltip div div").all_inner_texts()
    assert lines[1:] == ["Jam risk: 48%", "Speed: 88 km/h", "Stuck detector"]
    page.locator("#chart").scroll_into_view_if_needed()
    wait_until(lambda: hover_chart(page, 12) or "Current forecast" in page.inner_text("#tooltip"))
    assert "Jam risk48%Speed88 km/h" in page.text_content("#tooltip")


@pytest.mark.parametrize("located_count", [0, 2, 3])
def test_detectors_without_coordinates_are_explained(api, url, page, located_count):
    configuration = api.backend.configuration
    coordinates = dict(list(configuration.manifest.coordinates.items())[:located_count])
    manifest = msgspec.structs.replace(configuration.manifest, coordinates=coordinates)
    api.backend.configuration = replace(configuration, manifest=manifest)
    page.goto(f"{url}#token={READ_TOKEN}")
    expect(page.locator("#detector-name")).to_have_text("Ring north")
    assert page.is_visible("#map") == (located_count > 0)
    assert page.get_by_text("latitude and longitude").is_visible() == (located_count < 3)
    assert ("omits 1 of 3" in page.inner_text("main")) == (located_count == 2)


def test_group_of_flags_shows_its_first_and_its_latest_start(api, url, page):
    backend = api.backend
    set_parameters(backend)
    flows = np.random.default_rng(0).poisson(30, (2000, 3)).astype(float)
    flows[-120:, 0] = flows[-45:, 1] = 31.5
    ArchivingSite(backend.configuration, backend.history).add_readings(ORIGIN - 2000 * 60, flows)
    flags = {"stuck": ["a", "b"]}
    backend.forecast = build_forecast(detector_flags=flags)
    backend.status.problem_details = list(list_detector_problems(flags, 3))
    page.goto(f"{url}#token={READ_TOKEN}")
    expect(page.locator("#problems")).to_contain_text("Ring north")
    expected = "the first since Mon 8 Jan, 06:31, the latest since Mon 8 Jan, 07:46"
    assert page.inner_text("#problems small") == expected


def test_undecided_detector_at_its_typical_level_is_marked_on_the_map(api, url, page):
    update_forecast(api, values=api.backend.forecast.typical, detector_flags={"undecided": ["b"]})
    page.goto(f"{url}#token={READ_TOKEN}&detector=b")
    expect(page.locator("#detector-name")).to_have_text("Ring north")
    assert page.locator("#map .detector.flagged").count() == 1
    assert "sudden" not in page.inner_text("#overview").lower()


def test_detector_without_readings_is_not_said_to_have_an_estimate(api, url, page):
    flags = {flag: list(DETECTOR_IDS) for flag in ("stale", "warming_up", "no_readings")}
    values = np.full((3, 3), np.nan, np.float32)
    api.backend.forecast = build_forecast(values=values, detector_flags=flags)
    page.goto(f"{url}#token={READ_TOKEN}&detector=b")
    expect(page.locator("#detector-name")).to_have_text("Ring north")
    assert page.locator("#findings strong").all_inner_texts() == ["No readings"]
    assert page.inner_text("#counts button") == "All flagged: no readings"


def test_commands_in_a_problem_are_set_apart_and_stay_text(api, url, page):
    remedy = f"run `splitcast site dismiss-loss` or `{MARKUP}` in either case; it`s done"
    api.backend.status.problem_details = [Problem("readings_unverified", "warning", "gap", remedy)]
    page.goto(f"{url}#token={READ_TOKEN}")
    expect(page.locator("#problems")).to_contain_text("in either case")
    commands = page.locator("#problems code").all_inner_texts()
    assert commands == ["splitcast site dismiss-loss", MARKUP]
    assert page.inner_text("#problems p").endswith("it`s done")
    assert page.locator("b").count() == 0


def test_phone_shows_every_warning_without_an_inner_scrollbar(api, url, page):
    api.backend.status.problem_details = 4 * [Problem("code", "warning", LONG_NAME, LONG_NAME)]
    page.set_viewport_size({"width": 360, "height": 700})
    page.goto(f"{url}#token={READ_TOKEN}")
    expect(page.locator("#problems li")).to_have_count(4)
    assert page.evaluate("problems.scrollHeight - problems.clientHeight") == 0


def test_replica_without_a_majority_is_not_called_overloaded(api, url, page, monkeypatch):
    page.goto(f"{url}#token={READ_TOKEN}")
    expect(page.locator("#detector-name")).to_have_text("Ring north")
    alert = page.get_by_role("alert")
    with monkeypatch.context() as patch:
        patch.setattr(api.backend, "has_current_access", lambda: False)
        patch.setattr(api.backend, "wait_for_access", lambda: None)
        expect(alert).to_contain_text("Out of date")
        assert re.search("no majority.*use another replica.*shows Mon 8 Jan", alert.inner_text())
        page.reload()
        expect(alert).to_contain_text("use another replica")
        expect(page.locator("#login")).to_be_hidden()
    expect(page.locator("#detector-name")).to_have_text("Ring north")
    expect(alert).to_be_hidden()
