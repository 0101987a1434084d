from contextlib import closing

import numpy as np
import pytest

from splitcast.history.site_history import SiteHistory
from splitcast.storage.readings.store import ReadingStore
from splitcast.worker.screening_file import ScreeningFile
from tests.history.support import NOON, add_flows, create_parameters

PARAMETERS = create_parameters(history_days=2)


@pytest.mark.parametrize("interim_ids", ["abcd", "abc"])
def test_lasting_fault_stays_masked_when_its_detector_is_listed_again(tmp_path, interim_ids):
    flows = np.random.default_rng(0).poisson(200, (12 * 288, 4))
    flows[6 * 288 :, 3] *= 12
    for detector_ids, day_count in (("abcd", 12), *[(interim_ids, 3)] * 2, ("abcd", 3)):
        history = SiteHistory(PARAMETERS, detector_ids)
        with closing(ReadingStore(tmp_path, PARAMETERS.interval_s)) as store:
            screening_file = ScreeningFile(tmp_path, store)
            screening_file.restore_snapshots(history.blocks, history.detector_ids)
            add_flows(history, NOON, flows[-day_count * 288 :, : len(detector_ids)])
            screening_file.save_snapshots(history.blocks)
    assert history.get_detector_flags(NOON).get("implausible") == ["d"]
