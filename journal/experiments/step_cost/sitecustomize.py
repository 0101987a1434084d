"""Put it on PYTHONPATH to time a worker's functions. Run it to sum the files in STEP_COST_DIR."""

import importlib
import json
import os
import sys
import time
from collections import Counter
from pathlib import Path

FUNCTIONS = """site.runtime:SiteRuntime.run_step,record_forecast,load_readings
site.publisher:RecordPublisher.publish_state site.worker:Worker._build_status,answer_request
transport.network:PeerNetwork.poll_connections,receive_frames,send_frames
transport.machine:PeerMachine._update_window,_write_frame
transport.socket_link:SocketLink.receive_plaintext,read_statistics
engine.engine:Engine.run_step,receive_frame,take_frames,_prepare_publication,_select_messages
engine.engine:Engine._build_pending_step engine.trainer:SplitTrainer.run_step
engine.publisher:ForecastPublisher._predict,_encode_readings
model.site_model:SiteModel.encode_batch,train_batch,_backpropagate_returned,create_forecaster
model.batches:BatchCache.get_batch,_add_batches model.optimizer:Optimizer.apply_gradient
model.online_member:OnlineMember.backpropagate_labels
archive.recorder:ForecastRecorder.write_pending
storage.checkpoints:CheckpointStore.save,_write_database storage.step_log:StepLog.append_entry
storage.deltas:DeltaCoder.encode_delta"""
totals, counts = Counter(), Counter()


def wrap_function(owner, name):
    function, key = getattr(owner, name), f"{owner.__name__}.{name}"

    def run_timed(*arguments, **options):
        start = time.thread_time()
        try:
            return function(*arguments, **options)
        finally:
            totals[key] += time.thread_time() - start
            counts[key] += 1
            if key == "SiteRuntime.run_step" and counts[key] in (60, 180):
                totals["process"], totals["thread"] = time.process_time(), time.thread_time()
                path = Path(os.environ["STEP_COST_DIR"], f"{os.getpid()}.{counts[key]}")
                path.write_text(json.dumps([totals, counts]))

    setattr(owner, name, run_timed)


if __name__ == "__main__":
    for last in Path(sys.argv[1]).glob("*.180"):
        for sign, path in ((1, last), (-1, last.with_suffix(".60"))):
            for total, part in zip((totals, counts), json.loads(path.read_text()), strict=True):
                total.update({key: sign * value for key, value in part.items()})
    steps = counts["SiteRuntime.run_step"]
    for key, total_s in totals.most_common():
        print(f"{1e6 * total_s / steps:7.0f} us {counts[key] / steps:6.2f} calls  {key}")
elif "STEP_COST_DIR" in os.environ:
    for entry in FUNCTIONS.split():
        module, _, rest = entry.partition(":")
        owner, names = rest.split(".")
        for name in names.split(","):
            owner_type = getattr(importlib.import_module(f"splitcast.{module}"), owner)
            if hasattr(owner_type, name):
                wrap_function(owner_type, name)
