"""QH6: a correction changes the values of the times BEFORE it, which are still sent.

Site `a` corrects the last three days of detector a3 by FACTOR. With --control, it imports the same
readings again. The encoder does not train, so that only the readings change its output.
"""

import os
import time

import numpy as np
from support import IS_CONTROL, SetupError, run_test
from tapped_pair import DAY_S, RECENT_START, import_history, start_pair

FACTOR = float(os.environ.get("FACTOR", 2))
MODEL_SETTINGS = "encoder_rate_factor = 0\noutage_fraction = 0\nlate_fraction = 0"


def test(region):
    (first, _), collect_slots = start_pair(region, MODEL_SETTINGS)
    time.sleep(35)
    before = collect_slots(0)
    import_history(
        first, [0, 0.1, 0.2, 0], "--overwrite", recent_factor=1 if IS_CONTROL else FACTOR
    )
    time.sleep(10)
    start_time = time.time()
    time.sleep(75)
    after = collect_slots(start_time)
    times = [x for x in after if x < RECENT_START - DAY_S and x in before]
    if len(times) < 10:
        raise SetupError(f"only {len(times)} earlier sample times were sent twice")
    first_values, second_values = (np.array([item[x] for x in times]) for item in (before, after))
    # The learned channels have levels of 0.25. Smaller differences are the wire's rounding.
    is_changed = (abs(second_values - first_values) > 0.1).any(axis=1)
    changed_count = int((is_changed & second_values.any(axis=1)).sum())
    return changed_count > 0, f"{changed_count} of {len(times)} earlier times differed"


run_test(test)
