import errno
import os

import pytest

from splitcast.errors import InputError
from splitcast.system.files import read_toml, replace_file


def test_failed_write_keeps_the_old_content(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    replace_file(tmp_path / "file", b"old")
    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(OSError, match="No space"):
        replace_file(tmp_path / "file", b"new")
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"file": b"old"}


def test_crlf_line_endings_do_not_change_multiline_strings(tmp_path):
    (tmp_path / "file").write_bytes(b'certificate = """\r\nfirst\r\nsecond\r\n"""\r\n')
    assert read_toml(tmp_path / "file", dict, 1) == {"certificate": "first\nsecond\n"}


@pytest.mark.parametrize("text", ["a = 1\na = 2", "a =", "a = " + "[" * 100_000], ids=len)
def test_invalid_toml_is_reported_with_its_path_and_line(tmp_path, text):
    (tmp_path / "site.toml").write_text(text)
    with pytest.raises(InputError, match=r"site\.toml: .* line \d"):
        read_toml(tmp_path / "site.toml", dict, 1)
