"""`site import` of an interval's parts in several commands."""

import pytest

from splitcast.errors import InputError
from tests.cli.test_changes import export_readings, invoke_command, list_changes
from tests.support.readings import START, create_sites


@pytest.fixture
def site(tmp_path):
    return create_sites(tmp_path) / "north"


def import_parts(site, seconds, flow=10, *options):
    rows = "".join(f"{START + second},a,{flow}\n" for second in seconds)
    (path := site.parent / "parts.csv").write_text(f"time,id,flow\n{rows}")
    return invoke_command("import", site, path, "--source-interval", 30, *options)


def list_flows(site):
    return [line.split(",")[2] for line in export_readings(site).splitlines()[1:]]


def test_later_import_completes_an_interval(site):
    assert "1 rows are parts" in import_parts(site, [0, 30, 60])
    import_parts(site, [90, 120, 150])
    assert list_flows(site) == ["20"] * 3
    invoke_command("undo", site, list_changes(site)[-1]["change_id"])
    assert list_flows(site) == ["20"]


def test_single_part_changes_a_stored_reading_only_with_overwrite(site):
    import_parts(site, [0, 30])
    with pytest.raises(InputError, match="--overwrite"):
        import_parts(site, [30], 5)
    assert list_flows(site) == ["20"]
    import_parts(site, [30], 5, "--overwrite")
    assert list_flows(site) == ["15"]


@pytest.mark.parametrize("first_files", [[{0: 2}], [{0: 2}, {30: 2}]])
def test_later_file_replaces_the_parts_of_earlier_ones(site, first_files):
    paths = []
    for index, flows in enumerate([*first_files, {0: 10, 30: 10}, {60: 10}]):
        rows = "".join(f"{START + second},a,{flow}\n" for second, flow in flows.items())
        paths.append(site.parent / f"{index}.csv")
        paths[-1].write_text(f"time,id,flow\n{rows}")
    invoke_command("import", site, *paths, "--source-interval", 30)
    assert list_flows(site) == ["20"]


def test_correction_restores_no_superseded_part(site):
    paths = [site.parent / f"{index}.csv" for index in range(3)]
    for path, flows in zip(paths, [{0: 1}, {0: 10, 30: 10}, {30: 12}], strict=True):
        rows = "".join(f"{START + second},a,{flow}\n" for second, flow in flows.items())
        path.write_text(f"time,id,flow\n{rows}")
    invoke_command("import", site, *paths, "--source-interval", 30)
    assert list_flows(site) == ["22"]
