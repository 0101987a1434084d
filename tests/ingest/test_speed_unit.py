"""Speeds beside another target are stored in one unit."""

import random
import re

import numpy as np
import pytest

from splitcast.errors import InputError
from splitcast.region.manifest_file import read_manifest
from splitcast.schema.region_parameters import RegionParameters
from tests.support.cluster import create_region
from tests.support.readings import START, create_parameters, get_cells, parse_body, parse_paths

TABLE = f"timestamp,detector_id,flow,Speed (mph)\n{START},a,9,62\n{START + 60},a,9,62\n"


def create_manifest(directory):
    (directory / "detectors.csv").write_text("detector_id,site_id\na,north\n")
    (directory / "links.csv").write_text("from_detector,to_detector\n")
    (directory / "counts.csv").write_text(TABLE)
    options = "--topology", directory, "--readings", directory / "counts.csv"
    return create_region(directory / "region", *options) / "region.toml"


def test_speeds_are_not_converted_while_the_stored_unit_is_unspecified(tmp_path):
    parameters = create_parameters(speed_unit="unspecified")
    parsed = parse_body(TABLE, parameters=parameters)
    assert (parsed.accepted_count, parsed.get_reply()["ignored_values"]) == (2, {"speed": 2})
    assert np.isnan(parsed.merge_blocks().values.get("speed", np.nan)).all()
    (tmp_path / "counts.csv").write_text(TABLE)
    with pytest.raises(InputError, match="cannot convert mph to the region's speed_unit"):
        parse_paths([tmp_path / "counts.csv"], parameters)


def test_speeds_are_stored_in_the_speed_unit_of_the_region():
    block = parse_body(TABLE, parameters=create_parameters(speed_unit="mph")).merge_blocks()
    assert block.values["speed"].ravel().tolist() == [62, 62]


def test_header_gives_a_new_region_a_speed_unit(tmp_path):
    assert read_manifest(create_manifest(tmp_path)).parameters.speed_unit == "km/h"


def test_manifest_without_a_speed_unit_does_not_claim_one(tmp_path):
    path = create_manifest(tmp_path)
    path.write_text(re.sub(r"speed_unit = .*\n", "", path.read_text()))
    assert read_manifest(path).parameters.speed_unit == "unspecified"


@pytest.mark.parametrize("seed", range(3))
def test_speed_is_converted_only_to_a_unit_that_the_manifest_states(seed):
    generator, factors = random.Random(seed), {"km/h": 1, "mph": 1.609344, "m/s": 3.6}
    for _ in range(20):
        stored_unit, unit = generator.choice([*factors, None]), generator.choice([*factors])
        fields = {"speed_unit": stored_unit} if stored_unit else {}
        parameters = RegionParameters(region_id="test", seed=1, created_at=START, **fields)
        speed = generator.randint(5, 60)
        body = f"timestamp,detector_id,flow,speed\n{START},a,9,{speed}"
        parsed = parse_body(body, parameters=parameters, speed_unit=unit)
        is_ignored = not stored_unit and unit != "km/h"
        expected = [] if is_ignored else [speed * factors[unit] / factors[stored_unit or unit]]
        speeds = get_cells(parsed.merge_blocks(), quantity="speed")
        assert list(speeds.values()) == pytest.approx(expected)
        assert parsed.has_unconverted_speeds == is_ignored
