"""The dashboard changes only what the operator chose, and shows what the API serves."""

import json
import re
from dataclasses import replace

import pytest
from playwright.sync_api import expect

from splitcast.http import responses
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.settings.annotations import ANNOTATIONS_FILE
from splitcast.settings.unknown_periods import PeriodSpan, add_spans
from tests.support.api import OPERATOR_TOKEN, READ_TOKEN, encode_request
from tests.support.archive import ArchivingSite
from tests.support.browser import open_page
from tests.support.cluster import wait_until
from tests.support.dashboard import (
    ORIGIN,
    apply_annotations,
    click_button,
    hover_chart,
    list_periods,
    prepare_site,
    set_parameters,
)


@pytest.fixture
def url(api):
    return prepare_site(api)


@pytest.fixture
def page(url):
    with open_page(locale="en-US") as page:
        yield page


def post_annotation(api, start_minute, end_minute, expected_status=200, **fields):
    start, end = (format_timestamp(ORIGIN + 60 * minute) for minute in (start_minute, end_minute))
    body = {"kind": "closure", "detectors": ["b"], "start": start, "end": end} | fields
    request = encode_request("/v1/annotations", "POST", OPERATOR_TOKEN, json.dumps(body).encode())
    response = api.send_request(request)
    assert response.status == expected_status, response.body
    return response.parse_json().get("id")


@pytest.mark.parametrize("name", ["Cancel", "End now"])
def test_double_click_changes_one_closure_and_can_be_undone(api, url, page, name):
    for end_minute in range(20, 24):
        post_annotation(api, -10, end_minute)
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    page.get_by_role("button", name="Cancel").first.click()
    expect(page.locator("#annotations li")).to_have_count(3)
    before = list_periods(api)
    page.get_by_role("button", name=name).first.click()
    page.wait_for_timeout(150)
    page.mouse.down()
    page.mouse.up()
    expect(page.get_by_role("button", name="End now")).to_have_count(2)
    click_button(page, "Undo")
    expect(page.locator("#annotation-result")).to_contain_text("Restored for Ring north")
    assert list_periods(api) == before


@pytest.mark.parametrize(
    ("period", "expected"),
    [
        ((-10, 24), ["Closed", "960", "960"]),
        ((-10, 5), ["960", "960", "960"]),
        ((6, 36), ["Closed", "Closed", "960"]),
        ((40, 90), ["960", "960", "Closed"]),
    ],
)
def test_every_view_shows_a_closure_at_the_horizons_of_the_api(api, url, page, period, expected):
    post_annotation(api, *period)
    apply_annotations(api.backend, api.backend.forecast)
    assert (api.backend.forecast.values[1] == 0).tolist() == [x == "Closed" for x in expected]
    for token in (READ_TOKEN, OPERATOR_TOKEN):
        page.goto("about:blank")
        page.goto(f"{url}#token={token}&detector=b")
        expect(page.locator("#horizons td:nth-child(2)")).to_have_text(expected)
        closed_count = int(expected[0] == "Closed")
        expect(page.locator("#map .detector[data-level=closed]")).to_have_count(closed_count)
    page.get_by_label("60 min").check()
    expect(page.locator("#findings")).to_contain_text("Closed Mon 8 Jan")
    expect(page.locator("#findings")).not_to_contain_text("declare the closure")


def test_quiet_road_is_not_shown_as_closed_before_its_closure(api, url, page):
    api.backend.forecast.values[1] = 0
    post_annotation(api, 40, 90)
    apply_annotations(api.backend, api.backend.forecast)
    page.goto(f"{url}#token={READ_TOKEN}&detector=b")
    expect(page.locator("#horizons td:nth-child(2)")).to_have_text(["0", "0", "Closed"])
    expect(page.locator("#map .detector[data-level=closed]")).to_have_count(0)


def test_quiet_road_is_not_shown_as_closed_after_its_closure(api, url, page):
    api.backend.forecast.values[1] = 0
    post_annotation(api, -10, 24)
    apply_annotations(api.backend, api.backend.forecast)
    page.goto(f"{url}#token={READ_TOKEN}&detector=b")
    cells = page.locator("#horizons td:nth-child(2)")
    expect(cells).to_have_count(3)
    assert cells.all_inner_texts() == ["Closed", "0", "0"]


def test_chart_shows_a_detected_closure_during_an_event(api, url, page):
    post_annotation(api, -60, 60, kind="event")
    site = ArchivingSite(api.backend.configuration, api.backend.history)
    for minute in range(-9, 0):
        flags = {"closed": ["b"], "planned": ["b"], "undeclared": ["b"]}
        site.record_forecast(ORIGIN + 60 * minute, 0, detector_flags=flags)
    site.recorder.close_store()
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    expect(page.locator("#detector-name")).to_have_text("Ring north")
    wait_until(lambda: hover_chart(page, -20) or "Stuck" in page.inner_text("#tooltip"))
    wait_until(lambda: hover_chart(page, -5) or "Stuck" not in page.inner_text("#tooltip"))
    assert "closed" in page.inner_text("#tooltip")


def test_chart_omits_a_cancelled_closure(api, url, page):
    site = ArchivingSite(api.backend.configuration, api.backend.history)
    for minute in range(-9, 0):
        flags = {"closed": ["b"], "planned": ["b"]}
        site.record_forecast(ORIGIN + 60 * minute, 0, detector_flags=flags)
    site.recorder.close_store()
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    expect(page.locator("#detector-name")).to_have_text("Ring north")
    wait_until(lambda: hover_chart(page, -20) or "Stuck" in page.inner_text("#tooltip"))
    wait_until(lambda: hover_chart(page, -5) or "Stuck" not in page.inner_text("#tooltip"))
    assert "closed" not in page.inner_text("#tooltip")


