"""Every command reads a detector id alike."""

import csv

from splitcast.region.manifest_file import read_manifest
from splitcast.settings.annotations import read_annotations
from tests.support.cluster import (
    create_region,
    create_two_site_region,
    get_json,
    run_cluster,
    run_command,
    send_request,
    wait_until,
)


def list_exported_ids(site, *options):
    export = run_command("site", "export", site, *options).stdout
    return sorted(row["detector_id"] for row in csv.DictReader(export.splitlines()))


def test_id_with_a_comma_selects_only_its_detector(tmp_path):
    cells = "K7", "2", '"K7,2"'
    detectors = "".join(f"{cell},s\n" for cell in cells)
    (tmp_path / "detectors.csv").write_text(f"detector_id,site_id\n{detectors}")
    (tmp_path / "links.csv").write_text("from_detector,to_detector\n")
    rows = "".join(f"2024-01-08T07:00Z,{cell},5\n" for cell in cells)
    (tmp_path / "readings.csv").write_text(f"timestamp,detector_id,flow\n{rows}")
    site = create_region(tmp_path, "--topology", tmp_path) / "sites" / "s"
    run_command("site", "import", site, tmp_path / "readings.csv")
    assert list_exported_ids(site, "--detectors", '"K7,2", K7') == ["K7", "K7,2"]
    for text, cause in (("K7,2,K7", "double quotes"), ("", "empty")):
        result = run_command("site", "delete", site, "--detectors", text, "--yes", check=False)
        assert result.returncode == 1 and cause in result.stderr
    run_command("site", "delete", site, "--detectors", "K7,2", "--yes")
    assert list_exported_ids(site) == ["2", "K7"]
    run_command("site", "plan", site, "closure", "--detectors", "K7,2", "--end", "2999-01-01")
    assert [item.detectors for item in read_annotations(site)] == [("K7,2",)]


def test_qualifying_the_ids_keeps_readings_annotations_archive_and_links(tmp_path):
    manifest_path = create_two_site_region(tmp_path) / "region.toml"
    with run_cluster(tmp_path) as cluster:
        site = cluster.sites["a"]
        run_command(
            "site", "plan", site.directory, "event", "--detectors", "a0", "--end", "2999-01-01"
        )
        origin = wait_until(lambda: get_json(site, "/v1/archive").get("entries"))[0]["origin"]
        wait_until(lambda: cluster.get_forecast("a")["origin"] != origin, 90)
        export = run_command("site", "export", site.directory).stdout.replace(",a", ",a/a")
        listing = "--detectors", tmp_path / "detectors.csv"
        run_command("site", "update", site.directory, *listing, "--qualify-ids")
        run_command("region", "add", manifest_path, f"{site.directory}/card.toml")
        run_command("site", "join", site.directory, manifest_path)
        wait_until(lambda: "a/a1" in cluster.get_forecast("a").get("forecasts", ()))
        forecast = wait_until(lambda: cluster.get_forecast("a"))
        assert None not in forecast["forecasts"]["a/a1"]
        assert forecast["detector_flags"]["planned"] == ["a/a0"]
        listed = send_request(site, "/v1/annotations", token=site.operator_token).json()
        assert listed["annotations"][0]["detectors"] == ["a/a0"]
        entry = get_json(site, "/v1/archive?detectors=a/a1")["entries"][0]
        assert (entry["origin"], list(entry["forecasts"])) == (origin, ["a/a1"])
        assert run_command("site", "export", site.directory).stdout == export

        timestamp = export.splitlines()[-1].split(",")[0]
        cluster.post_readings("a", [{"timestamp": timestamp, "detector_id": "a1", "flow": 77}])
        corrected = run_command("site", "export", site.directory, "--detectors", "a/a1").stdout
        flows = [float(row["flow"]) for row in csv.DictReader(corrected.splitlines())]
        assert (len(flows), flows[-1]) == (540, 77)
        run_command("site", "delete", site.directory, "--detectors", "a/a1,a2", "--yes")
        assert set(list_exported_ids(site.directory)) == {"a/a0", "a/a3", "a/a4", "a/a5"}
    assert [link.from_detector for link in read_manifest(manifest_path).links] == ["a/a5"]
