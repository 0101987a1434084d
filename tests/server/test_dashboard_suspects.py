"""The dashboard's list of the detectors that are probably wrong."""

from dataclasses import replace

import pytest
from playwright.sync_api import expect

from splitcast.history.suspects import Suspect
from splitcast.worker.endpoints import detectors
from splitcast.worker.monitors.feed_monitor import list_detector_problems
from tests.support.api import DETECTOR_IDS, OPERATOR_TOKEN, READ_TOKEN
from tests.support.browser import open_page
from tests.support.dashboard import ORIGIN, click_button, prepare_site


def test_suspects_are_ranked_dated_and_selectable(api, monkeypatch):
    suspects = [Suspect("b", "stuck", 1, ORIGIN - 3600), Suspect("a", "improbable", 0.93, ORIGIN)]
    monkeypatch.setattr(detectors, "rank_suspects", lambda *_: suspects)
    with open_page(locale="en-US") as page:
        page.goto(f"{prepare_site(api)}#token={READ_TOKEN}")
        section = page.locator("#suspect-section")
        expect(section.locator("tbody th")).to_have_text(["Ring north", "a"])
        expect(section.locator("td:nth-child(3)")).to_have_text(["over 99%", "93%"])
        expect(section.locator("time")).to_have_text(["Mon 8 Jan, 07:31", "Mon 8 Jan, 08:31"])
        click_button(section, "a")
        expect(page.locator("#detector-name")).to_have_text("a")


@pytest.mark.parametrize("width", [390, 1024])
def test_suspects_fit_the_page_and_keep_their_names_readable(api, monkeypatch, width):
    suspects = [Suspect("b", "improbable", 0.93, ORIGIN - 3600)]
    monkeypatch.setattr(detectors, "rank_suspects", lambda *_: suspects)
    with open_page(locale="en-US", viewport={"width": width, "height": 800}) as page:
        page.goto(f"{prepare_site(api)}#token={READ_TOKEN}")
        expect(name := page.locator("#suspects th")).to_have_text("Ring north")
        assert name.bounding_box()["width"] > 80
        scroller = page.locator("#suspect-section .scroller")
        assert scroller.evaluate("(element) => element.scrollWidth - element.clientWidth") == 0


def test_silent_feed_is_not_described_as_a_sudden_change(api):
    url, flags = prepare_site(api), {x: list(DETECTOR_IDS) for x in ("stale", "undecided")}
    api.backend.forecast = replace(api.backend.forecast, detector_flags=flags)
    api.backend.status.latest_reading = ORIGIN - 25 * 60
    assert [problem.code for problem in list_detector_problems(flags, 3)] == ["detectors_silent"]
    with open_page() as page:
        page.goto(f"{url}#token={OPERATOR_TOKEN}")
        findings = page.locator("#findings")
        expect(findings.locator("strong")).to_have_text(
            ["No recent readings", "Uncertain estimate"]
        )
        expect(findings.locator("button")).to_have_count(0)
        expect(page.locator("#feed .warning")).to_contain_text("Readings up to")
