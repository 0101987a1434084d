import pytest

from splitcast.errors import InputError
from splitcast.region.detector_details import (
    DetectorDetails,
    read_detector_details,
    write_detector_details,
)
from splitcast.region.manifest import Link
from splitcast.region.manifest_file import validate_manifest
from splitcast.region.topology import Topology, extract_site_manifests, read_topology


def test_sites_joined_by_a_link_are_neighbors(topology_directory):
    assert read_topology(topology_directory) == Topology(
        site_detectors={"a": ("a1", "a2"), "b": ("b1",), "c": ("c1",)},
        links=(Link("a1", "a2", 400), Link("a2", "b1", 1000), Link("b1", "c1", 650.5)),
        site_neighbors={"a": ("b",), "b": ("a", "c"), "c": ("b",)},
        coordinates={"a1": (52.1, 4.5), "c1": (52.3, 4.7)},
    )


def test_site_links_replace_the_derived_neighbors(topology_directory):
    (topology_directory / "site_links.csv").write_text("Site A;Site B\nc;a\na;c\n")
    assert read_topology(topology_directory).site_neighbors == {"a": ("c",), "b": (), "c": ("a",)}


@pytest.mark.parametrize(
    ("name", "text", "message"),
    [
        ("detectors.csv", "detector_id,site_id\n", "lists no detectors"),
        ("detectors.csv", "detector_id,site_id\nx,a\nx,b\n", "line 3: detector 'x' already"),
        ("detectors.csv", "detector_id,site_id\nx,\n", "line 2: site_id is empty"),
        ("detectors.csv", "detector_id,site_id,site_id\nx,a,b\n", "more than one site_id"),
        ("detectors.csv", "detector_id,site_id,latitude,longitude\nx,a,95,4\n", "latitude is 95"),
        ("detectors.csv", "detector_id,site_id\nx,a\ny,A\n", "'A' is also spelled 'a'"),
        ("links.csv", "from_detector,to_detector\na1,zz\n", "to_detector 'zz' is not in"),
        ("links.csv", "from_detector,to_detector,distance_m\na1,a2,-1\n", "distance_m is -1"),
        ("links.csv", "from_detector,to_detector,distance_m\na1,a2,4,5\n", "4 cells for 3"),
        ("links.csv", "from_detector,to_detector,cost\na1,a2,4\n", "column 'cost' is unknown"),
        ("links.csv", "from;to;distance_m\na1;a2;1.200\n", "is ambiguous"),
        ("site_links.csv", "site_a,site_b\na,z\n", "site_b 'z' is not in"),
    ],
)
def test_invalid_files_name_the_cause(topology_directory, name, text, message):
    (topology_directory / name).write_text(text)
    with pytest.raises(InputError, match=message):
        read_topology(topology_directory)


def test_excerpt_has_only_the_site_and_its_neighbors(manifest):
    excerpts = extract_site_manifests(manifest)
    assert excerpts["b"] == manifest
    assert {key: site.neighbors for key, site in excerpts["a"].sites.items()} == {
        "a": ("b",),
        "b": ("a",),
    }
    assert excerpts["a"].links == manifest.links[:2]
    assert list(excerpts["a"].coordinates) == ["a1"]
    validate_manifest(excerpts["a"])


def test_decimal_commas(tmp_path):
    (tmp_path / "detectors.csv").write_text(
        "detector_id;site_id;latitude;longitude\nx;a;52,375;4,9\ny;a\n"
    )
    (tmp_path / "links.csv").write_text(
        "from_detector;to_detector;distance_m\nx;y;1.200\ny;x;7,5\n"
    )
    topology = read_topology(tmp_path)
    assert topology.coordinates == {"x": (52.375, 4.9)}
    assert [link.distance_m for link in topology.links] == [1200, 7.5]


def test_all_invalid_rows_are_reported_at_once(topology_directory):
    (topology_directory / "links.csv").write_text("from,to,length_km\nx,a1,1\na1,a2,1\ny,z,w\n")
    with pytest.raises(InputError) as raised:
        read_topology(topology_directory)
    errors = [line.partition("links.csv, ")[2] for line in str(raised.value).splitlines()]
    assert errors == [
        "line 2: from_detector 'x' is not in the detector list",
        "line 4: from_detector 'y' is not in the detector list",
        "line 4: to_detector 'z' is not in the detector list",
        "line 4: distance_km 'w' is not a finite number",
    ]


def test_details_are_read_and_other_columns_are_named(tmp_path, caplog):
    (tmp_path / "detectors.csv").write_text(
        'id,site,Name,Lanes,Capacity (veh/h),owner\nx,a,"A1, north",3,"5,400",me\ny,a,,NA,,me\n'
    )
    (tmp_path / "links.csv").write_text("from,to,length_km\nx,y,1.5\n")
    topology = read_topology(tmp_path)
    assert topology.details == {"x": DetectorDetails("A1, north", 3, 5400)}
    assert topology.links == (Link("x", "y", 1500),)
    assert "ignoring the columns 'owner'" in caplog.text
    write_detector_details(tmp_path, topology.details, ["x", "y"])
    assert read_detector_details(tmp_path) == topology.details
    write_detector_details(tmp_path, topology.details, ["y"])
    assert read_detector_details(tmp_path) == {}
