"""A replica's log and vote in memory, and the writes that make them durable."""

from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from splitcast.replication.configuration import Configuration, Position, apply_change
from splitcast.replication.election import follows_drawn_era
from splitcast.replication.messages import Entry, Group, Standing, Step

MAX_EPOCH_COUNT = 128


class VoteRecord(Struct, frozen=True):
    epoch: int = 0
    voted_for: str | None = None
    standing: Standing = Standing.EMPTY
    is_removed: bool = False
    # The end of a newer log and its replica, as seen without a leader. `replica recover` reads it.
    newer_log: tuple[Position, str] | None = None
    admission: Position = (0, 0)  # see `Group`


class StoreMark(Struct, frozen=True):
    """The site's stores durably hold the effect of the entries up to `index`."""

    index: int = 0
    # What they held then. If one holds less at a start, it was lost or is an old copy.
    readings_version: int = 0
    step: int = 0
    legacy_index: int = 0  # of the last command that an earlier release applied
    skipped_index: int = 0  # of the last command that raised an unexpected exception

    def includes_mark(self, other: "StoreMark") -> bool:
        return self.readings_version >= other.readings_version and self.step >= other.step


class Base(Struct, frozen=True):
    """The last entry that the log has dropped. Its effect is in the site's stores."""

    index: int = 0
    epoch: int = 0
    group: Group = Group()
    group_index: int = 0
    configuration: Configuration = Configuration()
    epoch_ends: dict[int, int] = {}  # the last index of each of the newest epochs

    def includes_entry(self, position: Position) -> bool:
        """An entry of an epoch that is too old to be listed counts as included."""
        epoch, index = position
        epoch_ends = self.epoch_ends | {self.epoch: self.index}
        return epoch < min(epoch_ends) or index <= epoch_ends.get(epoch, 0)


def build_first_base(group: Group) -> Base:
    """A founder's log starts after a dropped entry, so that the others get its stores first."""
    return Base(index=1, epoch=1, group=group, group_index=1)


class Write(NamedTuple):
    """One atomic, durable change of the stored log."""

    vote: VoteRecord
    base: Base  # entries up to it are deleted
    first_index: int  # entries from it on are replaced by `entries`
    entries: list[Entry]
    step_index: int  # earlier entries lose their `step`
    commit_index: int
    mark: StoreMark | None


