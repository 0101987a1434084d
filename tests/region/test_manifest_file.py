import pytest
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.manifest import SiteEntry
from splitcast.region.manifest_file import read_manifest, validate_manifest, write_manifest


def add_entry(manifest, site_id, **fields):
    entry = SiteEntry(**{"detectors": ("new",), "neighbors": ()} | fields)
    return replace(manifest, sites=manifest.sites | {site_id: entry})


def test_round_trip_preserves_user_text(manifest, tmp_path):
    manifest = add_entry(manifest, 'Köln "Süd"', detectors=("A1 = km 3.5 [N]", "007"))
    write_manifest(tmp_path / "region.toml", manifest)
    assert read_manifest(tmp_path / "region.toml") == manifest


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("format_version = 2", "format_version = 3\nadded = 1", "has format_version 3"),
        ("seed = 1", "seed = 1\nsede = 2", "unknown field `sede`"),
        ("seed = 1", "seed = ", r"at line \d+"),
        ("interval_s = 60", "interval_s = 420", "interval_s is 420"),
        ('"UTC"', '"Europe"', "not an IANA name"),
        ("holidays = []", 'holidays = ["1/5/27"]', "YYYY-MM-DD"),
        ("step_period_s = 0.5", "step_period_s = nan", "step_period_s is nan"),
        ("650.5", "inf", "distance_m must be finite"),
    ],
)
def test_invalid_file_names_the_cause(manifest, tmp_path, old, new, message):
    path = tmp_path / "region.toml"
    write_manifest(path, manifest)
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(InputError, match=message):
        read_manifest(path)


@pytest.mark.parametrize(
    ("site_id", "fields", "message"),
    [
        ("north/south", {}, "without slashes"),
        ("..", {}, "leading"),
        ("d", {"detectors": ()}, "has no detectors"),
        ("d", {"detectors": ("a1",)}, "must be unique"),
        ("d", {"neighbors": ("a",)}, "does not list 'd'"),
        ("d", {"neighbors": ("d",)}, "lists itself"),
        ("d", {"host": "localhost:80"}, "neither an IP address nor a host name"),
    ],
)
def test_invalid_site_names_the_cause(manifest, site_id, fields, message):
    with pytest.raises(InputError, match=message):
        validate_manifest(add_entry(manifest, site_id, **fields))
