"""docs/operations.md, followed by operators that exchange only cards and the manifest."""

import random
import shutil
import time
from contextlib import ExitStack
from datetime import UTC, datetime

from splitcast.cluster.inventory import describe_site
from splitcast.region.membership import read_card
from tests.support.cluster import (
    get_json,
    reserve_ports,
    run_command,
    send_request,
    start_command,
    wait_until,
    wait_until_connected,
    wait_until_mode,
)


class Operator:
    def __init__(self, root, site_id, flow):
        self.site_id, self.flow = site_id, flow
        self.home = root / site_id
        self.home.mkdir()
        self.detector_ids = [f"{site_id}-{index}" for index in range(6)]
        (self.home / "detectors.csv").write_text("\n".join(["detector_id", *self.detector_ids]))
        port = reserve_ports(2)
        options = f"--detectors detectors.csv --peer-port {port} --api-port {port + 1} --https"
        output = self.run("init", "--site-id", site_id, *options.split()).stdout
        self.fingerprint = output.split("Fingerprint: ")[1].split()[0]
        self.card_path = self.home / "site" / "card.toml"
        self.api = describe_site(self.home / "site", read_card(self.card_path).build_entry())

    def run(self, command, *arguments, **options):
        return run_command("site", command, "site", *arguments, cwd=self.home, **options)

    def join_region(self, manifest_path, *new_neighbors):
        shutil.copy(manifest_path, self.home)
        self.run(
            "join", "region.toml", *(f"--approve={each.fingerprint}" for each in new_neighbors)
        )

    def start_site(self, stack):
        self.process = stack.enter_context(start_command("site", "run", "site", cwd=self.home))

    def format_readings(self, start, end):
        noise = random.Random(self.flow)  # a constant series would count as a stuck detector
        rows = (
            f"{datetime.fromtimestamp(timestamp, UTC).isoformat()},{detector_id},"
            f"{self.flow + noise.randint(-1, 1)}"
            for timestamp in range(start, end, 60)
            for detector_id in self.detector_ids
        )
        return "\n".join(["timestamp,detector_id,flow", *rows])

    def wait_for_neighbors(self, *neighbors):
        expected_ids = {neighbor.site_id for neighbor in neighbors}

        def list_neighbor_ids():
            forecast = wait_until_connected(self.api)
            return {*forecast["neighbor_steps"], *forecast["missing_neighbors"]}

        wait_until(lambda: list_neighbor_ids() == expected_ids)


def add_operators(manifest_path, operators, links):
    directory = manifest_path.parent
    cards = [shutil.copy(each.card_path, directory / f"{each.site_id}.toml") for each in operators]
    (directory / "links.csv").write_text(f"from_detector,to_detector\n{links}")
    run_command("region", "add", manifest_path, *cards, "--links", directory / "links.csv")


def test_operators_form_extend_and_restore_a_region(tmp_path):
    manifest_path = tmp_path / "public" / "region.toml"
    manifest_path.parent.mkdir()
    run_command("region", "init", manifest_path, "--time-zone=Europe/Amsterdam", "--holidays=NL")
    city, ring, toll = founders = [
        Operator(tmp_path, site_id, flow)
        for site_id, flow in (("city", 10), ("ring", 40), ("toll", 25))
    ]
    add_operators(manifest_path, founders, "city-5,ring-0\nring-5,toll-0")
    neighbors = {city: [ring], ring: [city, toll], toll: [ring]}
    now = int(time.time()) // 60 * 60
    with ExitStack() as stack:
        for operator in founders:
            operator.join_region(manifest_path, *neighbors[operator])
            history = operator.format_readings(now - 8 * 86_400, now - 600)
            (operator.home / "history.csv").write_text(history)
            operator.run("import", "history.csv")
            operator.start_site(stack)
        for operator in founders:
            operator.wait_for_neighbors(*neighbors[operator])
            feed = operator.format_readings(now - 600, now)
            token = operator.run("token", "write").stdout.strip()
            reply = send_request(operator.api, "/v1/readings", feed, "text/csv", token)
            assert reply.json()["accepted"] == 60
            assert get_json(operator.api, "/v1/status")["latest_reading"] == now - 60
            forecasts = wait_until_mode(operator.api, "joint")["forecasts"]
            assert list(forecasts) == operator.detector_ids
            assert all(
                abs(value / operator.flow - 1) < 0.2 for row in forecasts.values() for value in row
            )
        assert "neighbor toll: fresh" in ring.run("doctor").stdout

        # A fourth operator joins. Only its neighbor needs the new manifest.
        model_id = get_json(toll.api, "/v1/status")["model_id"]
        harbor = Operator(tmp_path, "harbor", 5)
        add_operators(manifest_path, [harbor], "toll-5,harbor-0")
        harbor.join_region(manifest_path, toll)
        harbor.start_site(stack)
        assert wait_until_mode(harbor.api, "local_only")["missing_neighbors"] == ["toll"]
        toll.join_region(manifest_path, harbor)
        harbor.wait_for_neighbors(toll)
        toll.wait_for_neighbors(ring, harbor)
        wait_until(lambda: "ok    note: manifest_outdated" in ring.run("doctor").stdout)

        # One operator loses its disk.
        readings = toll.run("export").stdout.splitlines()
        assert len(readings) == 1 + 8 * 1440 * 6
        update_count = get_json(toll.api, "/v1/status")["update_count"]
        toll.run("backup", "toll.backup")
        served_step = get_json(toll.api, "/v1/forecast")["step"]
        toll.process.kill()
        toll.process.wait()
        shutil.rmtree(toll.home / "site")
        wait_until_mode(ring.api, "partial")  # a site notices a closed connection at its next step
        diagnosis = ring.run("doctor", check=False)
        assert diagnosis.returncode == 1
        assert "neighbor toll: unreachable" in diagnosis.stdout
        toll.run("restore", "toll.backup", "--restore-access")
        toll.start_site(stack)
        assert wait_until(lambda: get_json(toll.api, "/v1/forecast"))["step"] > served_step
        status = get_json(toll.api, "/v1/status")
        assert status["model_id"] == model_id
        assert status["update_count"] > update_count
        assert toll.run("export").stdout.splitlines() == readings
        toll.wait_for_neighbors(ring, harbor)
        ring.wait_for_neighbors(city, toll)

        # A site that has not joined a removal learns of it from its other neighbor.
        run_command("region", "remove", manifest_path, "city")
        toll.join_region(manifest_path)
        wait_until(lambda: "removes a recipient" in str(get_json(ring.api, "/v1/status")))
        assert "FAIL  problem: manifest_outdated" in ring.run("doctor", check=False).stdout
        ring.join_region(manifest_path)
        wait_until(lambda: "manifest_outdated" not in str(get_json(ring.api, "/v1/status")))
