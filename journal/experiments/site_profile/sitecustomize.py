"""Thread CPU time of chosen functions in live sites, where caches are cold.

    SITE_PROFILE=/tmp/profile PYTHONPATH=journal/experiments/site_profile \
        python -m benchmarks.reference_load --sites 40 --rate 2000
    python journal/experiments/site_profile/sitecustomize.py /tmp/profile
"""

import functools
import importlib
import json
import os
import sys
import threading
import time
from collections import Counter
from pathlib import Path

FUNCTIONS = """
site.worker:Worker.__init__ site.worker:Worker.apply_operation site.worker:Worker._build_status
site.worker:Worker._publish_forecast site.worker:Worker._encode_publication
site.runtime:SiteRuntime.run_step site.runtime:SiteRuntime._commit_step
site.runtime:SiteRuntime.record_forecast site.runtime:SiteRuntime.load_readings
site.history_loader:HistoryLoader.load_changes site.monitor:SiteMonitor.observe_site
site.screening_monitor:ScreeningMonitor.observe_history
site.worker:Worker.answer_request storage.readings:ReadingStore.apply_operation
api.readings_endpoint:parse_readings_request history.history:History.add_blocks
archive.recorder:ForecastRecorder.write_pending
transport.network:PeerNetwork.receive_frames transport.network:PeerNetwork.send_frames
transport.network:PeerNetwork.poll_connections transport.network:PeerNetwork.__init__
engine.engine:Engine.__init__ engine.engine:Engine.run_step engine.engine:Engine.receive_frame
engine.engine:Engine._prepare_publication engine.engine:Engine._select_messages
engine.engine:Engine._build_pending_step engine.engine:Engine.take_frames
engine.trainer:SplitTrainer.run_update engine.publisher:ForecastPublisher._build_publication
model.site_model:SiteModel.encode_batch model.site_model:SiteModel.train_batch
model.site_model:SiteModel.create_forecaster model.forecaster:Forecaster.encode_live
model.forecaster:Forecaster._compute_prediction history.history:History.get_detector_flags
"""
CALLS, SECONDS = Counter(), Counter()


def wrap_function(owner, name, label):
    function = getattr(owner, name)

    @functools.wraps(function)
    def measure_call(*arguments, **keywords):
        start = time.thread_time()
        try:
            return function(*arguments, **keywords)
        finally:
            key = f"{threading.current_thread().name[:10]} {label}"
            CALLS[key] += 1
            SECONDS[key] += time.thread_time() - start

    setattr(owner, name, measure_call)


def write_totals(label):
    for thread in threading.enumerate():
        key = f"{thread.name[:10]} (thread)"
        seconds = time.clock_gettime(time.pthread_getcpuclockid(thread.ident))
        CALLS[key], SECONDS[key] = 1, seconds - STARTS.get(key, 0)
        STARTS[key] = seconds
    Path(os.environ["SITE_PROFILE"], label, str(os.getpid())).write_text(
        json.dumps([CALLS, SECONDS])
    )
    CALLS.clear()
    SECONDS.clear()


def sample_site():
    for label, duration_s in (
        ("start", float(os.environ.get("SITE_PROFILE_START_S", 15))),
        ("steady", float(os.environ.get("SITE_PROFILE_S", 60))),
    ):
        Path(os.environ["SITE_PROFILE"], label).mkdir(parents=True, exist_ok=True)
        time.sleep(duration_s)
        write_totals(label)


STARTS = {}
if __name__ == "__main__":
    for directory in sorted(Path(sys.argv[1]).iterdir()):
        files = [json.loads(path.read_text()) for path in directory.iterdir()]
        calls, seconds = (sum((Counter(item[i]) for item in files), Counter()) for i in (0, 1))
        print(f"{directory.name}: calls and ms per site, ms per call")
        for key in sorted(calls):
            total_ms, count = 1000 * seconds[key] / len(files), calls[key] / len(files)
            print(f"  {key:<54}{count:8.1f}{total_ms:9.1f}{total_ms / count:9.3f}")
elif "splitcast.cli.launcher" in sys.orig_argv:
    for item in [*FUNCTIONS.split(), *os.environ.get("SITE_PROFILE_FUNCTIONS", "").split()]:
        module, path = item.split(":")
        *owners, name = path.split(".")
        owner = importlib.import_module(f"splitcast.{module}")
        owner = getattr(owner, owners[0], None) if owners else owner
        if hasattr(owner, name):
            wrap_function(owner, name, path)
    from splitcast.site.worker import Worker

    run_steps = Worker.run_steps

    def run_and_sample(worker):
        threading.Thread(target=sample_site, name="sampler", daemon=True).start()
        run_steps(worker)

    Worker.run_steps = run_and_sample
