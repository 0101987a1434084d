"""A replica's log and vote in memory, and the writes that make them durable."""

from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from splitcast.replication.messages import Entry, Group, Standing, Step


class VoteRecord(Struct, frozen=True):
    epoch: int = 0
    voted_for: str | None = None
    standing: Standing = Standing.EMPTY


class Base(Struct, frozen=True):
    """The last entry that the log has dropped. Its effect is in the site's stores."""

    index: int = 0
    epoch: int = 0
    group: Group = Group()
    group_index: int = 0


def build_first_base(group: Group) -> Base:
    """A founder's log starts after a dropped entry, so that the others get its stores first."""
    return Base(index=1, epoch=1, group=group, group_index=1)


class Write(NamedTuple):
    """One atomic, durable change of the stored log."""

    snapshot: object | None  # to install in the site's stores first
    vote: VoteRecord
    base: Base  # entries up to it are deleted
    first_index: int  # entries from it on are replaced by `entries`
    entries: list[Entry]
    step_index: int  # earlier entries lose their `step`


class Log:
    def __init__(
        self, vote: VoteRecord, base: Base, entries: list[Entry], commit_index: int
    ) -> None:
        self.vote = self.durable_vote = vote
        self.base = base
        self._entries = entries
        self.commit_index = commit_index
        self.durable_index = self.last_index
        self.group_index, self.group = self.find_group(self.last_index)
        self._unwritten_index = self.last_index + 1
        self._snapshot: object | None = None
        self._is_changed = False
        self._write: Write | None = None
        self._committed_step_index = 0

    @property
    def last_index(self) -> int:
        return self.base.index + len(self._entries)

    def get_position(self, index: int) -> tuple[int, int] | None:
        """Return (epoch, index), or None if the log does not reach `index` or has dropped it."""
        if not self.base.index <= index <= self.last_index:
            return None
        return (self.base if index == self.base.index else self.get_entry(index)).epoch, index

    def get_last_position(self) -> tuple[int, int]:
        return (self._entries[-1] if self._entries else self.base).epoch, self.last_index

    def get_entry(self, index: int) -> Entry:
        assert index > self.base.index
        return self._entries[index - self.base.index - 1]

    def find_group(self, last_index: int) -> tuple[int, Group]:
        """Return the newest group up to `last_index`, with its index."""
        for index in range(last_index, self.base.index, -1):
            if group := self.get_entry(index).group:
                return index, group
        return self.base.group_index, self.base.group

    def find_last_step(self) -> Step | None:
        """None means that the last step is in the site's checkpoint store."""
        return next((entry.step for entry in reversed(self._entries) if entry.step), None)

    def build_base(self, index: int) -> Base:
        position = self.get_position(index)
        assert position is not None
        group_index, group = self.find_group(index)
        return Base(index, position[0], group, group_index)

    def put_entry(self, index: int, entry: Entry) -> None:
        """Store `entry` at `index`. A conflicting entry is dropped, with all later ones."""
        if self.get_position(index) == (entry.epoch, index):
            return
        assert self.commit_index < index <= self.last_index + 1
        del self._entries[index - self.base.index - 1 :]
        self._entries.append(entry)
        self._mark_unwritten(index)
        if entry.group or self.group_index >= index:
            self.group_index, self.group = self.find_group(index)

    def commit_entries(self, last_index: int) -> None:
        for index in range(self.commit_index + 1, last_index + 1):
            self.commit_index = index
            if self.get_entry(index).step:
                offset = self._committed_step_index - self.base.index - 1
                if offset >= 0:
                    self._entries[offset] = replace(self._entries[offset], step=None)
                self._committed_step_index = index

    def drop_entries(self, last_index: int) -> None:
        """The site's stores must durably hold the effect of all entries up to `last_index`."""
        assert self.base.index <= last_index <= min(self.commit_index, self.durable_index)
        base = self.build_base(last_index)
        del self._entries[: last_index - self.base.index]
        self.base = base

    def install_snapshot(self, base: Base, snapshot: object) -> None:
        self.base, self._entries, self._snapshot = base, [], snapshot
        self.commit_index = base.index
        self.group_index, self.group = base.group_index, base.group
        self._committed_step_index = 0
        self._mark_unwritten(0)

    def take_write(self) -> Write | None:
        """Return the next write. Only one is in progress, until `confirm_write`."""
        if self._write or not (self._is_changed or self.vote != self.durable_vote):
            return None
        first_index = max(self._unwritten_index, self.base.index + 1)
        entries = self._entries[first_index - self.base.index - 1 :]
        self._write = Write(
            self._snapshot, self.vote, self.base, first_index, entries, self._committed_step_index
        )
        self._unwritten_index, self._snapshot, self._is_changed = self.last_index + 1, None, False
        return self._write

    def confirm_write(self) -> None:
        assert self._write is not None
        self.durable_vote, self._write = self._write.vote, None
        self.durable_index = max(self._unwritten_index - 1, 0)

    def is_vote_durable(self) -> bool:
        return self.vote == self.durable_vote and not (
            self._write and self._write.vote != self.vote
        )

    def _mark_unwritten(self, index: int) -> None:
        self._is_changed = True
        self._unwritten_index = min(self._unwritten_index, index)
        self.durable_index = min(self.durable_index, max(index - 1, 0))
