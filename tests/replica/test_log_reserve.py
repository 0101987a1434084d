import errno

import pytest

from splitcast.replica import log_writer
from splitcast.replication.log import Log, VoteRecord, build_first_base
from splitcast.replication.messages import Entry, Group, Step


def append_step(log, number):
    log.put_entry(log.last_index + 1, Entry(log.vote.epoch, step=Step(number, b"", (bytes(1000),))))


@pytest.mark.parametrize("event", ["election", "new worker", "next step"])
def test_reserve_lets_a_full_disk_take_only_a_first_step(tmp_path, monkeypatch, event):
    writer, path = log_writer.LogWriter(tmp_path, None), tmp_path / "reserve"
    writer.open_log()
    log = Log(VoteRecord(1), build_first_base(Group()), [], 1, None)

    def write_log():
        writer.may_use_reserve = log.awaits_first_step()
        writer.writes.put(log.take_write())
        writer.run_next_write()
        log.confirm_write()

    def fail_on_full_disk(_):
        if path.stat().st_size:
            raise OSError(errno.ENOSPC, "No space left on device")

    for number in (1, 2):
        append_step(log, number)
        write_log()
        log.commit_entries(log.last_index)
    monkeypatch.setattr(writer.store, "write_log", fail_on_full_disk)
    monkeypatch.setattr(log_writer, "RETRY_DELAY_S", None)  # a wait for space raises TypeError
    if event == "election":
        log.vote = VoteRecord(2, "r2")
    else:
        log.engine_start_index = log.last_index if event == "new worker" else 0
        append_step(log, 3)
    if event == "next step":
        with pytest.raises(TypeError):
            write_log()
    else:
        write_log()
    assert bool(path.stat().st_size) == (event == "next step")
    writer.store.close()
