import resource
import subprocess
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from splitcast.cluster.inventory import build_inventory
from splitcast.settings.site_configuration import read_settings, write_settings
from tests.support.cluster import (
    create_two_site_region,
    get_json,
    run_command,
    start_command,
    wait_until,
)
from tests.support.replicas import post_reading
from verification.signals import set_site_limit


def test_post_that_cannot_be_stored_is_a_problem_until_one_is_stored(tmp_path):
    site = build_inventory(create_two_site_region(tmp_path))[0]
    timestamp = int(time.time()) // 60 * 60 - 120
    with start_command("site", "run", site.directory) as process:
        wait_until(lambda: get_json(site, "/v1/forecast"))
        for max_bytes, expected in ((0, 507), (resource.RLIM_INFINITY, 200)):
            set_site_limit(process.pid, resource.RLIMIT_FSIZE, (max_bytes, resource.RLIM_INFINITY))
            wait_until(lambda status=expected: post_reading(site, timestamp, 7).status == status)
            codes = [item["code"] for item in get_json(site, "/v1/status")["problem_details"]]
            assert ("reading_store_failed" in codes) == (expected == 507)


def test_repeated_command_names_the_remaining_step(tmp_path):
    region = create_two_site_region(tmp_path)
    directory = Path(build_inventory(region)[0].directory)
    for arguments, expected in (
        (("site", "update", directory, "--advertise-port", 9), "to the manifest's maintainer"),
        (("region", "add", region / "region.toml", directory / "card.toml"), "still need"),
    ):
        run_command(*arguments)
        assert expected in run_command(*arguments).stdout


def test_token_command_with_a_full_output_says_what_it_has_changed(tmp_path):
    directory = build_inventory(create_two_site_region(tmp_path))[0].directory
    for name, expected in (("rotate-token", b"is in effect"), ("add-token", b"'read' exists")):
        command = sys.executable, "-m", "splitcast", "site", name, directory, "read"
        with open("/dev/full", "w") as output:
            result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, check=False)
        assert result.returncode and expected in result.stderr


def test_doctor_names_the_invalid_files_of_a_stopped_site(tmp_path):
    directory = Path(build_inventory(create_two_site_region(tmp_path))[0].directory)
    names = ["annotations.toml", "sources.toml", "detectors.toml"]
    for name in names:
        (directory / name).write_text("invalid")
    path = directory / "site.toml"
    path.write_text(path.read_text().replace("[model]", '[model]\nweights = "absent.npz"'))
    output = run_command("site", "doctor", directory, check=False).stdout
    assert [name for name in (*names, "absent.npz") if name not in output] == []


@pytest.mark.parametrize("expected_text", ["needs a restart for an edit", "configuration_rejected"])
def test_doctor_explains_an_address_that_was_edited_while_the_site_runs(tmp_path, expected_text):
    site = build_inventory(create_two_site_region(tmp_path))[0]
    with start_command("site", "run", site.directory):
        wait_until(lambda: get_json(site, "/v1/forecast"))
        directory = Path(site.directory)
        settings = replace(read_settings(directory), read_tokens=())
        write_settings(directory, settings)
        assert "local_only" in run_command("site", "doctor", directory, check=False).stdout
        write_settings(directory, replace(settings, https="always"))
        assert expected_text in run_command("site", "doctor", directory, check=False).stdout
