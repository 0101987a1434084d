"""A candidate's campaign, the rule that decides it, and the choice of its epoch.

An epoch has three parts, from its highest bits:

    generation  raised by `replica recover`, so that neighbors refuse the former replicas for good
    era         raised by a random amount in an election without a majority of verified voters
    count       raised by every other election

So even if all voters are rolled back, no epoch has two leaders, and a replica that has kept the
lost entries notices that its log differs.
"""

import random

from splitcast.replication.messages import Group, Handover, Standing, Vote

COUNT_BITS = 8
GENERATION_SHIFT = 32
MAX_ERA_INCREMENT = 1 << 14


def get_era(epoch: int) -> int:
    return epoch >> COUNT_BITS


def draw_next_era(epoch: int, generator: random.Random) -> int:
    """Return the first epoch of a later era."""
    return (get_era(epoch) + 1 + generator.randint(1, MAX_ERA_INCREMENT)) << COUNT_BITS


def follows_drawn_era(epoch: int, earlier_epoch: int) -> bool:
    """An overflow of the count raises the era by 1, and `draw_next_era` by more."""
    return get_era(epoch) > get_era(earlier_epoch) + 1


def compute_recovery_epoch(known_epoch: int, wall_time: float) -> int:
    """Return an epoch that is far above any that the former replicas may have reached."""
    return max((known_epoch >> GENERATION_SHIFT) + 3, int(wall_time)) << GENERATION_SHIFT


def is_same_generation(epoch: int, other_epoch: int) -> bool:
    return abs(epoch - other_epoch) < 1 << GENERATION_SHIFT


def get_majority_value(values: list[float]) -> float:
    """Return the highest value that a majority of `values` reaches."""
    return sorted(values)[(len(values) - 1) // 2]


class Campaign:
    def __init__(
        self, epoch: int, is_prevote: bool, started_at: float, handover: Handover | None = None
    ) -> None:
        self.handover = handover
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


def list_electors(group: Group) -> list[str]:
    """Return the replicas of a unanimous election.

    No other voter records that a sole voter has given a new one its vote, so that one is asked too.
    """
    if len(voters := group.list_voters()) > 1:
        return voters
    return [name for name, member in group.members.items() if member.is_voter]


def is_quorum(group: Group, standings: dict[str, Standing]) -> bool:
    """Return whether a log that is as new as those of these replicas has every committed entry.

    That holds for a majority of verified voters. It also holds for all voters together, whatever
    their standing, as long as one disk of every majority has survived.
    """
    if is_verified_quorum(group, standings):
        return True
    voters = group.list_voters()
    majority = len(voters) // 2 + 1
    present = [standings[voter] for voter in voters if voter in standings]
    is_unanimous = standings.keys() >= set(list_electors(group))
    if len(voters) == 1:  # an old copy of a sole voter cannot know that others have joined since
        return is_unanimous and present == [Standing.ADMITTED]
    return is_unanimous and (group.is_founding or present.count(Standing.EMPTY) < majority)


def is_verified_quorum(group: Group, standings: dict[str, Standing]) -> bool:
    """Return whether a majority has every committed entry, even if disk images were rolled back."""
    voters = group.list_voters()
    return 2 * sum(standings.get(voter) is Standing.VERIFIED for voter in voters) > len(voters)
