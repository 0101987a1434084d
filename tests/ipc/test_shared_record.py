import os

from splitcast.ipc.shared_record import SLOT_BYTES, VERSION_BYTES, SharedRecord


def test_reader_gets_the_last_two_records_and_rejects_an_overwritten_one():
    writer = SharedRecord()
    reader = SharedRecord(writer.descriptor)
    assert reader.version[0] == 0
    for data in (b"first", b"second", b"third"):
        writer.write_record(data)
    assert reader.version[0] == 3
    assert [reader.read_record(version) for version in (1, 2, 3)] == [None, b"second", b"third"]


def test_torn_record_is_rejected():
    record = SharedRecord()
    record.write_record(b"a" * 100)
    for offset in (0, 7, 8, 60):  # the length, its highest byte, the checksum and the data
        position = VERSION_BYTES + SLOT_BYTES + offset
        original = os.pread(record.descriptor, 1, position)
        os.pwrite(record.descriptor, bytes([original[0] ^ 1]), position)
        assert record.read_record(1) is None
        os.pwrite(record.descriptor, original, position)
    assert record.read_record(1) == b"a" * 100
