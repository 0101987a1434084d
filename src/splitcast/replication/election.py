"""A candidate's campaign, and the rule that decides it."""

from splitcast.replication.messages import Group, Standing, Vote


def get_majority_value(values: list[float]) -> float:
    """Return the highest value that a majority of `values` reaches."""
    return sorted(values)[(len(values) - 1) // 2]


class Campaign:
    def __init__(self, epoch: int, is_prevote: bool, started_at: float) -> None:
        self.epoch = epoch
        self.is_prevote = is_prevote
        self.started_at = started_at
        self._votes: dict[str, Vote] = {}

    def is_answered_by(self, vote: Vote) -> bool:
        request = vote.request
        is_current = (request.epoch, request.is_prevote) == (self.epoch, self.is_prevote)
        return is_current and request.sent_at >= self.started_at

    def record_vote(self, voter: str, vote: Vote) -> None:
        self._votes[voter] = vote

    def get_promises(self, oldest_request_time: float) -> dict[str, Vote]:
        return {
            voter: vote
            for voter, vote in self._votes.items()
            if vote.is_granted and vote.request.sent_at > oldest_request_time
        }


def is_quorum(group: Group, standings: dict[str, Standing]) -> bool:
    """Return whether a log that is as new as those of these replicas has every committed entry.

    That holds for a majority of admitted voters. It also holds for all voters together, whatever
    their standing, as long as one disk of every majority has survived.
    """
    voters = group.list_voters()
    majority = len(voters) // 2 + 1
    present = [standings[voter] for voter in voters if voter in standings]
    if present.count(Standing.ADMITTED) >= majority:
        return True
    # An old copy of a sole voter cannot know that others have joined since.
    is_unanimous = len(present) == len(voters) > 1
    return is_unanimous and (group.is_founding or present.count(Standing.EMPTY) < majority)
