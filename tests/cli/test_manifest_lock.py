from contextlib import ExitStack

from splitcast.region.manifest_file import read_manifest
from splitcast.system.files import lock_file
from tests.support.cluster import create_region, start_command


def test_concurrent_commands_lose_no_change(tmp_path):
    path = create_region(tmp_path, "--no-history", site_count=14) / "region.toml"
    previous = read_manifest(path)
    kept_id, *removed_ids = previous.sites
    with ExitStack() as stack:
        commands = [start_command("region", "remove", path, key) for key in removed_ids]
        processes = list(map(stack.enter_context, commands))
        assert [process.wait(120) for process in processes] == [0] * len(removed_ids)
    manifest = read_manifest(path)
    assert list(manifest.sites) == [kept_id]
    assert manifest.revision == previous.revision + len(removed_ids)


def test_link_suggestions_do_not_wait_for_the_command_that_reads_them(tmp_path):
    path = create_region(tmp_path, "--no-history") / "region.toml"
    with lock_file(path), start_command("region", "suggest-links", path) as process:
        assert process.wait(60) == (0 if read_manifest(path).coordinates else 1)
