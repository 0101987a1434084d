"""The tags by which replicas store and send their records do not follow the class names."""

import re
from pathlib import Path

import msgspec
import pytest

import splitcast
from splitcast.replica.commands import COMMAND_DECODER, Barrier, ChangeReadings, RecordLoss
from splitcast.replication.messages import MemberChange
from splitcast.storage.readings.operations import DeleteReadings, ExpireReadings, decode_operation

# Release 0.6.0 encoded these records.
COMMANDS = [
    (b"\x92\xa7Barrier\xa1c", Barrier("c")),
    (b"\x93\xaeChangeReadings\xa1c\xc4\x01o", ChangeReadings("c", b"o")),
    (b"\x93\xaaRecordLoss\xa1c\xc4\x01l", RecordLoss("c", b"l")),
]
OPERATIONS = [
    (
        b"\x84\xa4type\xaeExpireReadings\xa4time\x01\xa5start\x02\xa3end\x03",
        ExpireReadings(time=1, start=2, end=3),
    ),
    (
        b"\x86\xa4type\xaeDeleteReadings\xa4time\x01\xa9change_id\xa1c\xabdescription\xa1d"
        b"\xa5start\x02\xa3end\x03",
        DeleteReadings(time=1, change_id="c", description="d", start=2, end=3),
    ),
]


@pytest.mark.parametrize(("data", "command"), COMMANDS)
def test_command_keeps_its_bytes(data, command):
    assert COMMAND_DECODER.decode(data) == command
    assert msgspec.msgpack.encode(command) == data


@pytest.mark.parametrize(("data", "operation"), OPERATIONS)
def test_logged_operation_is_decoded(data, operation):
    assert decode_operation(data) == operation


def test_member_change_keeps_its_tag():
    assert MemberChange.__struct_config__.tag == "MemberChange"


def test_no_tag_is_derived_from_a_class_name():
    paths = list(Path(splitcast.__file__).parent.rglob("*.py"))
    assert paths
    assert [path for path in paths if re.search(r"\btag=True\b", path.read_text())] == []
