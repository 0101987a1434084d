import pytest

from splitcast.replication.election import is_quorum
from splitcast.replication.messages import Group, Member, Standing

STANDINGS = {standing.name[0].lower(): standing for standing in Standing}


@pytest.mark.parametrize(
    ("votes", "is_founding", "expected"),
    [
        ("vv-", False, True),
        ("va-", False, False),
        ("vs-", False, False),
        ("ve-", False, False),
        ("aaa", False, True),
        ("sss", False, True),
        ("sse", False, True),
        ("aee", False, False),  # the lost disks may have been a commit's majority
        ("eee", True, True),
        ("ee-", True, False),
        ("vvv--", False, True),
        ("vvaa-", False, False),
        ("a", False, True),
        ("s", False, False),
    ],
)
def test_quorum_depends_on_the_standing_of_the_voters(votes, is_founding, expected):
    members = {str(index): Member(host="", port=0, has_vote=True) for index in range(len(votes))}
    members["reader"] = Member(host="", port=0, is_voter=False)
    standings = {str(index): STANDINGS[vote] for index, vote in enumerate(votes) if vote != "-"}
    standings["reader"] = Standing.ADMITTED
    assert is_quorum(Group(members, is_founding), standings) is expected
