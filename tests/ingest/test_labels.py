import inspect
import re

import pytest

from splitcast.errors import InputError
from splitcast.ingest.samples import labels
from splitcast.region import table
from tests.support.readings import START, get_cells, parse_body


@pytest.mark.parametrize(
    "columns",
    [
        "Flow (1000 veh/h),speed",
        "Flow (hundreds of vehicles/h),speed",
        "flow,Speed (0.1 km/h)",
        "flow,Speed [km/h x10]",
        "flow,Occupancy (1/10 %)",
        "flow,Occupancy (‰)",
    ],
)
def test_a_multiple_of_a_unit_is_refused(columns):
    with pytest.raises(InputError, match="not understood"):
        parse_body(f"timestamp,detector_id,{columns}\n{START},a,6,6\n")


@pytest.mark.parametrize("column", ["Flow (lane 1 veh/h)", "Flow 10 (veh/h)"])
def test_other_figures_in_a_label_are_no_multiplier(column):
    body = f"timestamp,detector_id,{column}\n{START},a,600\n"
    assert get_cells(parse_body(body, flow_column=column).merge_blocks()) == {(0, "a"): 10}


@pytest.mark.parametrize("module", [labels, table])
def test_no_pattern_has_a_possessive_group(module):
    """Python 3.11.2 does not rewind the failed iteration of such a group, unlike later versions."""
    assert re.findall(r"\)[*+?]\+", inspect.getsource(module)) == []
