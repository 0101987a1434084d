"""Detectors and links are derived from other formats, as files that the topology reader accepts."""

import gzip
import json

import pytest
from click.testing import CliRunner

from splitcast.cli.topology import DIRECTION_NOTE, print_detector_list, print_link_proposals
from splitcast.errors import InputError
from splitcast.region.topology_files import read_detectors, read_links

# 0.01 degrees are 1,112 m to the north, and 556 m to the east at this latitude.
NODES = {1: (60, 0), 2: (60, 0.01), 3: (60, 0.02), 4: (60.01, 0.01), 5: (60, 0.03)}


def invoke_command(command, *arguments):
    return CliRunner().invoke(command, list(map(str, arguments)), catch_exceptions=False)


def propose_osm_links(tmp_path, ways, detector_rows, *options):
    elements = [f'<node id="{key}" lat="{x}" lon="{y}"/>' for key, (x, y) in NODES.items()]
    for nodes, tags in ways:
        children = [f'<nd ref="{node}"/>' for node in nodes]
        children += [f'<tag k="{key}" v="{value}"/>' for key, value in tags.items()]
        elements.append(f"<way>{''.join(children)}</way>")
    (tmp_path / "map.osm").write_text(f"<osm>{''.join(elements)}</osm>")
    (tmp_path / "d.csv").write_text(f"id,lat,lon,bearing\n{detector_rows}")
    return invoke_command(print_link_proposals, tmp_path / "map.osm", tmp_path / "d.csv", *options)


def test_geojson_points_become_detectors(tmp_path):
    geometry = {"type": "Point", "coordinates": [-0.5, 51.25, 12]}
    features = [
        {"geometry": geometry, "properties": {"code": 7, "name": "=A1, north"}},
        {"geometry": None, "properties": {"code": "08"}},
    ]
    (path := tmp_path / "stations.json").write_text(json.dumps({"features": features}))
    with pytest.raises(InputError, match="--id-property to one of: code, name"):
        invoke_command(print_detector_list, path)
    text = invoke_command(print_detector_list, path, "--id-property", "code").stdout
    assert "'=A1" in text
    (tmp_path / "detectors.csv").write_text(text)
    table = read_detectors(tmp_path / "detectors.csv", "s")
    assert (table.site_detectors, table.coordinates) == ({"s": ("7", "08")}, {"7": (51.25, -0.5)})
    assert table.details["7"].name == "=A1, north"


@pytest.mark.parametrize(
    ("point", "message"),
    [("[4, 60],", "line 1 column"), ('["4", 60]', "as numbers"), ("[NaN, 60]", "as numbers")],
)
def test_invalid_geojson_names_the_cause(tmp_path, point, message):
    feature = f'{{"id": "a", "geometry": {{"type": "Point", "coordinates": {point}}}}}'
    (path := tmp_path / "stations.json").write_text(f'{{"features": [{feature}]}}')
    with pytest.raises(InputError, match=message):
        invoke_command(print_detector_list, path)


@pytest.mark.parametrize("tag", ["measurementSiteRecord", "measurementSite"])
def test_site_table_becomes_detectors(tmp_path, tag):
    document = f"""<r:table xmlns:r="urn:r"><r:{tag} id="a">
        <r:measurementSiteName><r:values><r:value>A2</r:value></r:values></r:measurementSiteName>
        <r:point><r:bearing>90</r:bearing><r:latitude>52.1</r:latitude>
        <r:longitude>5.2</r:longitude></r:point></r:{tag}><r:{tag} id="b"/></r:table>"""
    (path := tmp_path / "sites.xml.gz").write_bytes(gzip.compress(document.encode()))
    rows = invoke_command(print_detector_list, path).stdout.splitlines()
    assert rows[1:] == ["a,52.1,5.2,A2,90", "b,,,,"]


def test_links_follow_one_way_roads_and_bypass_no_detector(tmp_path):
    ways = [
        ([1, 2, 3, 5, 99], {"highway": "motorway"}),
        ([3, 4, 2], {"highway": "motorway_link", "oneway": "-1"}),
        ([5, 1], {"highway": "footway"}),
    ]
    rows = "a1,60,0.005,\na2,60,0.005,\nb,60.0001,0.015,\nc,60,0.025,\nfar,61,0,\nnone,,,\n"
    result = propose_osm_links(tmp_path, ways, rows, "--max-distance", 9000)
    assert result.stdout.splitlines()[1:] == ["a1,b,556,", "a2,b,556,", "b,c,556,"]
    assert "'far', 'none'" in result.stderr
    (tmp_path / "links.csv").write_text(result.stdout)
    assert len(read_links(tmp_path / "links.csv", {"a1", "a2", "b", "c"})) == 3
    assert propose_osm_links(tmp_path, ways, rows, "--max-distance", 500).stdout.count("\n") == 1


def test_bearing_selects_the_direction_of_a_two_way_road(tmp_path):
    ways = [([1, 2, 3], {"highway": "primary"})]
    result = propose_osm_links(tmp_path, ways, "a,60,0.005,270\nb,60,0.015,260\nc,60,0.01,90\n")
    assert result.stdout.splitlines()[1:] == ["b,a,556,"]
    result = propose_osm_links(tmp_path, ways, "a,60,0.005,\nb,60,0.015,\n")
    assert result.stdout.splitlines()[1:] == [f"{x},556,{DIRECTION_NOTE}" for x in ("a,b", "b,a")]


def test_sumo_links_include_the_length_inside_a_junction(tmp_path):
    lengths = {"in": 100, ":j": 12, "out": 200, "back": 100}
    edges = [f'<edge id="{x}"><lane id="{x}_0" length="{y}"/></edge>' for x, y in lengths.items()]
    (network := tmp_path / "city.NET.XML").write_text(
        f"""<net>{"".join(edges)}<connection from="in" to="out" via=":j_0"/>
        <connection from=":j" to="out"/><connection from="in" to="back" dir="t"/></net>"""
    )
    loops = [("a", "in", -30), ("b", "out", 50), ("c", "out", 150), ("d", "back", 50)]
    elements = [f'<inductionLoop id="{x}" lane="{y}_0" pos="{z}"/>' for x, y, z in loops]
    (tmp_path / "loops.xml").write_text(f"<additional>{''.join(elements)}</additional>")
    result = invoke_command(print_link_proposals, network, tmp_path / "loops.xml")
    assert result.stdout.splitlines()[1:] == ["a,b,92,", "b,c,100,"]


def test_detector_list_is_utf_8_in_any_locale(tmp_path):
    path = tmp_path / "stations.geojson"
    path.write_text(json.dumps({"features": [{"id": "Süd-北"}]}))
    result = CliRunner(charset="latin-1").invoke(print_detector_list, [str(path)])
    assert result.stdout_bytes.decode().splitlines()[1] == "Süd-北,,,,"
