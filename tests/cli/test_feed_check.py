"""`site check-feeds` lists what an upgrade needs, and changes nothing."""

import gzip
import re
from pathlib import Path

import pytest

from tests.compatibility.support import extract_fixture
from tests.support.cluster import run_command
from tests.support.readings import START, create_sites

HEADER = "timestamp,detector_id,flow"


def read_files(directory):
    """LMDB records each reader in its lock file."""
    paths = (path for path in directory.rglob("*") if path.is_file() and path.name != "lock.mdb")
    return {path: path.read_bytes() for path in paths}


def check_sample(site, text, *options):
    (path := site.parent / "sample.csv").write_text(text)
    result = run_command("site", "check-feeds", site, path, *options, check=False)
    assert not result.stderr
    needs = re.findall(r"(?ms)^NEEDS.*?(?=^[A-Z]{5}  |\Z)", result.stdout)
    assert result.returncode == bool(needs)
    return "\n".join(needs)


def edit_manifest(site, name, line):
    path = site / "region.toml"
    path.write_text(re.sub(rf"(?m)^{name} = .*$", line, path.read_text()))


@pytest.fixture
def site(tmp_path):
    return create_sites(tmp_path) / "north"


@pytest.mark.parametrize("name", ["b", "r1"])
def test_site_of_an_earlier_release_shows_its_finer_feed_and_stays_unchanged(tmp_path, name):
    extract_fixture("0.6.0-region", tmp_path)
    files = read_files(tmp_path)
    assert "set source_interval=30" in run_command("site", "check-feeds", tmp_path / name).stdout
    assert read_files(tmp_path) == files


def test_plain_feed_needs_nothing(site):
    files = read_files(site)
    assert check_sample(site, f"{HEADER}\n{START},a,7\n{START},unknown,7\n") == ""
    assert "No feed needs" in run_command("site", "check-feeds", site).stdout
    assert read_files(site) == files


@pytest.mark.parametrize("seconds", [[30], [0, 30], range(0, 600, 30)])
def test_finer_sample_needs_its_period(site, seconds):
    text = "\n".join([HEADER, *(f"{START + item},a,7" for item in seconds)])
    assert re.search("as a post.*source_interval", check_sample(site, text))
    run_command("site", "source", site, "loops", "--source-interval", 30)
    assert check_sample(site, text, "--source", "loops") == ""


def test_stored_totals_are_listed(site):
    rows = (f"{START + 300 * index},a,7" for index in range(20))
    (path := site.parent / "totals.csv").write_text("\n".join([HEADER, *rows]))
    run_command("site", "import", site, path, "--source-interval", 60)
    assert "'a' have a reading only every 300 s" in run_command("site", "check-feeds", site).stdout


@pytest.mark.parametrize(
    ("text", "option", "value"),
    [
        ("All times in UTC\ntime,a,b\n2024-03-14 08:00,7,9\n", "--ignore-notes", ()),
        (f"timestamp,detector_id,VehicleFlowRate\n{START},a,1260\n", "--flow-unit", ("veh/h",)),
    ],
)
def test_refused_sample_names_its_option(site, text, option, value):
    assert re.search(f"as a post.*: refused: .*{option}", check_sample(site, text), re.DOTALL)
    assert check_sample(site, text, option, *value) == ""


def test_local_times_need_a_max_delay(site):
    edit_manifest(site, "time_zone", 'time_zone = "Europe/Berlin"')
    assert re.search("CHECK.*max_delay", run_command("site", "check-feeds", site).stdout)
    assert "max_delay" in check_sample(site, text := f"{HEADER}\n2024-03-14 09:00,a,7\n")
    assert check_sample(site, text, "--max-delay", 600) == ""
    assert check_sample(site, text, "--time-zone", "UTC") == ""
    assert check_sample(site, f"{HEADER}\n2024-03-14T09:00+01:00,a,7\n") == ""


def test_speeds_in_mph_need_the_speed_unit_of_the_region(site):
    assert check_sample(site, text := f"{HEADER},Speed (mph)\n{START},a,7,50\n") == ""
    edit_manifest(site, "speed_unit", "")
    assert re.search("as a post: its speeds are ignored.*speed_unit", check_sample(site, text))


def test_gzipped_site_table_applies_to_the_other_samples(site):
    samples = Path(__file__).parents[1] / "ingest/samples"
    paths = []
    for name in ("datex3_site_table.xml", "datex3_measured.xml"):
        paths.append(site.parent / f"{name}.gz")
        content = (samples / name).read_bytes().replace(b"EX_01", b"a").replace(b"EX_02", b"b")
        paths[-1].write_bytes(gzip.compress(content))
    assert "No feed needs" in run_command("site", "check-feeds", site, *paths, check=False).stdout
