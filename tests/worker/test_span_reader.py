from contextlib import closing

from splitcast.storage.readings.store import ReadingStore
from splitcast.worker.history_reader import SpanReader, list_chunk_indexes
from tests.support.readings import START, create_block


def test_reader_without_a_loaded_block_reads_a_live_chunk(tmp_path):
    with closing(ReadingStore(tmp_path, 60)) as store:
        store.write_block(create_block([0], flow=1), imported=False)
        times = range(START, START + 60)
        assert SpanReader(store, []).read_run(list_chunk_indexes(store, times), times)[1] == []
