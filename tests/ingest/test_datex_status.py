"""The informationStatus of a DATEX II publication."""

import pytest

from splitcast.errors import InputError
from tests.support.datex import Value, format_measured_data, format_site_table
from tests.support.readings import get_cells, parse_paths


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("status", ["test", "technicalExercise", "securityExercise"])
def test_publication_that_is_not_real_needs_valid_quality(tmp_path, version, status):
    values, paths = [Value("Flow", 600)], [tmp_path / "table.xml", tmp_path / "data.xml"]
    paths[0].write_text(format_site_table(version, values))
    paths[1].write_text(format_measured_data(version, values).replace(">real<", f">{status}<"))
    with pytest.raises(InputError, match=f"--valid-quality {status}"):
        parse_paths(paths)
    [parsed] = parse_paths(paths, valid_quality=status)
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 10}
