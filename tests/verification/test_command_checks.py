import pytest

from verification.commands.check import Event, Fault, Record, check_record

ROLLBACK = Fault("rollback", "r1", 0, 10)


def list_violations(record):
    return [each.description for each in check_record(record) if each.violation_count]


@pytest.mark.parametrize(
    ("is_added", "has_succeeded", "answer_time", "faults", "is_violation"),
    [
        (False, True, 2.1, [], True),
        (False, True, 1.5, [], False),
        (False, False, 9, [], False),
        (False, True, 2.5, [ROLLBACK], True),
        (False, True, 14, [ROLLBACK], True),
        (True, True, 16, [ROLLBACK], True),
    ],
)
def test_answer_against_a_command(is_added, has_succeeded, answer_time, faults, is_violation):
    command = Event("token/t", is_added, "r1", 1, 2, has_succeeded)
    answer = Event("token/t", not is_added, "r3", answer_time, answer_time + 0.1)
    record = Record([command], [answer], faults)
    assert list_violations(record) == ["each token command holds"] * is_violation


def test_gap_and_missing_report_are_violations():
    record = Record(faults=[Fault("hang", "r1", 0, 7)], step_times=[4], post_times=[1, 6.5])
    assert [each.split()[0] for each in list_violations(record)] == ["posts", "a"]
    record.problems.append((8, "replica_catching_up", "r1"))
    assert len(list_violations(record)) == 2
    record.problems.append((3, "replica_stalled", "r1"))
    assert len(list_violations(record)) == 1
