import json
import os
import re
import signal
import socket
from contextlib import contextmanager
from urllib.request import Request, urlopen

from playwright.sync_api import expect

from splitcast.cluster.site_process import find_site_processes
from splitcast.settings.site_configuration import get_api_url, read_settings
from tests.support.browser import open_page
from tests.support.cluster import reserve_ports, run_command, start_command, wait_until

# Site, mode, pid, step, three forecasts, three errors and KB/s.
SCORED_ROW = re.compile(r"s000 +joint(?: +\d+){5}" + r" +(\d+\.\d+)" * 4)
FEATURE_PATTERNS = [
    r"Hub +s000 forecasts 50 detectors with 1 of 1 neighbors",
    r"Pulled feed +s000 has polled [1-9].* of 0[6-9]:",  # the imported history ends before 06:00
    r"Dead detector +s000-d\d+ counts 0: stuck.*; forecast [1-9]",
    r"Route +crosstown \(\d+ km\) will take \d+\.\d min",
    r"Jam +Likely at [1-9].*the slowest is [1-5]\d km/h",
]
MODE_TEXTS = {
    "joint": "2 of 2 neighbors",
    "partial": "1 of 2 neighbors",
    "local_only": "0 of 2 neighbors",
}


@contextmanager
def start_demo(tmp_path, *arguments):
    """Yield the process and its output path. It must exit and leave no site or file behind."""
    temporary_directory, output_path = tmp_path / "temporary", tmp_path / "output.txt"
    temporary_directory.mkdir(parents=True)
    environment = os.environ | {"TMPDIR": str(temporary_directory), "COLUMNS": "80"}
    with (
        output_path.open("w") as output,
        start_command("demo", *arguments, stdout=output, stderr=output, env=environment) as process,
    ):
        yield process, output_path
        assert process.wait(60) == 0, output_path.read_text()
    assert "Traceback" not in output_path.read_text()
    assert list(temporary_directory.iterdir()) == []
    assert not any(path.is_relative_to(temporary_directory) for path in find_site_processes())


def expect_modes(page, *modes):
    texts = [MODE_TEXTS.get(mode, mode.capitalize()) for mode in modes]
    expect(page.locator("#sites .badge")).to_have_text(texts)


def click_action(page, site_id, action):
    page.get_by_role("row", name=site_id).get_by_role("button", name=action).click()


def read_archive(page, directory):
    settings = read_settings(directory)
    headers = {"Authorization": f"Bearer {settings.read_tokens[0]}"}
    url = f"{get_api_url(settings)}/v1/archive?start=2020-01-01"
    return page.request.get(url, headers=headers).json()["entries"]


def read_links(output_path):
    """Return the map's URL and token, and the header and URL of the `curl` line."""
    pattern = r"(?s)(http\S+)#token=(\S+).*curl -H 'Authorization: (.+?)' '(.+?)'"
    return wait_until(lambda: re.search(pattern, output_path.read_text())).groups()


def fetch_forecast(authorization, url):
    with urlopen(Request(url, headers={"Authorization": authorization}), timeout=20) as response:
        return json.load(response)


def test_demo_stays_beside_its_port_and_stops_after_its_duration(tmp_path):
    port = reserve_ports(3, allow_time_wait=False)
    with start_demo(tmp_path, "--sites", 1, "--duration", 0.5, "--port", port) as (_, output_path):
        wait_until(lambda: re.search(r"Site +Mode .*KB/s", output_path.read_text()))
    map_url, _, _, forecast_url = read_links(output_path)
    assert map_url == f"http://127.0.0.1:{port}/"
    assert forecast_url.startswith(f"http://127.0.0.1:{port + 2}/")


def test_two_demos_run_at_once_and_answer_when_they_print_their_links(tmp_path):
    with (
        start_demo(tmp_path / "first", "--sites", 1) as (first, first_path),
        start_demo(tmp_path / "second", "--sites", 2) as (second, second_path),
    ):
        requests = []
        for path in (first_path, second_path):
            requests.append(read_links(path)[2:])
            assert fetch_forecast(*requests[-1])["site_id"] == "s000"
        assert requests[0][1] != requests[1][1]
        first.send_signal(signal.SIGINT)
        assert first.wait(60) == 0
        wait_until(lambda: fetch_forecast(*requests[1])["mode"] == "joint")
        second.send_signal(signal.SIGINT)


def test_port_in_use_is_named():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        result = run_command("demo", "--port", port, check=False)
    assert f"cannot listen on port {port}" in result.stderr


def test_map_shows_a_declared_closure_as_closed(tmp_path):
    with open_page() as page, start_demo(tmp_path, "--sites", 1) as (process, output_path):
        map_url, map_token, _, _ = read_links(output_path)
        page.goto(f"{map_url}#token={map_token}")
        with page.context.expect_page() as opened:
            page.locator("#sites a").click()
        dashboard = opened.value
        expect(dashboard.locator("#headline")).to_contain_text("At 0")
        dashboard.get_by_role("button", name="Close this road…").click()
        dashboard.get_by_role("button", name="Save").click()
        expect(dashboard.locator("#map .detector[data-level=closed]")).to_have_count(1)
        expect(page.locator("#map .detector[data-level=closed]")).to_have_count(1)
        closed = page.locator("#map .detector[data-level=closed]")
        move_label = """(marker) => {
            const label = document.querySelector(".site-label a");
            const [target, box] = [marker, label].map((x) => x.getBoundingClientRect());
            label.style.translate = `${target.x - box.x - 10}px ${target.y - box.y - 4}px`;
        }"""
        closed.evaluate(move_label)
        closed.hover(timeout=10_000)  # it fails while another element covers the marker
        process.send_signal(signal.SIGINT)


