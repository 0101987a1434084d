import random
import shutil
from contextlib import closing

from splitcast.replication.log import VoteRecord, build_first_base
from splitcast.replication.messages import Entry, Group, Standing, Step
from splitcast.storage.replica_log import AppliedState, ReplicaLogStore

ADMITTED = VoteRecord(3, "r2", Standing.ADMITTED)


def list_entries(log):
    return [log.get_entry(index) for index in range(log.base.index + 1, log.last_index + 1)]


def test_stored_log_equals_the_log_in_memory(tmp_path):
    generator = random.Random(0)
    with closing(ReplicaLogStore(tmp_path)) as store:
        store.reset_log(ADMITTED, build_first_base(Group()), AppliedState(1))
        log, _ = store.load_log()
        for epoch in range(4, 100):
            log.commit_entries(generator.randint(log.commit_index, log.durable_index))
            log.drop_entries(generator.randint(log.base.index, log.commit_index))
            first_index = generator.randint(log.commit_index + 1, log.last_index + 1)
            for index in range(first_index, first_index + generator.randint(1, 4)):
                parts = (b"constant", b"", generator.randbytes(5000))
                step = Step(index, b"forecast", parts) if generator.random() < 0.7 else None
                log.put_entry(index, Entry(epoch, b"%d" % index, step=step))
            store.write_log(log.take_write())
            log.confirm_write()
            stored, _ = store.load_log()
            assert (stored.vote, stored.base) == (ADMITTED, log.base)
            assert list_entries(stored) == list_entries(log)
    assert (tmp_path / "replication" / "data.mdb").stat().st_size < 400_000  # parts are deleted


def test_copied_state_is_suspect_until_it_is_admitted_again(tmp_path):
    with closing(ReplicaLogStore(tmp_path / "state")) as store:
        store.reset_log(ADMITTED, build_first_base(Group()), AppliedState(1))
    shutil.copytree(tmp_path / "state", tmp_path / "copy")
    (tmp_path / "state").rename(tmp_path / "moved")
    with closing(ReplicaLogStore(tmp_path / "moved")) as store:
        assert store.load_log()[0].vote == ADMITTED
    for _ in range(2):
        with closing(ReplicaLogStore(tmp_path / "copy")) as store:
            log, _ = store.load_log()
            assert log.vote.standing is Standing.SUSPECT
            log.put_entry(log.last_index + 1, Entry(3))
            store.write_log(log.take_write())
