"""The checks of a replicated site on constructed records, one defect at a time."""

from types import SimpleNamespace

import numpy as np
import pytest

from verification import record
from verification.checker import check_record
from verification.record import Fault, ReadingWrite, SavedStep, SiteEvidence, StatusPoll, StepPoll
from verification.region import Region, Replica, Site

STEPS = range(1, 101)  # step s is served at s / 2 seconds


def check_changed_record(directory, change_record):
    times = np.arange(10, 1000) / 20
    requests = np.zeros(len(times), record.REQUEST_DTYPE)
    requests["scheduled_us"], requests["step"] = times * 1e6, times * 2
    requests[["latency_us", "status", "mode"]] = (1000, 200, 2)
    requests["neighbor_lags"] = record.NEIGHBOR_UNUSED
    data = SimpleNamespace(
        requests=requests,
        events=[
            Fault("cut", "minority", ["a"], 10.0, 20.0, replica_numbers=[3]),
            StepPoll("a", 3, 15.0, 15.001, 503, None),
            StepPoll("a", 3, 22.0, 22.001, 200, 44),
            StatusPoll("a", 25.0, 25.0, 50, 50, 50, 0, 1),
            StatusPoll("a", 25.01, 25.01, 49, 49, 49, 0, 2),
            ReadingWrite("a", 32.0, 32.1, "d", 60, 1.5, 200, True),
        ],
        evidence=[
            SiteEvidence(
                "a",
                99.0,
                [SavedStep(s, s, [("b", s)], []) for s in STEPS],
                [("d", 60, 1.5)],
                number,
            )
            for number in (1, 2, 3)
        ],
    )
    change_record(data)
    replicas = tuple(Replica(f"http://r{number}:2", "", None) for number in (1, 2, 3))
    site = Site("a", replicas[0].url, "", "", [], ["d"], "", None, replicas=replicas)
    record.write_region(directory, Region([site], 0, 0.5, 60))
    data.requests.tofile(directory / "requests-0-0.bin")
    record.append_events(directory, data.events)
    for evidence in data.evidence:
        record.write_site_evidence(directory, evidence)
    return check_record(directory)


def apply_gradient_in_two_epochs(data):
    for index, evidence in enumerate(data.evidence):
        del evidence.saved_steps[slice(50, None) if index else slice(50)]
    data.evidence[0].saved_steps[0].gradients.append(("b", 50))


def append_event(event):
    return lambda data: data.events.append(event)


@pytest.mark.parametrize(
    ("change_record", "expected"),
    [
        (lambda data: None, []),
        (lambda data: data.evidence[1].saved_steps.pop(50), ["P1"]),
        (append_event(StatusPoll("a", 26.0, 26.0, 52, 49, 52, 0, 2)), ["P1"]),
        (apply_gradient_in_two_epochs, ["P2"]),
        (append_event(StepPoll("a", 2, 5.01, 5.011, 200, 9)), ["P5"]),
        (append_event(StepPoll("a", 2, 4.99, 5.011, 200, 9)), []),
        (append_event(StepPoll("a", 3, 16.01, 16.011, 200, 32)), ["P5"]),
        (lambda data: data.evidence[2].readings.clear(), ["P9"]),
        (append_event(Fault("down", "majority", ["a"], 30.0, 35.0)), ["P9"]),
        (append_event(ReadingWrite("a", 10.1, 10.2, "d", 60, 1.5, 200, True, "", 3)), ["P9"]),
        (append_event(ReadingWrite("a", 10.1, 10.2, "d", 60, 1.5, 200, True, "", 2)), []),
        (lambda data: data.evidence.pop(), ["record"]),
    ],
)
def test_defect_violates_exactly_its_promise(tmp_path, change_record, expected):
    result = check_changed_record(tmp_path, change_record)
    assert result["violated_promises"] == expected


def test_failover_report_has_the_gap_and_the_failed_requests(tmp_path):
    def fail_requests(data):
        data.requests["status"][200:230] = 503

    result = check_changed_record(tmp_path, fail_requests)
    [report] = result["failovers"]
    assert (report["serving_gap_s"], report["catch_up_s"]) == (1.55, 2.0)
    assert report["success_fraction"] == 370 / 400
    assert len(result["missed_targets"]) == 2