def test_declaration_has_only_the_visible_choices_and_names_them_and_its_year(api, url, page):
    page.goto(f"{url}#token={OPERATOR_TOKEN}&detector=a")
    expect(page.locator("#detector-name")).to_have_text("a")
    dialog = page.get_by_role("dialog")
    click_button(page, "Close this road…")
    dialog.get_by_label("Find detectors").fill("ring")
    expect(dialog.get_by_label("a", exact=True)).to_be_visible()
    click_button(dialog, "Discard")
    click_button(page, "Declare…")
    dialog.get_by_label("Find detectors").fill("ring")
    dialog.get_by_label("Ring north").check()
    dialog.get_by_label("Start").fill("2025-01-08T08:00")
    dialog.get_by_label("End").fill("2026-01-08T08:00")
    click_button(dialog, "Save")
    expected = re.compile("Saved for Ring north: .*2025.*2026")
    expect(page.locator("#annotation-result")).to_have_text(expected)
    assert [period[1] for period in list_periods(api)] == [("b",)]


def test_unanswered_declaration_is_reported_as_uncertain(url, page):
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    expect(page.locator("#detector-name")).to_have_text("Ring north")
    click_button(page, "Close this road…")
    page.route("**/v1/annotations", lambda route: route.abort())
    click_button(page, "Save")
    expect(page.get_by_role("dialog")).to_contain_text("not answering")
    click_button(page, "Discard")
    expect(page.locator("#annotation-result")).to_contain_text("may still take effect")


def test_form_does_not_block_the_sign_in_after_the_token_was_rotated(url, page):
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    expect(page.locator("#detector-name")).to_have_text("Ring north")
    click_button(page, "Close this road…")
    page.route("**/v1/**", lambda route: route.fulfill(status=401))
    expect(page.get_by_role("dialog")).to_be_hidden()
    expect(page.get_by_role("alert")).to_contain_text("wrong, expired or revoked")
    expect(page.get_by_label("Token")).to_be_focused()


def test_ending_a_closure_that_was_cancelled_elsewhere_changes_nothing(api, url, page):
    target = f"/v1/annotations?id={post_annotation(api, -10, 20)}"

    def cancel_first(route):
        if route.request.method == "POST":
            assert api.send_request(encode_request(target, "DELETE", OPERATOR_TOKEN)).status == 200
        route.continue_()

    page.route("**/v1/annotations", cancel_first)
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    click_button(page, "End now")
    expect(page.locator("#annotation-result")).to_contain_text("no annotation has the id")
    assert list_periods(api) == []


def test_replacement_can_be_repeated(api, url):
    replaced_id = post_annotation(api, -10, 20)
    assert len({post_annotation(api, -10, 0, replaces=replaced_id) for _ in range(2)}) == 1
    post_annotation(api, -10, 1, expected_status=400, replaces=replaced_id)
    assert [period[3].timestamp() for period in list_periods(api)] == [ORIGIN]


def test_events_that_differ_only_in_their_note_are_both_kept(api, url):
    for note in ("Concert", "Market", "Concert"):
        post_annotation(api, 0, 60, kind="event", note=note)
    assert len(list_periods(api)) == 2


def test_old_reading_shows_its_age(api, url, page):
    api.backend.status.origin += 600
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    expect(page.locator("tr[data-id=b] .now")).to_have_text("1,080 (10 min ago)")


def test_sudden_change_on_a_quiet_road_is_not_called_usual(api, url, page):
    forecast = api.backend.forecast
    flags = {"undecided": [forecast.detector_ids[2]]}
    api.backend.forecast = replace(forecast, values=forecast.typical, detector_flags=flags)
    page.goto(f"{url}#token={READ_TOKEN}")
    expect(page.locator("#headline")).to_have_text("At 08:46: 1 with unusual readings")


def test_present_of_a_live_region_is_the_clock_of_the_site(api, url, page, monkeypatch):
    set_parameters(api.backend, replay=False)
    monkeypatch.setattr(responses, "time", lambda: ORIGIN + 1500)
    page.clock.set_fixed_time(ORIGIN - 7200)
    post_annotation(api, 1, 90)
    page.goto(f"{url}#token={OPERATOR_TOKEN}")
    expect(page.locator("#annotations li")).to_have_count(1)
    assert "In force" in page.locator("#annotations li").text_content()
    click_button(page, "End now")
    expect(page.locator("#annotations li")).to_contain_text("Ended")
    assert [end.timestamp() for *_, end in list_periods(api)] == [ORIGIN + 1500]
    page.get_by_role("button", name="Declare").first.click()
    expect(page.locator("#declaration [name=start]")).to_have_value("2024-01-08T08:56")


def test_open_span_of_an_unknown_period_is_shown_and_can_be_restored(api, url, page):
    content = add_spans(b"", "finer", {"b": PeriodSpan(ORIGIN - 1800, None)})
    (api.backend.configuration.directory / ANNOTATIONS_FILE).write_bytes(content)
    before = list_periods(api)
    page.goto(f"{url}#token={OPERATOR_TOKEN}&detector=b")
    expect(page.locator("#findings")).to_contain_text("Forecasts do not use these readings.")
    assert page.locator("#annotations button").all_inner_texts() == ["Use these readings"]
    click_button(page, "Use these readings")
    click_button(page, "Undo")
    expect(page.locator("#annotation-result")).to_contain_text("Restored for Ring north")
    assert list_periods(api) == before
