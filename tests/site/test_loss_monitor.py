from contextlib import closing

import pytest

from splitcast.engine.recovery import LostSpan
from splitcast.site.loss_monitor import LossMonitor, read_loss, record_merge
from splitcast.storage.checkpoints import CheckpointStore
from splitcast.storage.readings import ReadingStore


@pytest.mark.parametrize("is_merge_first", [True, False])
@pytest.mark.parametrize(("step_time", "is_lost"), [(200, False), (150, True)])
def test_merge_ends_a_loss_that_it_covers(tmp_path, is_merge_first, step_time, is_lost):
    with closing(CheckpointStore(tmp_path)) as steps, closing(ReadingStore(tmp_path, 60)) as store:
        monitor, span = LossMonitor(steps, store, None), LostSpan(100, 200, 5)
        if not is_merge_first:
            monitor.check_stores(span)
        record_merge(tmp_path, step_time)
        monitor.check_stores(span)
    assert bool(monitor.loss) == bool(read_loss(tmp_path)) == is_lost
