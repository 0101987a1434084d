"""Flows that may be vehicles per hour need flow_unit."""

import random
from pathlib import Path

import pytest

from splitcast.errors import InputError
from tests.support.readings import START, create_parameters, get_cells, parse_body

SAMPLES = Path(__file__).with_name("samples")


def parse_flows(flows, label="volume", interval_s=60, **query):
    rows = "".join(f"{START + interval_s * index},a,{flow}\n" for index, flow in enumerate(flows))
    parameters = create_parameters(interval_s=interval_s)
    parsed = parse_body(f"timestamp,detector_id,{label}\n{rows}", parameters=parameters, **query)
    return list(get_cells(parsed.merge_blocks()).values())


@pytest.mark.parametrize(
    ("name", "query", "expected"),
    [
        (
            "rate_key.json",
            {"detector_column": "SiteId", "time_position": "end"},
            {"6601": 21, "6602": 7},
        ),
        (
            "snapshot_unlabeled_rate.csv",
            {
                "detector_column": "Identifiant",
                "timestamp_column": "Horodatage",
                "flow_column": "Débit",
            },
            {"311": 9, "28": 13, "4407": 2},
        ),
    ],
)
def test_published_rate_is_not_stored_as_a_count(name, query, expected):
    body = (SAMPLES / name).read_text("utf-8").replace("2026-", "2024-")
    with pytest.raises(InputError, match="--flow-unit"):
        parse_body(body, detector_ids=expected, **query)
    parsed = parse_body(body, detector_ids=expected, flow_unit="veh/h", **query)
    assert {key: flow for (_, key), flow in get_cells(parsed.merge_blocks()).items()} == expected


@pytest.mark.parametrize("label", ["flow_rate", "Flow Rate", "VehicleFlowRate", "FLOWRATE"])
def test_name_of_a_rate_needs_a_unit(label):
    with pytest.raises(InputError, match=r"means a rate; set --flow-unit"):
        parse_flows([7], label, flow_column=label)
    assert parse_flows([7], label, flow_column=label, flow_unit="veh/interval") == [7]
    assert parse_flows([7], label, 3600, flow_column=label) == [7]


def test_other_names_need_no_unit():
    assert parse_flows([7], "calibrated", flow_column="calibrated") == [7]
    assert parse_flows([420], "Flow rate (veh/h)") == [7]


@pytest.mark.parametrize("seed", range(60))
def test_improbably_many_multiples_need_a_unit(seed):
    generator = random.Random(seed)
    interval_s, minimum_count = generator.choice([(60, 3), (300, 4), (900, 7), (1800, 14)])
    nonzero_count = minimum_count + generator.choice([-1, 0, 20])
    counts = [generator.randrange(1, 90) for _ in range(nonzero_count)] + [0, 0]
    generator.shuffle(counts)
    rates = [count * 3600 // interval_s for count in counts]
    if nonzero_count < minimum_count:
        assert parse_flows(rates, "volume", interval_s) == rates
    else:
        with pytest.raises(InputError, match="--flow-unit"):
            parse_flows([*rates, -1, 9999], "volume", interval_s)
    assert parse_flows(rates, "volume", interval_s, flow_unit="veh/h") == counts
    assert parse_flows(rates, "volume", interval_s, flow_unit="veh/interval") == rates
    assert parse_flows(rates, "flow", interval_s) == rates
    assert parse_flows([*rates, 7], "volume", interval_s) == [*rates, 7]


def test_export_with_a_period_column_needs_no_unit():
    assert parse_flows(["60,60", "120,60", "180,60"], "flow,period_s") == [60, 120, 180]