def test_map_and_table_follow_paused_and_killed_sites(tmp_path):
    with open_page() as page, start_demo(tmp_path, "--sites", 3) as (process, output_path):
        map_url, map_token, authorization, forecast_url = read_links(output_path)
        assert list(fetch_forecast(authorization, forecast_url)["forecasts"]) == ["s000-d000"]
        page.goto(f"{map_url}?from=link#token={map_token}")
        expect_modes(page, "joint", "joint", "joint")
        expect(page.locator("#map .detector")).to_have_count(150)
        for _ in range(3):  # Sign out, the first site's link, and its first button
            page.keyboard.press("Tab")
        expect(page.get_by_role("button", name="Pause").first).to_be_focused()
        expect(page.locator("#gain-title")).to_have_text("What neighbors add at s000")
        page.set_viewport_size({"width": 360, "height": 700})
        last_button = page.get_by_role("button", name="Kill").last
        expect(last_button).to_be_in_viewport(ratio=1)
        position = last_button.bounding_box()

        assert page.request.get(f"{map_url}sites").status == 401
        assert page.request.post(f"{map_url}sites/s000/kill").status == 401
        headers = {"Authorization": f"Bearer {map_token}"}
        assert page.request.post(f"{map_url}sites/s999/kill", headers=headers).status == 404
        map_state = page.request.get(f"{map_url}roads", headers=headers).text()
        settings = list(map(read_settings, tmp_path.glob("temporary/*/sites/*")))
        assert len(settings) == len(json.loads(map_state)["sites"]) == 3
        assert not any(each.write_tokens[0] in map_state for each in settings)

        click_action(page, "s001", "pause")
        expect_modes(page, "partial", "paused", "partial")
        expect(page.get_by_role("button", name="Resume")).to_be_focused()
        (directory,) = tmp_path.glob("temporary/*/sites/s002")
        archived = wait_until(lambda: read_archive(page, directory)[:-1])  # the last may change
        click_action(page, "s002", "kill")
        expect_modes(page, "local_only", "paused", "down")
        expect(page.locator("#map .detector[data-level=unknown]")).to_have_count(100)
        assert last_button.bounding_box() == position
        page.set_viewport_size({"width": 1280, "height": 720})
        click_action(page, "s001", "resume")
        expect_modes(page, "joint", "joint", "joint")
        assert read_archive(page, directory)[: len(archived)] == archived

        with page.context.expect_page() as dashboard:
            page.locator("#map .site-label a").first.click()
        expect(dashboard.value.locator("#neighbors .badge")).to_have_text(["In use", "In use"])
        expect(dashboard.value.locator("#detector-name")).to_contain_text("Route")
        expect(page.locator("#events li")).to_have_count(2)
        row = wait_until(lambda: SCORED_ROW.search(output_path.read_text()))
        *errors, kilobytes_per_s = map(float, row.groups())
        assert all(0.5 < error < 10 for error in errors) and 0 < kilobytes_per_s < 50
        gain_command = "site", "gain", directory, "--json"
        wait_until(
            lambda: json.loads(run_command(*gain_command).stdout)["periods"]["day"]["served_mae"]
        )

        click_action(page, "s001", "pause")  # a paused site must be stopped too
        expect_modes(page, "partial", "paused", "partial")
        process.send_signal(signal.SIGINT)


def test_table_map_and_dashboard_show_each_feature(tmp_path, monkeypatch):
    with open_page() as page, socket.socket() as closed_proxy:
        closed_proxy.bind(("127.0.0.1", 0))  # the hub must not poll through it
        with monkeypatch.context() as patch:
            patch.setenv("http_proxy", f"http://127.0.0.1:{closed_proxy.getsockname()[1]}")
            patch.delenv("no_proxy", raising=False)
            with start_demo(tmp_path, "--sites", 2) as (process, output_path):
                check_features(page, output_path)
                process.send_signal(signal.SIGINT)


def check_features(page, output_path):
    map_url, map_token, _, _ = read_links(output_path)
    page.goto(f"{map_url}#token={map_token}")
    with page.context.expect_page() as opened:
        page.get_by_role("link", name="Dead detector").click()
    dashboard = opened.value
    dead_name = dashboard.locator("#detector-name").filter(has_text="Route").inner_text()
    expect(dashboard.locator("#suspects")).to_contain_text(dead_name)
    expect(dashboard.locator("#routes")).to_contain_text("crosstown")
    dashboard.close()
    expect(page.locator("#map .route")).to_have_count(1)
    expect(page.locator("#highlights li")).to_have_count(len(FEATURE_PATTERNS))
    for pattern in FEATURE_PATTERNS:
        wait_until(
            lambda x=pattern: re.search(x, output_path.read_text()), 120, description=pattern
        )
    expect(page.locator("#map .detector[data-level=congested]").first).to_be_visible()
