from unittest.mock import Mock

from splitcast.replication.requests import RequestOutcome, Requests
from splitcast.replication.timing import Timing


def test_abandoned_request_is_not_proposed_to_the_next_leader():
    node = Mock(is_handing_over=False, timing=Timing(), get_proposal_number=lambda: 0)
    node.access.expiry = 10
    requests = Requests(node, 0)
    requests.add_request("abandoned", b"first", 10, 2, is_abandoned := Mock(return_value=False))
    requests.add_request("awaited", b"second", 10, 2)
    for epoch in (1, 2):
        node.access.epoch = node.log.vote.epoch = epoch
        requests.send_proposals(epoch)
        is_abandoned.return_value = True
    proposals = [call.args[0] for call in node.route_proposal.call_args_list]
    expected = [(b"first", 0), (b"second", 1), (b"second", 0)]
    assert [(each.command, each.previous_number) for each in proposals] == expected
    assert requests.take_outcomes(2) == [RequestOutcome("abandoned", "timeout")]