class Log:
    """Owns the entries after the base, the vote and the commit index, and which are durable."""

    def __init__(
        self,
        vote: VoteRecord,
        base: Base,
        entries: list[Entry],
        commit_index: int,
        mark: StoreMark | None,
    ) -> None:
        """`mark` is None while the stores belong to a discarded log."""
        self.mark = self.durable_mark = mark
        self.vote = self.durable_vote = vote
        self.base = base
        # The newest admissions that this replica has heard of, even if its disk has failed. The
        # driver stores them in the witness before it sends any message.
        self.admissions: dict[str, Position] = {}
        self.reported_admissions: dict[str, dict[str, Position]] = {}  # by their senders
        self._is_admission_started = False  # by this process
        self._entries = entries
        self.commit_index = self.durable_commit_index = commit_index
        self.configuration = self._apply_changes(base.configuration, base.index + 1, commit_index)
        self.committed_group_index, self.committed_group = self.find_group(commit_index)
        self.byte_count = sum(entry.count_retained_bytes() for entry in entries)
        uncommitted = self.list_entries(commit_index + 1, self.last_index)
        self.uncommitted_byte_count = sum(entry.count_retained_bytes() for entry in uncommitted)
        self.durable_index = self.last_index
        self.group_index, self.group = self.find_group(self.last_index)
        self._unwritten_index = self.last_index + 1
        self._is_changed = False
        self._write: Write | None = None
        self._committed_step_index = self._committed_step_epoch = 0
        self.engine_start_index = 0  # the leader's last index when its worker began to train

    @property
    def last_index(self) -> int:
        return self.base.index + len(self._entries)

    def get_position(self, index: int) -> Position | None:
        """Return (epoch, index), or None if the log does not reach `index` or has dropped it."""
        if not self.base.index <= index <= self.last_index:
            return None
        return (self.base if index == self.base.index else self.get_entry(index)).epoch, index

    def get_last_position(self) -> Position:
        return (self._entries[-1] if self._entries else self.base).epoch, self.last_index

    def get_durable_position(self) -> Position:
        """Return the end of what a stop would keep."""
        return self.get_position(self.durable_index) or (0, 0)

    def get_applied_range(self) -> tuple[int, int]:
        """Return indexes (a, b): the stores have the effect of each entry after a, up to b."""
        return (self.mark.skipped_index, self.mark.index) if self.mark else (0, 0)

    def get_newer_replica(self) -> str | None:
        """Return the name of a replica whose log is known to be newer than this one."""
        newer_log = self.vote.newer_log
        return newer_log[1] if newer_log and newer_log[0] > self.get_durable_position() else None

    def get_admission(self, name: str) -> Position:
        return max(self.admissions.get(name, (0, 0)), self.group.admissions.get(name, (0, 0)))

    def merge_admissions(self, admissions: dict[str, Position], sender: str = "") -> None:
        for name, admission in admissions.items():
            if admission > self.admissions.get(name, (0, 0)):
                self.admissions = self.admissions | {name: admission}
        if sender:
            self.reported_admissions[sender] = admissions

    def limit_standing(self, name: str, standing: Standing, admission: Position) -> Standing:
        """A voter is not verified if it has been admitted with another disk since."""
        is_replaced = admission < self.get_admission(name)
        return min(standing, Standing.ADMITTED) if is_replaced else standing

    def start_admission(self, name: str, index: int) -> None:
        """An unverified replica supersedes its former disks, so others hear of that early."""
        vote, known = self.vote, self.get_admission(name)
        standing = self.limit_standing(name, vote.standing, vote.admission)
        is_started = self._is_admission_started and vote.admission >= known
        if standing is not Standing.VERIFIED and not is_started:
            last_epoch, last_index = max(known, vote.admission)
            admission = max((vote.epoch, index), (last_epoch, last_index + 1))
            self.vote = replace(vote, standing=standing, admission=admission)
            self._is_admission_started = True

    def record_admission(self, name: str) -> None:
        """This replica, `name`, has every committed entry."""
        self.start_admission(name, self.last_index)
        if self.vote.standing is not Standing.VERIFIED:
            self.vote = replace(self.vote, standing=Standing.VERIFIED)

    def get_entry(self, index: int) -> Entry:
        assert index > self.base.index
        return self._entries[index - self.base.index - 1]

    def list_entries(self, first_index: int, last_index: int) -> list[Entry]:
        assert first_index > self.base.index
        return self._entries[first_index - self.base.index - 1 : last_index - self.base.index]

    def find_configuration(self, last_index: int) -> Configuration:
        """From the commit index on, the cost does not grow with the committed entries."""
        if last_index >= self.commit_index:
            return self._apply_changes(self.configuration, self.commit_index + 1, last_index)
        return self._apply_changes(self.base.configuration, self.base.index + 1, last_index)

    def _apply_changes(
        self, configuration: Configuration, first_index: int, last_index: int
    ) -> Configuration:
        for index, entry in enumerate(self.list_entries(first_index, last_index), first_index):
            if entry.change:
                configuration = apply_change(configuration, entry.change, (entry.epoch, index))
        return configuration

    def find_group(self, last_index: int) -> tuple[int, Group]:
        """Return the newest group up to `last_index`, with its index."""
        for index in range(last_index, self.base.index, -1):
            if group := self.get_entry(index).group:
                return index, group
        return self.base.group_index, self.base.group

    def find_last_step(self) -> Step | None:
        """None means that the last step is in the site's checkpoint store."""
        return next((entry.step for entry in reversed(self._entries) if entry.step), None)

    def find_step_position(self, end_index: int) -> Position | None:
        """Return that of the last entry before `end_index` that still has its step."""
        first_index = max(self._committed_step_index, self.base.index + 1)
        indexes = range(min(end_index - 1, self.last_index), first_index - 1, -1)
        return next((self.get_position(x) for x in indexes if self.get_entry(x).step), None)

    def get_step(self, position: Position) -> Step | None:
        has_entry = position[1] > self.base.index and self.get_position(position[1]) == position
        return self.get_entry(position[1]).step if has_entry else None

    def awaits_first_step(self) -> bool:
        """Return whether a new trainer or worker has yet to commit a step, which it can publish."""
        is_new_epoch = self._committed_step_epoch < self.vote.epoch
        return is_new_epoch or self._committed_step_index <= self.engine_start_index

    def may_lack_steps(self) -> bool:
        """Return whether all voters may have been rolled back since the last step."""
        position = self.find_step_position(self.last_index + 1)
        return position is not None and follows_drawn_era(self.vote.epoch, position[0])

    def build_base(self, index: int) -> Base:
        position = self.get_position(index)
        assert position is not None
        group_index, group = self.find_group(index)
        epoch_ends, first_index = {self.base.epoch: self.base.index}, self.base.index + 1
        for entry_index, entry in enumerate(self.list_entries(first_index, index), first_index):
            epoch_ends[entry.epoch] = entry_index
        epoch_ends = dict(sorted((self.base.epoch_ends | epoch_ends).items())[-MAX_EPOCH_COUNT:])
        configuration = self.find_configuration(index)
        return Base(index, position[0], group, group_index, configuration, epoch_ends)

    def put_entry(self, index: int, entry: Entry) -> None:
        """Store `entry` at `index`. A conflicting entry is dropped, with all later ones."""
        if self.get_position(index) == (entry.epoch, index):
            return
        self._truncate_entries(index)
        self._entries.append(entry)
        self.uncommitted_byte_count += entry.count_retained_bytes()
        self.byte_count += entry.count_retained_bytes()
        if entry.group:
            self.group_index, self.group = index, entry.group

    def _truncate_entries(self, first_index: int) -> None:
        assert self.commit_index < first_index <= self.last_index + 1
        offsets = slice(first_index - self.base.index - 1, None)
        self.uncommitted_byte_count -= self._delete_entries(offsets)
        self._mark_unwritten(first_index)
        if self.group_index >= first_index:
            self.group_index, self.group = self.find_group(self.last_index)

    def set_mark(self, mark: StoreMark | None, is_urgent: bool) -> None:
        """Unless `is_urgent`, the mark waits for the next write."""
        self.mark = mark
        self._is_changed |= is_urgent

    def commit_entries(self, last_index: int) -> None:
        for index in range(self.commit_index + 1, last_index + 1):
            self.commit_index, entry = index, self.get_entry(index)
            self.uncommitted_byte_count -= entry.count_retained_bytes()
            if entry.change:
                position = entry.epoch, index
                self.configuration = apply_change(self.configuration, entry.change, position)
            if entry.group:  # after a restart, no commit may wait for the replaced group
                self.committed_group_index, self.committed_group = index, entry.group
                self._is_changed = True
            if entry.step:
                offset = self._committed_step_index - self.base.index - 1
                if offset >= 0:
                    self._entries[offset] = replace(self._entries[offset], step=None)
                self._committed_step_index, self._committed_step_epoch = index, entry.epoch

    def drop_entries(self, last_index: int) -> None:
        """The site's stores must durably hold the effect of all entries up to `last_index`."""
        assert self.base.index <= last_index <= min(self.commit_index, self.durable_index)
        base = self.build_base(last_index)
        self._delete_entries(slice(last_index - self.base.index))
        self.base = base

    def reset_entries(self, base: Base) -> None:
        """Continue after `base`. The stores are invalid until its snapshot is installed."""
        self._delete_entries(slice(None))
        self.base, self.mark, self.configuration = base, None, base.configuration
        self.commit_index, self.uncommitted_byte_count = base.index, 0
        self.group_index = self.committed_group_index = base.group_index
        self.group = self.committed_group = base.group
        self._committed_step_index = 0
        self._mark_unwritten(0)

    def take_write(self) -> Write | None:
        """Return the next write. Only one is in progress, until `confirm_write`."""
        if self._write or not (self._is_changed or self.vote != self.durable_vote):
            return None
        first_index = max(self._unwritten_index, self.base.index + 1)
        entries = self._entries[first_index - self.base.index - 1 :]
        self._write = Write(
            self.vote,
            self.base,
            first_index,
            entries,
            self._committed_step_index,
            self.commit_index,
            self.mark,
        )
        self._unwritten_index, self._is_changed = self.last_index + 1, False
        return self._write

    def confirm_write(self) -> None:
        assert self._write is not None
        write, self._write = self._write, None
        self.durable_vote, self.durable_mark = write.vote, write.mark
        self.durable_commit_index = write.commit_index
        self.durable_index = max(self._unwritten_index - 1, 0)

    def repeat_all_writes(self) -> None:
        """Give up the write in progress. The next one has the whole log."""
        self._write, self._unwritten_index, self._is_changed = None, 0, True

    def is_vote_durable(self) -> bool:
        return self.vote == self.durable_vote and not (
            self._write and self._write.vote != self.vote
        )

    def _delete_entries(self, offsets: slice) -> int:
        """Return their size in bytes."""
        byte_count = sum(entry.count_retained_bytes() for entry in self._entries[offsets])
        self.byte_count -= byte_count
        del self._entries[offsets]
        return byte_count

    def _mark_unwritten(self, index: int) -> None:
        self._is_changed = True
        self._unwritten_index = min(self._unwritten_index, index)
        self.durable_index = min(self.durable_index, max(index - 1, 0))
