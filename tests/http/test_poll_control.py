import os
import subprocess
import sys

import numpy as np
import pytest

from splitcast.http import cpu_table
from splitcast.http.cpu_table import CpuTable
from splitcast.http.poll_control import (
    BURST_PERIOD_S,
    MAX_PERIOD_S,
    MAX_RESERVE_S,
    USUAL_PERIOD_S,
    CpuSample,
    PollState,
    update_poll_state,
)

CPU_COUNT, SITE_COUNT = 2, 50


class Machine:
    """Equal sites on CPU_COUNT cores, whose state is updated ten times a second."""

    def __init__(self):
        self.state, self.now, self.idle_s = PollState(), 100.0, 500.0

    def run_phase(self, duration_s, server_cores, wait_share, other_rows=(), idle_cores=0):
        """Return the period after each update. A function for a value gets the present period."""
        periods_s = []
        for _ in range(round(10 * duration_s)):
            self.now, self.idle_s = self.now + 0.1, self.idle_s + 0.1 * idle_cores
            cores, wait = (
                value(self.state.period_s) if callable(value) else value
                for value in (server_cores, wait_share)
            )
            rows = [(self.now, cores / SITE_COUNT, 200 * cores, 0.01, wait)] * SITE_COUNT
            rows += [(self.now - age_s, *row) for age_s, *row in other_rows]
            self.state = update_poll_state(
                self.state, np.array(rows), CPU_COUNT, self.idle_s, self.now
            )
            periods_s.append(self.state.period_s)
        return periods_s


@pytest.fixture
def machine():
    machine = Machine()
    assert max(machine.run_phase(20, 0.8, 0.05)) == 0
    return machine


def test_saturated_servers_do_not_pause_while_workers_do_not_wait(machine):
    assert max(machine.run_phase(30, 1.9, 0.1)) == 0


def test_overload_raises_the_period_within_a_second_and_its_end_removes_it(machine):
    assert machine.run_phase(1, 1.8, 1.0)[-1] > 0.03
    assert machine.run_phase(3, 0.8, 0.05)[-1] == 0


@pytest.mark.parametrize("required_period_s", [0.005, 0.03, 0.15])
def test_period_settles_where_the_workers_have_time(machine, required_period_s):
    def get_server_cores(period_s):
        return min(1.9, 2.2 / (1 + period_s / required_period_s))

    def get_wait_share(period_s):
        return 0.3 * (get_server_cores(period_s) / 1.1) ** 4

    periods_s = machine.run_phase(90, get_server_cores, get_wait_share)[-300:]
    assert 0.8 * required_period_s < min(periods_s) <= max(periods_s) < 1.3 * required_period_s


def test_bursts_of_posts_keep_the_latency_of_the_service_level(machine):
    for _ in range(10):
        assert max(machine.run_phase(6, 0.9, 1.5)) == BURST_PERIOD_S
        machine.run_phase(54, 0.8, 0.05)


def test_burst_just_after_the_first_requests_is_no_flood():
    assert max(Machine().run_phase(4, 0.9, 1.5)) == BURST_PERIOD_S


def test_only_an_unusual_rate_of_requests_gets_the_longest_period(machine):
    assert machine.run_phase(MAX_RESERVE_S + 1, 0.8, 1.5)[-1] == USUAL_PERIOD_S
    assert max(machine.run_phase(60, 0.8, 1.5)) == USUAL_PERIOD_S
    assert max(machine.run_phase(60, 1.8, 1.5)) == MAX_PERIOD_S


def test_costly_requests_at_the_usual_rate_get_the_longest_period(machine):
    assert max(machine.run_phase(60, 0.8, 1.5, [(0, 0.8, 0, 0, 0)])) == MAX_PERIOD_S


def test_servers_that_use_little_do_not_pause_for_other_programs(machine):
    assert max(machine.run_phase(60, 0.3, 2.0)) == 0


def test_servers_do_not_pause_while_cpus_are_idle(machine):
    assert machine.run_phase(3, 1.8, 1.0)[-1] > 0.03
    assert max(machine.run_phase(30, 1.2, 0.6, idle_cores=0.5)[100:]) == 0


def test_updates_give_way_before_the_latency(machine):
    assert max(machine.run_phase(60, 1.4, 0.4)) == BURST_PERIOD_S


def test_one_large_worker_counts_among_many_small_ones(machine):
    assert machine.run_phase(3, 1.5, 0.1, [(0, 0, 0, 0.5, 1.0)])[-1] > BURST_PERIOD_S


def test_rows_of_ended_or_paused_processes_are_ignored(machine):
    assert max(machine.run_phase(10, 0.8, 0.05, [(3, 1, 0, 1, 9), (-60, 1, 0, 1, 9)])) == 0


def exchange_sample(table, sample):
    table.write_sample(sample)
    return table.update_state(sample.time)


@pytest.fixture
def table_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(cpu_table, "SHARED_MEMORY_DIRECTORY", tmp_path)
    monkeypatch.setattr(cpu_table, "read_idle_s", lambda _: 0.0)
    return tmp_path


def test_processes_share_the_table_of_their_cpus(table_directory):
    script = f"""
from pathlib import Path
from splitcast.http import cpu_table
cpu_table.SHARED_MEMORY_DIRECTORY = Path({str(table_directory)!r})
table = cpu_table.CpuTable({{0}})
table.write_sample(cpu_table.CpuSample(100.0, 0.0, 100, 0.01, 1.0))
print(flush=True)
input()
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], **pipes) as process:
        process.stdout.readline()
        for cpu, has_period in [(0, True), (1, False)]:
            table = CpuTable({cpu})
            exchange_sample(table, CpuSample(100.0, 0.9, 100, 0.0, 0.0))
            state = exchange_sample(table, CpuSample(100.5, 0.9, 100, 0.0, 0.0))
            assert (state.period_s > 0) == has_period
        process.communicate(b"\n")


def test_delayed_sample_does_not_reset_the_period(table_directory):
    table = CpuTable({0})
    exchange_sample(table, CpuSample(100.0, 0.9, 100, 0.01, 1.0))
    state = exchange_sample(table, CpuSample(101.0, 0.9, 100, 0.01, 1.0))
    assert state.period_s > 0
    assert exchange_sample(table, CpuSample(100.5, 0.9, 100, 0.01, 1.0)) == state


def test_link_in_place_of_the_table_is_not_followed(table_directory):
    CpuTable({0})
    [path], target = table_directory.iterdir(), table_directory / "target"
    path.unlink()
    target.touch()
    os.symlink(target, path)
    table = CpuTable({0})
    exchange_sample(table, CpuSample(100.0, 0.9, 100, 0.01, 1.0))
    assert exchange_sample(table, CpuSample(100.5, 0.9, 100, 0.01, 1.0)).period_s > 0
    assert target.stat().st_size == 0


def test_row_that_a_full_file_system_has_truncated_is_ignored(table_directory):
    table = CpuTable({0})
    exchange_sample(table, CpuSample(100.0, 0.9, 100, 0.01, 1.0))
    os.truncate(*table_directory.iterdir(), 4096)
    assert exchange_sample(table, CpuSample(100.5, 0.9, 100, 0.01, 1.0)).period_s > 0
