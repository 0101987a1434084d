#!/bin/bash
# The rows of journal/pacing.md, on 32 CPUs. Run it in a checkout with a .venv; for an older
# version, first copy benchmarks/reference_load into its checkout.
out=$(mktemp -d); port=2000
start_row() {
  name=$1 sites=$2 clients=$3; shift 3; port=$((port + 1000))
  timeout 170 .venv/bin/python -m benchmarks.reference_load --base-port $port --site-cpus "$sites" \
    --client-cpus "$clients" --start-cpus 0-31 --idle 3 --warmup 3 --json "$@" >"$out/$name" 2>&1 &
}
start_row 8cores 0-7 8-11 --duration 60
start_row restart16 12-27 28-31 --duration 36 --restart 1
wait
export TMPDIR=/dev/shm  # four regions at once exceed the disk
start_row 4cores 0-3 4-6 --duration 30
start_row 3cores 7-9 10-12 --duration 30
start_row restart5 13-17 18-20 --duration 30 --restart 0.1
start_row uneven6 21-26 27-31 --duration 30 --uneven
wait
.venv/bin/python - "$out" <<'PYTHON'
import json, pathlib, sys
keys = dict(p50="p50_ms", p99="p99_ms", err="error_fraction", slowest="slowest_site_update_fraction",
    ups="updates_per_s", nb="neighbor_use_fraction", grad="gradient_fraction", fresh="max_freshness_s",
    viol="violation_count", cores="cores_used", ms="idle_cpu_ms_per_update", pss="mean_pss_mb",
    peer="mean_peer_bytes_per_s", serving="restart_serving_s", joint="restart_joint_s")
for path in sorted(pathlib.Path(sys.argv[1]).iterdir()):
    try:
        figures = json.loads(path.read_text().splitlines()[0])
        print(path.name, *(f"{a}={figures[b] or 0:.4g}" for a, b in keys.items() if b in figures))
    except (ValueError, IndexError):
        print(path.name, path.read_text()[-200:])
PYTHON
