"""annotations.toml and sources.toml open in each earlier format, and are written in the newest."""

import pytest

from splitcast.errors import InputError
from splitcast.ingest.samples.source import (
    Source,
    read_saved_descriptions,
    save_description,
)
from splitcast.settings.annotations import encode_annotations, read_annotations

ANNOTATION = 'id = "x"\nkind = "confirmed_level"\ndetectors = ["a"]\nstart = "2024-03-14T08:00:00Z"'


def test_sources_of_format_1_are_kept_and_saved_in_format_2(tmp_path):
    path = tmp_path / "sources.toml"
    path.write_text("format_version = 1\n[sources.old]\nsource_interval = 30\n")
    save_description(tmp_path, "new", new := Source(max_delay=600))
    expected = {"old": Source(source_interval=30), "new": new}
    assert read_saved_descriptions(tmp_path) == expected
    assert path.read_text().startswith("format_version = 2\n")


def test_annotations_of_format_1_are_encoded_in_format_2(tmp_path):
    (tmp_path / "annotations.toml").write_text(f"format_version = 1\n[[annotations]]\n{ANNOTATION}")
    (annotation,) = read_annotations(tmp_path)
    assert annotation.detectors == ("a",)
    assert encode_annotations([annotation]).startswith(b"format_version = 2\n")


@pytest.mark.parametrize("version", ["0", "3", '"2"'])
def test_unknown_format_is_refused(tmp_path, version):
    (tmp_path / "annotations.toml").write_text(f"format_version = {version}\n")
    with pytest.raises(InputError, match="has format_version"):
        read_annotations(tmp_path)
