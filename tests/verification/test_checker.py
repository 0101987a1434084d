"""The checker on constructed records: a correct one, and one defect at a time."""

import numpy as np
import pytest
from msgspec.structs import replace

from verification import record
from verification.checker import check_record, format_result
from verification.record import (
    Fault,
    FeedPost,
    ReadingWrite,
    Restriction,
    SavedStep,
    SiteEvidence,
    StatusPoll,
)
from verification.region import Region, Site

CREATED_AT = 1_800_000_000
STEPS = range(1, 101)
NEIGHBORS = {"a": "b", "b": "a"}


def get_time(step):
    return CREATED_AT + step * 0.5 + 0.25


class SiteRecord:
    """One request, status poll and reading per step, all correct. Index i holds step i + 1."""

    def __init__(self, site_id, site_index):
        neighbor = NEIGHBORS[site_id]
        self.requests = np.zeros(len(STEPS), record.REQUEST_DTYPE)
        self.requests["scheduled_us"] = [get_time(step) * 1e6 for step in STEPS]
        self.requests[["site_index", "latency_us", "status", "mode"]] = (site_index, 1000, 200, 2)
        self.requests["step"] = STEPS
        self.requests["neighbor_lags"][:, 1:] = record.NEIGHBOR_UNUSED
        self.polls = [StatusPoll(site_id, get_time(s), get_time(s), s, s, s, 0) for s in STEPS]
        self.writes = [
            ReadingWrite(site_id, get_time(s), get_time(s), "d", s, 1.5, 200, True) for s in STEPS
        ]
        self.saved_steps = [SavedStep(s, s, [(neighbor, s)], [neighbor]) for s in STEPS]
        self.readings = [("d", step, 1.5) for step in STEPS]
        self.requests[["origin", "latest_reading"]] = (CREATED_AT, CREATED_AT - 60)
        self.feed_readings = [("d", CREATED_AT - 60, 7.0, 90.1, None)]
        self.posts = [FeedPost(site_id, get_time(20), get_time(20), list(self.feed_readings))]


def check_changed_record(directory, change_site, faults=()):
    sites = [
        Site(key, f"http://{key}", "", "", [NEIGHBORS[key]], ["d"], "", None) for key in NEIGHBORS
    ]
    record.write_region(directory, Region(sites, CREATED_AT, 0.5, 60))
    record.append_events(directory, faults)
    for site_index, site_id in enumerate(NEIGHBORS):
        site = SiteRecord(site_id, site_index)
        if site_id == "a":
            change_site(site)
        site.requests.tofile(directory / f"requests-0-{site_index}.bin")
        record.append_events(directory, [*site.polls, *site.writes, *site.posts])
        evidence = SiteEvidence(
            site_id, get_time(200), site.saved_steps, site.readings, 0, site.feed_readings
        )
        record.write_site_evidence(directory, evidence)
    return check_record(directory)


def lose_update_count(site):
    site.polls[50] = replace(site.polls[50], update_count=3)


def apply_gradient_twice(site):
    site.saved_steps[50].gradients.append(("b", 50))


def apply_unlogged_gradient(site):
    site.polls[-1] = replace(site.polls[-1], gradients_applied=101)


def tag_unsaved_neighbor_step(site):
    site.requests["neighbor_lags"][-1, 0] = -2


def freeze_forecast(site):
    site.requests["step"][50:55] = 51


def expire_further_neighbor(site):
    """Its lag is within the limit, and the site's own step is one behind real time."""
    site.requests["step"][50] = 50
    site.requests[["further_neighbor_count", "further_neighbor_lag"]][50] = (1, 3)


def serve_earlier_step(site):
    site.requests["step"][50] = 49


def serve_unsaved_step(site):
    site.requests["step"][-1] = 101
    site.requests["neighbor_lags"][-1, 0] = 1


def send_to_non_neighbor(site):
    site.saved_steps[50].recipients.append("c")


