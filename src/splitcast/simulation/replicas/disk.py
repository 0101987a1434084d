"""A simulated replica's durable state: its log, and the stores that its worker writes."""

from dataclasses import dataclass, field, replace

import msgspec

from splitcast.replication.configuration import Position
from splitcast.replication.log import Base, Log, StoreMark, VoteRecord, Write
from splitcast.replication.messages import Entry, Standing


@dataclass(frozen=True)
class Stores:
    """Like the reading store, it holds each command once, and ignores an index that it has seen."""

    commands: tuple[bytes, ...] = ()
    readings_index: int = 0
    step: int = 0
    is_corrupt: bool = False

    def apply_entries(self, first_index: int, entries: list[Entry]) -> "Stores":
        commands, readings_index = dict.fromkeys(self.commands), self.readings_index
        for index, entry in enumerate(entries, first_index):
            if entry.command and index > readings_index:
                commands[entry.command], readings_index = None, index
        return replace(self, commands=tuple(commands), readings_index=readings_index)

    def build_mark(self, index: int) -> StoreMark:
        return StoreMark(index, len(self.commands), self.step)

    def holds_mark(self, mark: StoreMark) -> bool:
        return len(self.commands) >= mark.readings_version and self.step >= mark.step


@dataclass(frozen=True)
class Disk:
    vote: VoteRecord = field(default_factory=VoteRecord)
    base: Base = field(default_factory=Base)
    entries: tuple[Entry, ...] = ()
    commit_index: int = 0
    mark: StoreMark | None = field(default_factory=StoreMark)
    stores: Stores = Stores()
    admissions: dict[str, Position] = field(default_factory=dict)  # of its machine's witness

    def limit_standing(self, limit: Standing) -> "Disk":
        """Do what a start does without the witness, or without the seal."""
        standing = min(self.vote.standing, limit)
        vote = msgspec.structs.replace(self.vote, standing=standing)
        return replace(self, vote=vote, admissions={})

    def load_log(self) -> Log:
        log = Log(self.vote, self.base, list(self.entries), self.commit_index, self.mark)
        log.merge_admissions(self.admissions)
        return log

    def apply_write(self, write: Write) -> "Disk":
        kept = self.entries[: max(write.first_index - self.base.index - 1, 0)]
        indexed = (
            *enumerate(kept, self.base.index + 1),
            *enumerate(write.entries, write.first_index),
        )
        entries = tuple(
            msgspec.structs.replace(entry, step=None)
            if entry.step and index < write.step_index
            else entry
            for index, entry in indexed
            if index > write.base.index
        )
        return replace(
            self,
            vote=write.vote,
            base=write.base,
            entries=entries,
            commit_index=write.commit_index,
            mark=write.mark,
        )
