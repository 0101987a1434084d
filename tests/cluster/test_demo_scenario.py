import numpy as np

from splitcast.cluster.demo_scenario import CYCLE_S, create_scenario, generate_detector_details
from splitcast.cluster.feeder import create_synthetic_source
from splitcast.region.parameters import create_parameters
from splitcast.region.topology import build_manifest
from splitcast.simulation.topology import generate_topology
from splitcast.simulation.traffic import SiteTraffic

START = 1_704_088_800
MANIFEST = build_manifest(generate_topology(4, 0), create_parameters(seed=0, synthetic=True))
SCENARIO = create_scenario(MANIFEST, START)


def test_incident_reaches_both_sides_of_the_boundary():
    event, _ = SCENARIO.list_events(START + CYCLE_S)
    incidents = list(SCENARIO.list_incidents(START + 2 * CYCLE_S))
    sides = {
        SCENARIO.site_id: event.detector_id,
        SCENARIO.neighbor_ids[0]: incidents[0].detector_id,
    }
    assert len(sides) == 2
    for site_id, detector_id in sides.items():
        column = MANIFEST.sites[site_id].detectors.index(detector_id)
        blocked, normal = (
            np.nanmean(
                traffic.generate_readings(event.start + 600, event.end).values["flow"][:, column]
            )
            for traffic in (SiteTraffic(MANIFEST, site_id, each) for each in (incidents, []))
        )
        assert 0.2 < blocked / normal < 0.4


def test_outage_delays_readings_and_loses_none():
    _, outage = SCENARIO.list_events(START)
    source = create_synthetic_source(SiteTraffic(MANIFEST, SCENARIO.site_id), 60)
    interrupted = SCENARIO.interrupt_source(source)
    ends = range(outage.start - 600, outage.end + 1200, 600)
    batches = [interrupted(end - 600, end) for end in ends]
    assert [bool(batch) for batch in batches] == [
        not outage.start < end < outage.end for end in ends
    ]
    delivered = [tuple(reading.values()) for batch in batches for reading in batch]
    assert sorted(delivered) == sorted(
        tuple(row.values()) for row in source(ends[0] - 600, ends[-1])
    )


def test_detector_names_are_distinct():
    names = [details.name for details in generate_detector_details(MANIFEST).values()]
    assert len(set(names)) == len(names)
