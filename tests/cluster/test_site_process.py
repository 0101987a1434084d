import sys
from pathlib import Path

import pytest

from splitcast.cli.launcher import SITES_PER_WORKER
from splitcast.cluster import site_process
from splitcast.cluster.process_title import format_process_title, parse_site_directory
from splitcast.cluster.site_process import SiteProcess, start_processes
from tests.support.cluster import wait_until


@pytest.mark.parametrize("directory", ["/region/sites/a", "/my  region/sites/Zürich site run"])
def test_the_process_title_names_the_site_directory(directory):
    title = format_process_title(directory)
    for command_line in ([title], [title, "", ""], title.split(" ")):
        assert parse_site_directory(command_line) == Path(directory)
    assert parse_site_directory(["splitcast", "site", "export", directory]) is None


def test_each_launched_site_reports_its_own_exit_status_and_log(tmp_path):
    (tmp_path / "b").mkdir()
    processes = [SiteProcess(tmp_path / name, tmp_path / f"{name}.log") for name in "abc"]
    start_processes(processes, len(processes))
    assert len({process.pid for process in processes}) == 3
    assert [wait_until(process.poll_exit) for process in processes] == ["2", "1", "2"]
    assert f"'{tmp_path / 'c'}' does not exist" in processes[2].read_last_log_line()
    assert [process.pid for process in processes] == [None] * 3


def test_pids_of_several_workers_are_assigned_to_the_right_sites(tmp_path):
    # An empty site directory gives exit status 1, and a missing one gives 2.
    (tmp_path / "empty").mkdir()
    expected_statuses = ["2" if index % 3 else "1" for index in range(SITES_PER_WORKER + 3)]
    processes = [
        SiteProcess(tmp_path / ("missing" if status == "2" else "empty"), tmp_path / "log")
        for status in expected_statuses
    ]
    start_processes(processes, len(processes))
    assert [wait_until(process.poll_exit) for process in processes] == expected_statuses


def test_sites_that_were_forked_before_a_failed_fork_are_supervised(tmp_path, monkeypatch):
    script = (
        "import os, runpy; forks = iter([os.fork, os.fork]); os.fork = lambda: next(forks)();"
        "runpy.run_module('splitcast.cli.launcher', run_name='__main__')"
    )
    monkeypatch.setattr(site_process, "LAUNCHER_COMMAND", (sys.executable, "-c", script))
    processes = [SiteProcess(tmp_path / name, tmp_path / "log") for name in ("a", "b")]
    with pytest.raises(OSError, match="status 1"):
        start_processes(processes, len(processes))
    assert processes[1].pid is None
    assert wait_until(processes[0].poll_exit) == "2"