def change_acknowledged_reading(site):
    site.readings[50] = ("d", 51, 7.0)


def lose_speed_of_feed(site):
    site.feed_readings[0] = ("d", CREATED_AT - 60, 7.0, None, None)


@pytest.mark.parametrize(
    ("change_site", "expected"),
    [
        (lambda site: None, []),
        (lose_update_count, ["P1"]),
        (apply_gradient_twice, ["P2"]),
        (apply_unlogged_gradient, ["P2"]),
        (tag_unsaved_neighbor_step, ["P3"]),
        (freeze_forecast, ["P4"]),
        (expire_further_neighbor, ["P4"]),
        (serve_earlier_step, ["P5"]),
        (serve_unsaved_step, ["P5"]),
        (send_to_non_neighbor, ["P6"]),
        (change_acknowledged_reading, ["P9"]),
        (lose_speed_of_feed, ["P9"]),
        (lambda site: site.feed_readings.clear(), ["P9"]),
        (lambda site: site.polls.clear(), ["record"]),
    ],
)
def test_defect_violates_exactly_its_promise(tmp_path, change_site, expected):
    assert check_changed_record(tmp_path, change_site)["violated_promises"] == expected


@pytest.mark.parametrize(("third_count", "expected"), [(51, []), (50, ["P1"])])
def test_concurrent_poll_does_not_hide_a_lost_update(tmp_path, third_count, expected):
    def overlap_two_polls(site):
        first, second, third = site.polls[50:53]
        site.polls[50] = replace(first, received_at=second.sent_at + 0.1)
        site.polls[51] = replace(second, update_count=50, received_at=second.sent_at + 0.2)
        site.polls[52] = replace(third, update_count=third_count)

    assert check_changed_record(tmp_path, overlap_two_polls)["violated_promises"] == expected


@pytest.mark.parametrize(
    ("second_machine", "defects", "expected"),
    [(False, 0, ["P5"]), (True, 0, []), (True, record.Defect.STEP_BACKWARD, ["P5"])],
)
def test_clock_skew_is_allowed_only_across_machines(tmp_path, second_machine, defects, expected):
    def serve_previous_step_20_ms_later(site):
        site.requests["scheduled_us"][50] = site.requests["scheduled_us"][49] + 20_000
        site.requests["step"][50] = 49
        site.requests["defects"][50] = defects

    if second_machine:
        (tmp_path / "requests-1-0.bin").touch()
    result = check_changed_record(tmp_path, serve_previous_step_20_ms_later)
    assert result["violated_promises"] == expected


def test_concurrent_requests_may_complete_out_of_step_order(tmp_path):
    def delay_response(site):
        site.requests["latency_us"][50] = 5_000_000

    assert check_changed_record(tmp_path, delay_response)["violated_promises"] == []


@pytest.mark.parametrize(("snapshot_step", "expected"), [(40, []), (60, ["P9"])])
def test_old_disk_excuses_only_readings_after_its_snapshot(tmp_path, snapshot_step, expected):
    fault = Fault("old", "old_disk", ["a"], get_time(70), get_time(72), get_time(snapshot_step))
    result = check_changed_record(tmp_path, change_acknowledged_reading, [fault])
    assert result["violated_promises"] == expected


@pytest.mark.parametrize(("is_pulled", "expected"), [(False, []), (True, ["P9"])])
def test_old_disk_excuses_no_reading_that_can_be_pulled_again(tmp_path, is_pulled, expected):
    def lose_feed(site):
        site.posts[0] = replace(site.posts[0], is_pulled=is_pulled)
        site.feed_readings.clear()

    fault = Fault("rollback", "old_disk", ["a"], get_time(10), get_time(70), get_time(10))
    assert check_changed_record(tmp_path, lose_feed, [fault])["violated_promises"] == expected


