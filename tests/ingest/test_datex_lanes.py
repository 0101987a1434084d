"""Which values of a DATEX II 3 record are combined, and at what time."""

import pytest

from tests.support.readings import get_cells, parse_body

TOTAL = "<laneUsage>allLanesCompleteCarriageway</laneUsage>"
MOVING_AVERAGE = "<computationMethod>movingAverageOfSamples</computationMethod>"


def format_lane(number, usage=""):
    return f"<specificLane><laneNumber>{number}</laneNumber>{usage}</specificLane>"


def format_time(minute, meaning="", tag="measurementOrCalculationTime"):
    meaning = meaning and f"<timeMeaning>{meaning}</timeMeaning>"
    return f"<{tag}>{meaning}<timeValue>2024-03-14T08:0{minute}:00Z</timeValue></{tag}>"


def parse_record(flows, speeds=(), default_time=(0, ""), **options):
    """Each flow and speed is (its characteristics, its value, and perhaps its own time)."""
    entries = values = ""
    items = [("trafficFlow", "vehicleFlowRate", *flow) for flow in flows]
    items += [("trafficSpeed", "speed", *speed) for speed in speeds]
    for index, (value_type, tag, characteristics, value, *time) in enumerate(items):
        entries += (
            f'<measurementSpecificCharacteristics index="{index}">{characteristics}'
            f"<period>60</period><specificMeasurementValueType>{value_type}"
            "</specificMeasurementValueType></measurementSpecificCharacteristics>"
        )
        content = f"{''.join(time)}<{tag}>{value}</{tag}>"
        values += f'<physicalQuantity index="{index}">{content}</physicalQuantity>'
    values += format_time(*default_time, tag="measurementTimeDefault")
    return parse_body(
        f'<messageContainer><measurementSite id="a">{entries}</measurementSite><siteMeasurements>'
        f'<measurementSiteReference id="a"/>{values}</siteMeasurements></messageContainer>',
        **options,
    )


@pytest.mark.parametrize("code", [9999, 65535, 255])
def test_error_code_in_a_lane_rejects_the_flow(code):
    parsed = parse_record([(format_lane(1), 600), (format_lane(2), code)], error_codes="255")
    assert (parsed.accepted_count, parsed.rejection_counts) == (0, {"error_code": 1})


@pytest.mark.parametrize("code", [199, 255, 9999])
def test_invalid_speed_of_a_lane_is_left_out_of_the_mean(code):
    lanes = format_lane(1), format_lane(2)
    speeds = zip(lanes, (90, code), strict=True)
    values = parse_record([(lane, 600) for lane in lanes], speeds, error_codes="199,20")
    assert values.merge_blocks().values == {"flow": 20, "speed": 90}


@pytest.mark.parametrize(
    "characteristics",
    [
        format_lane(0, TOTAL),
        format_lane(1) + format_lane(2),
        format_lane(1) + MOVING_AVERAGE,
        format_lane(1) + "<period>300</period>",
    ],
)
def test_no_vehicle_is_counted_twice(characteristics):
    flows = [(format_lane(1), 600), (format_lane(2), 1200), (characteristics, 1800)]
    assert get_cells(parse_record(flows).merge_blocks()) == {(0, "a"): 30}


def test_time_meaning_describes_only_its_own_time():
    lane = format_lane(1)
    own_time = parse_record([(lane, 1800, format_time(0))], default_time=(2, "endTime"))
    speed_time = parse_record([(lane, 1800)], [(lane, 90, format_time(1, "endTime"))])
    for parsed in (own_time, speed_time):
        assert get_cells(parsed.merge_blocks()) == {(0, "a"): 30}
