"""Copies the `joint` forecasts that the benchmark of release 0.4.0 saved, as the variant "0.4.0".

python release_0.4.0_forecasts.py RESULTS_OF_0.4.0 RESULTS
"""

import pickle
import sys
from pathlib import Path

for path in Path(sys.argv[1]).glob("*.joint.pickle"):
    results = {"0.4.0": pickle.loads(path.read_bytes())["joint"]}
    Path(sys.argv[2], path.name.replace(".joint.", ".0.4.0.")).write_bytes(pickle.dumps(results))