@pytest.mark.parametrize(("index", "is_missed"), [(22, False), (24, True)])
def test_forecast_may_lack_a_post_for_2_s(tmp_path, index, is_missed):
    def serve_earlier_reading(site):
        site.requests["latest_reading"][index] -= 60

    missed = check_changed_record(tmp_path, serve_earlier_reading)["missed_targets"]
    assert ["latest_reading" in description for description in missed] == [True] * is_missed


@pytest.mark.parametrize(("kind", "expected"), [("kill", 5.5), ("service", 10.5)])
def test_edge_delay_includes_the_sites_that_the_fault_did_not_hit(tmp_path, kind, expected):
    def omit_neighbor(site):
        site.requests["neighbor_lags"][42:60] = record.NEIGHBOR_UNUSED

    fault = Fault("loss", kind, ["b"], get_time(40), get_time(50))
    (report,) = check_changed_record(tmp_path, omit_neighbor, [fault])["faults"]
    assert report["edge_delay_s"] == expected


def test_restore_into_the_same_directory_excuses_no_reading(tmp_path):
    fault = Fault("restore", "restore", ["a"], get_time(70), get_time(72), get_time(40))
    result = check_changed_record(tmp_path, change_acknowledged_reading, [fault])
    assert result["violated_promises"] == ["P9"]


@pytest.mark.parametrize(("index", "expected"), [(20, []), (50, ["P4"]), (80, [])])
def test_partial_forecast_violates_p4_only_while_fallback_is_strict(tmp_path, index, expected):
    def serve_partial_forecast(site):
        site.requests["mode"][index] = record.MODES.index("partial")

    restriction = Restriction("strict", "a", None, *map(get_time, (30, 30, 70, 70)))
    result = check_changed_record(tmp_path, serve_partial_forecast, [restriction])
    assert result["violated_promises"] == expected


def test_exchange_with_a_blocked_neighbor_violates_p4_and_p6(tmp_path):
    restriction = Restriction("blocked", "a", "b", *map(get_time, (30, 30, 70, 70)))
    findings = check_changed_record(tmp_path, lambda site: None, [restriction])["findings"]
    assert [item["promise"] for item in findings if item["violation_count"]] == ["P4", "P6", "P6"]


@pytest.mark.parametrize(
    ("index", "lag", "mode", "expected"),
    [
        (50, record.NEIGHBOR_UNUSED, 0, []),
        (80, record.NEIGHBOR_UNUSED, 0, ["P3"]),
        (50, record.NEIGHBOR_UNUSED, 1, ["P3"]),
        (50, 0, 1, ["P3"]),
    ],
)
def test_neighbor_may_be_unlisted_only_while_it_is_removed(tmp_path, index, lag, mode, expected):
    def omit_neighbor(site):
        site.requests[["defects", "mode"]][index] = (record.Defect.WRONG_NEIGHBORS, mode)
        site.requests["neighbor_lags"][index, 0] = lag

    restriction = Restriction("removed", "a", "b", *map(get_time, (49, 50, 51, 52)))
    result = check_changed_record(tmp_path, omit_neighbor, [restriction])
    assert result["violated_promises"] == expected


def test_site_that_waits_for_a_paused_neighbor_violates_p8(tmp_path):
    def stop_training(site):
        site.polls[40:] = [replace(poll, update_count=40) for poll in site.polls[40:]]

    fault = Fault("pause", "pause", ["b"], get_time(40), get_time(60))
    assert check_changed_record(tmp_path, stop_training, [fault])["violated_promises"] == ["P8"]


def test_failed_request_of_a_healthy_site_violates_p8_and_is_described(tmp_path):
    def close_connection(site):
        site.requests["status"][44] = record.Failure.CONNECTION_CLOSED

    fault = Fault("pause", "pause", ["b"], get_time(40), get_time(60))
    result = check_changed_record(tmp_path, close_connection, [fault])
    assert result["violated_promises"] == ["P8"]
    assert "a CONNECTION_CLOSED at 2.500 s after 1.0 ms" in format_result(result)


