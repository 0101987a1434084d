"""Every command reads a detector id alike."""

import csv

from splitcast.region.annotations import read_annotations
from tests.support.cluster import create_region, run_command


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
