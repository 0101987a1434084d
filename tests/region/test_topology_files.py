"""Quotes, numbers and headers of topology files."""

import pytest

from splitcast.errors import InputError
from splitcast.region.topology_files import read_detectors, read_links


def read_distances(directory, text):
    (directory / "links.csv").write_text(text)
    return [round(link.distance_m) for link in read_links(directory / "links.csv", "abcd")]


@pytest.mark.parametrize(
    "text",
    [
        'from,to,distance_km\na,b,"0,850"\nb,c,"1,240"\n',
        "from;to;distance_km\na;b;0,850\nb;c;1,240\n",
        'from,to,distance_m,note\na,b,850,"ramp\nb,c,1240,x\n',
        'from,to,distance_m,note\na,b,850,"ramp\nb,c,1240,12"\n',
        'from,to,"Distance\n(km)"\na,b,0.850\nb,c,1.240\n',
    ],
)
def test_links_are_complete_and_in_meters(tmp_path, text):
    assert read_distances(tmp_path, text) == [850, 1240]


def test_kilometers_with_an_unproved_mark_are_refused(tmp_path):
    with pytest.raises(InputError, match="line 2: distance_km '1,240' is ambiguous"):
        read_distances(tmp_path, 'from,to,distance_km\na,b,"1,240"\n')


@pytest.mark.parametrize(
    "text",
    [
        'detector_id,name\na,"Main St\nb,High St\n',
        "Station,Main Street\nname,detector_id\nNorth,a\nSouth,b\n",
        "Station,Main Street\ndetector_id\na\nb\n",
        "ID,17\nSensor ID\na\nb\n",
    ],
)
def test_detectors_are_complete(tmp_path, text):
    (tmp_path / "detectors.csv").write_text(text)
    assert read_detectors(tmp_path / "detectors.csv", "s").site_detectors == {"s": ("a", "b")}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ('detector_id,site_id\n"a,s\nb,s\n', "line 2: .* not closed"),
        ("Station,Main Street\nSensor,Comment\na,x\n", "line 2: this header differs"),
        ("detector_id,site_id\na,s\nsite_id,detector_id\ns,b\n", "line 3: this header differs"),
        ("detector_id,site_id\na,s\ndetector_id,site_id,name\nb,s,x\n", "line 3: this header"),
    ],
)
def test_doubtful_detector_list_is_refused(tmp_path, text, message):
    (tmp_path / "detectors.csv").write_text(text)
    with pytest.raises(InputError, match=message):
        read_detectors(tmp_path / "detectors.csv", "s")


def test_role_words_in_ignored_columns_are_no_header(tmp_path):
    path = tmp_path / "detectors.csv"
    path.write_text("detector_id,site_id,type,maintainer\na,s,Loop,Operator\n")
    assert read_detectors(path).site_detectors == {"s": ("a",)}
