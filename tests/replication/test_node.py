import pytest

from splitcast.replication.follower import Follower
from splitcast.replication.leases import LeasedForecast, ReadLease
from splitcast.replication.log import Log, StoreMark, VoteRecord, build_first_base
from splitcast.replication.messages import Entry, Group, Member, Removal, Standing, VoteRequest
from splitcast.replication.node import Node
from splitcast.replication.timing import Timing


@pytest.mark.parametrize(
    ("standing", "pending_names", "campaigner", "expected_time"),
    [
        (Standing.VERIFIED, ["r2"], None, 1),
        (Standing.ADMITTED, [], None, 3),
        (Standing.ADMITTED, [], "r2", None),
        (Standing.ADMITTED, ["r2"], None, None),
    ],
)
def test_election_of_a_sole_voter(standing, pending_names, campaigner, expected_time):
    members = {key: Member(host="", port=0, has_vote=key == "r1") for key in ("r1", *pending_names)}
    log = Log(VoteRecord(1, None, standing), build_first_base(Group(members)), [], 1, StoreMark(1))
    node, election_time = Node("r1", log, Timing(), 1, 0.0, {}), None
    for now in (index / 100 for index in range(1000)):
        if campaigner and now == 2:
            node.receive_message(campaigner, VoteRequest(9, True, now, (8, 50)), now)
        node.advance_state(now)
        if node.take_write(now):
            node.confirm_write(now)
        election_time = election_time or (round(now) if node.leader else None)
    assert election_time == expected_time


@pytest.mark.parametrize("own_epoch", [1, 2])  # another message may overtake the request
@pytest.mark.parametrize("is_successor", [False, True])
def test_only_a_successor_gets_the_vote_of_a_promised_voter(own_epoch, is_successor):
    members = {key: Member(host="", port=0, has_vote=True) for key in ("r1", "r2")}
    log = Log(VoteRecord(own_epoch), build_first_base(Group(members)), [], 1, StoreMark(1))
    node = Node("r1", log, Timing(), 1, 0.0, {})
    node._make_promise("r1", 5)
    node.receive_message("r2", VoteRequest(2, False, 5, (1, 1), is_successor), 5)
    assert (log.vote.voted_for == "r2") == is_successor


def test_removed_replica_keeps_no_lease_that_it_could_not_return():
    members = {key: Member(host="", port=0, has_vote=True) for key in ("r1", "r2")}
    log = Log(VoteRecord(1), build_first_base(Group(members)), [], 1, StoreMark(1))
    node = Node("r1", log, Timing(), 1, 0.0, {})
    node.follower = Follower("r2", log, 1)
    node.follower.leases.lease = ReadLease(LeasedForecast(7, b"", 6), 6)
    node.receive_message("r2", Removal(1), 5)
    assert node.get_read_lease() is None


@pytest.mark.parametrize("commit_index", [1, 2])
def test_pending_voter_refuses_the_sole_voter_only_for_committed_entries(commit_index):
    members = {key: Member(host="", port=0, has_vote=key == "r1") for key in ("r1", "r2")}
    base = build_first_base(Group(members))
    log = Log(VoteRecord(1), base, [Entry(1)], commit_index, StoreMark(1))
    node = Node("r2", log, Timing(), 1, 0.0, {})
    node.receive_message("r1", VoteRequest(2, False, 5, (1, 1)), 5)
    assert (log.vote.voted_for == "r1") == (commit_index == 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="QA5: the copy may be an old one")
def test_sole_voter_that_was_copied_to_another_machine_elects_itself():
    test_election_of_a_sole_voter(Standing.SUSPECT, [], None, 3)
