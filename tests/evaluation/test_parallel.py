import multiprocessing
import os
from dataclasses import replace
from functools import partial

import pytest

from splitcast.errors import SplitcastError
from splitcast.evaluation.backtest import Backtest, plan_jobs
from splitcast.evaluation.parallel import run_jobs
from splitcast.evaluation.schedule import build_schedule
from splitcast.evaluation.site_runner import RunOptions
from tests.support.backtest import create_inputs
from tests.support.cluster import wait_until


def test_crashed_worker_fails_the_run_and_its_waiting_peer_is_stopped(tmp_path):
    manifest, dataset = create_inputs(tmp_path)
    backtest = Backtest(manifest, dataset, build_schedule(dataset.row_count))
    [job] = plan_jobs("joint", backtest, RunOptions())
    job = replace(job, programs=job.programs | {"b": partial(os._exit, 3)})
    previous_children = set(multiprocessing.active_children())
    with pytest.raises(SplitcastError, match="exited with code 3"):
        list(run_jobs([job], lambda fraction: None, core_count=2))
    wait_until(lambda: set(multiprocessing.active_children()) <= previous_children)
