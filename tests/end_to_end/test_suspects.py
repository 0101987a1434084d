from datetime import datetime

from splitcast.ingest.samples.timestamps import format_timestamp
from tests.history.test_reliability import END, IDS, ONSET, Fleet
from tests.support.cluster import create_region, run_cluster, send_request, wait_until


def list_readings(fleet, rows):
    return [
        {"timestamp": timestamp, "detector_id": detector_id, "flow": flow}
        for timestamp, flows in zip(
            fleet.times[rows].tolist(), fleet.values["flow"][rows].tolist(), strict=True
        )
        for detector_id, flow in zip(IDS, flows, strict=True)
    ]


def check_suspect(cluster, fleet):
    def get_flagged_forecast():
        forecast = cluster.get_forecast("a")
        is_current = forecast.get("origin") == format_timestamp(END)
        return is_current and forecast.get("detector_flags") == {"undecided": ["d2"]} and forecast

    value = wait_until(get_flagged_forecast)["forecasts"]["d2"][0]
    assert abs(value / fleet.true_flows[-3:, 2].mean() - 1) < 0.15
    (suspect,) = send_request(cluster.sites["a"], "/v1/detectors").json()["suspects"]
    assert (suspect["detector_id"], suspect["reason"]) == ("d2", "improbable")
    assert abs(datetime.fromisoformat(suspect["since"]).timestamp() - ONSET) <= 1800


def test_doubled_detector_is_discounted_and_listed_across_a_restart(tmp_path):
    rows = "".join(f"{detector_id},a\n" for detector_id in IDS)
    (tmp_path / "detectors.csv").write_text(f"detector_id,site_id\n{rows}")
    (tmp_path / "links.csv").write_text("from_detector,to_detector\nd1,d2\nd2,d3\n")
    region = create_region(
        tmp_path / "region", "--topology", tmp_path, "--replay", "--interval", 300
    )
    fleet = Fleet(is_faulty=True)
    fleet.scale_readings(2, 2)
    with run_cluster(region) as cluster:
        wait_until(lambda: cluster.get_forecast("a"))
        for start in range(0, len(fleet.times), 500):
            cluster.post_readings("a", list_readings(fleet, slice(start, start + 500)))
        check_suspect(cluster, fleet)
    with run_cluster(region) as cluster:
        check_suspect(cluster, fleet)
