"""What only several files of one import show together."""

import pytest

from splitcast.errors import InputError
from tests.support.readings import START, create_parameters, parse_paths


def write_files(directory, files):
    """Each of `files` has the flows of detector "a" by their seconds after START."""
    paths = [directory / f"{index}.csv" for index in range(len(files))]
    for path, flows in zip(paths, files, strict=True):
        rows = (f"{START + seconds},a,{flow}\n" for seconds, flow in flows.items())
        path.write_text("timestamp,detector_id,flow\n" + "".join(rows))
    return paths


@pytest.mark.parametrize("period_s", [30, 300])
def test_one_file_per_period_needs_that_period(tmp_path, period_s):
    paths = write_files(tmp_path, [{period_s * index: 10} for index in range(12)])
    with pytest.raises(InputError, match=f"{period_s} s apart.*--source-interval"):
        parse_paths(paths)
    results = parse_paths(paths, source_interval=period_s)
    assert sum(x.merge_blocks().values["flow"].sum() for x in results if x.blocks) == 120


def test_files_of_two_rows_need_their_period(tmp_path):
    paths = write_files(tmp_path, [{240 * index + x: 10 for x in (0, 120)} for index in range(30)])
    with pytest.raises(InputError, match="120 s apart"):
        parse_paths(paths)


def test_one_file_per_interval_needs_no_option(tmp_path):
    paths = write_files(tmp_path, [{60 * minute: 10} for minute in (0, 1, 2, 5, 6, 9)])
    assert [result.accepted_count for result in parse_paths(paths)] == [1] * 6


def test_files_with_other_values_for_the_same_parts_are_refused(tmp_path):
    paths = write_files(tmp_path, [{60 * x: flow + x % 3 for x in range(60)} for flow in (10, 30)])
    with pytest.raises(InputError, match="give other values for the same 12 readings"):
        parse_paths(paths, create_parameters(interval_s=300))
