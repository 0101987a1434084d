import numpy as np

from splitcast.cluster.feeder import create_synthetic_source
from splitcast.demo.scenario import CYCLE_S, create_scenario, generate_detector_details
from splitcast.region.parameters import create_parameters
from splitcast.region.topology import build_manifest
from splitcast.simulation.topology import generate_topology
from splitcast.simulation.traffic import SiteTraffic

START = 1_704_088_800
MANIFEST = build_manifest(generate_topology(4, 0), create_parameters(seed=0, synthetic=True))
SCENARIO = create_scenario(MANIFEST, START)


def compute_flow_ratios(site_id, start, end):
    """Return each detector's flow as a fraction of that without the scenario."""
    scripted, normal = (
        np.nansum(traffic.generate_readings(start, end).values["flow"], axis=0)
        for traffic in (
            SCENARIO.create_traffic(MANIFEST, site_id, end),
            SiteTraffic(MANIFEST, site_id),
        )
    )
    return dict(zip(MANIFEST.sites[site_id].detectors, scripted / normal, strict=True))


def test_incident_reaches_both_sides_of_the_boundary():
    event, _ = SCENARIO.list_events(START + CYCLE_S)
    sides = {SCENARIO.site_id: event.detector_id, SCENARIO.neighbor_id: SCENARIO.link.to_detector}
    assert len(sides) == 2
    for site_id, detector_id in sides.items():
        ratios = compute_flow_ratios(site_id, event.start + 600, event.end)
        assert 0.2 < ratios[detector_id] < 0.4
        assert 0.95 < np.median(list(ratios.values())) < 1.05


def test_snow_falls_on_every_site_during_the_outage():
    _, outage = SCENARIO.list_events(START)
    for site_id in MANIFEST.sites:
        ratios = compute_flow_ratios(site_id, outage.start + 1800, outage.end)
        assert 0.6 < np.median(list(ratios.values())) < 0.7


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
