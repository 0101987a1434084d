"""Put it on PYTHONPATH to time 120 steps of each worker. Run it to sum the files in a directory."""

import importlib
import json
import os
import sys
import threading
import time
from collections import Counter
from functools import wraps
from pathlib import Path

FUNCTIONS = """site.runtime:SiteRuntime.run_step,SiteRuntime.load_readings
site.worker:Worker.answer_request,Worker._build_status
api.readings_endpoint:parse_readings_request
storage.readings:ReadingStore.apply_operation,ReadingStore._get_summary
history.history:History.add_blocks,FeedHealth history.feed_health:build_report
history.screening.screener:Screener._screen_rows
engine.publisher:ForecastPublisher._encode_readings,predict_typical
model.live_inputs:LiveInputCache._read_inputs
model.samples:SampleReader._compute_levels,SampleReader.read_live_inputs,read_window
model.samples:SampleReader.read_training_inputs model.split_network:SplitNetwork.run_trunk
model.forecaster:Forecaster._compute_prediction
model.quantity_forecaster:QuantityForecaster._compute_forecast
model.batches:BatchCache._add_batches site.publication:PublicationEncoder.encode_contents
archive.recorder:ForecastRecorder.write_pending,ForecastRecorder.record_forecast
archive.recorder:compute_running_errors,_update_hourly_totals"""
totals, counts = Counter(), Counter()


def wrap_function(owner, name, key):
    function = getattr(owner, name)

    @wraps(function, updated=())
    def run_timed(*arguments, **options):
        start = time.thread_time()
        try:
            return function(*arguments, **options)
        finally:
            totals[key] += time.thread_time() - start
            counts[key] += 1
            if key == "SiteRuntime.run_step" and counts[key] in (50, 170):
                write_totals(f"{os.getpid()}.{counts[key]}")

    setattr(owner, name, run_timed)


def write_totals(name):
    for thread in threading.enumerate():
        totals[thread.name] = time.clock_gettime(time.pthread_getcpuclockid(thread.ident))
    totals["process"] = time.process_time()
    Path(os.environ["MINUTE_COST_DIR"], name).write_text(json.dumps([totals, counts]))


if __name__ == "__main__":
    paths = list(Path(sys.argv[1]).glob("*.170"))
    for last in paths:
        for sign, path in ((1, last), (-1, last.with_suffix(".50"))):
            for total, part in zip((totals, counts), json.loads(path.read_text()), strict=True):
                total.update({key: sign * value / len(paths) for key, value in part.items()})
    for key, total_s in sorted(totals.items()):
        print(f"{1e3 * total_s:7.2f} ms {counts[key]:6.1f} calls  {key}")
elif "MINUTE_COST_DIR" in os.environ:
    for entry in FUNCTIONS.split():
        module_name, _, keys = entry.partition(":")
        module = importlib.import_module(f"splitcast.{module_name}")
        for key in keys.split(","):
            class_name, _, name = key.rpartition(".")
            if hasattr(owner := getattr(module, class_name, module), name):
                wrap_function(owner, name, key)