def test_tail_without_the_busy_host_leaves_out_its_requests(tmp_path):
    def add_slow_requests(site):
        site.requests = site.requests.repeat(2)
        site.requests["latency_us"] = 50_000

    fault = Fault("partition", "partition", ["a"], get_time(40), get_time(50))
    check_changed_record(tmp_path, add_slow_requests, [fault])
    (report,) = check_record(tmp_path, busy_host_count=1)["faults"]
    assert report["healthy_requests"]["p99_ms"] == pytest.approx(50.0, rel=0.02)
    assert report["light_host_requests"]["p99_ms"] == pytest.approx(1.0, rel=0.02)


def test_fault_report_has_recovery_times_and_the_tail(tmp_path):
    def restart_slowly(site):
        site.requests["status"][39:61] = record.Failure.UNREACHABLE
        site.requests["mode"][61:65] = 0

    fault = Fault("crash", "kill", ["a"], get_time(40), get_time(50))
    result = check_changed_record(tmp_path, restart_slowly, [fault])
    (report,) = result["faults"]
    assert (report["serving_delay_s"], report["joint_delay_s"]) == (6.0, 8.0)
    assert report["affected_requests"]["error_count"] == 22
    assert report["healthy_requests"]["request_count"] == 30
    assert report["healthy_requests"]["p99_ms"] == pytest.approx(1.0, rel=0.02)
    assert result["missed_targets"] == ["a restarted site serves within 5 s"]
    assert "serving 6.0 s" in format_result(result)


@pytest.mark.parametrize(("fault_step", "is_violated"), [(40, False), (60, True)])
def test_null_forecast_is_allowed_only_after_an_empty_disk(tmp_path, fault_step, is_violated):
    def serve_null(site):
        site.requests["defects"][50] = record.Defect.NO_READINGS

    fault = Fault("erase", "empty_disk", ["a"], get_time(fault_step), get_time(fault_step + 1))
    result = check_changed_record(tmp_path, serve_null, [fault])
    assert ("P3" in result["violated_promises"]) == is_violated


def test_unloaded_block_fails_the_run_without_a_broken_promise(tmp_path):
    def serve_null(site):
        site.requests["defects"][50] = record.Defect.NOT_LOADED

    assert check_changed_record(tmp_path, serve_null, [])["violated_promises"] == ["serving"]


@pytest.mark.parametrize("first_failure", [9, 30])
def test_site_counts_as_healthy_5_s_after_its_restart_even_if_it_has_not_served(
    tmp_path, first_failure
):
    def fail_requests(site):
        site.requests["status"][first_failure:40] = record.Failure.UNREACHABLE

    crash = Fault("crash", "kill", ["a"], get_time(10), get_time(12))
    pause = Fault("pause", "pause", ["b"], get_time(30), get_time(50))
    result = check_changed_record(tmp_path, fail_requests, [crash, pause])
    assert result["violated_promises"] == ["P8"]
    assert (result["faults"][0]["serving_delay_s"] > 5) == (first_failure == 9)


def test_own_later_fault_does_not_hide_a_stall_without_polls(tmp_path):
    def stall_site(site):
        site.polls[45:] = [replace(poll, update_count=46) for poll in site.polls[90:]]

    pause = Fault("pause", "pause", ["b"], get_time(30), get_time(40) + 0.1)
    crash = Fault("crash", "kill", ["a"], get_time(61), get_time(90))
    assert "P8" in check_changed_record(tmp_path, stall_site, [pause, crash])["violated_promises"]


def test_own_fault_after_the_window_does_not_count_against_a_healthy_site(tmp_path):
    def lose_power(site):
        site.polls[60:] = [replace(poll, update_count=62) for poll in site.polls[90:]]

    pause = Fault("pause", "pause", ["b"], get_time(30), get_time(40) + 0.1)
    crash = Fault("crash", "kill", ["a"], get_time(61), get_time(90))
    assert (
        "P8" not in check_changed_record(tmp_path, lose_power, [pause, crash])["violated_promises"]
    )
