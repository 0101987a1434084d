"""The dashboard's list of the detectors that are probably wrong."""

from playwright.sync_api import expect

from splitcast.history.suspects import Suspect
from splitcast.worker.endpoints import detectors
from tests.support.api import READ_TOKEN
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
