from collections import deque
from types import SimpleNamespace

import pytest

from splitcast.errors import OutdatedSiteError
from splitcast.protocol.messages import PeerRecord
from splitcast.replication.election import GENERATION_SHIFT
from splitcast.worker.fencing import Fence, create_incarnation, create_notice


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "identity.pem").write_text("key")
    return tmp_path


def create_fence(directory, wall_time, is_legacy):
    justified_time = None if is_legacy else 0.0
    checkpoint = SimpleNamespace(step=1, wall_time=wall_time, justified_time=justified_time)
    return Fence(directory, checkpoint)


def observe_trainer(fence, directory, wall_time):
    epoch = 1000 << GENERATION_SHIFT
    incarnation = create_incarnation(directory, epoch)
    record = PeerRecord(incarnation=incarnation, epoch=epoch, wall=wall_time)
    fence.observe_recovery(SimpleNamespace(remembered_record=record, is_complete=True))


def test_later_step_of_an_earlier_release_supersedes_the_replicas(directory):
    create_fence(directory, 3000, is_legacy=True)  # no neighbor answers in this run
    observe_trainer(create_fence(directory, 4000, is_legacy=False), directory, 2000)
    with pytest.raises(OutdatedSiteError):
        observe_trainer(create_fence(directory, 4000, is_legacy=False), directory, 3500)


def test_image_of_an_earlier_release_is_fenced(directory):
    with pytest.raises(OutdatedSiteError):
        observe_trainer(create_fence(directory, 900, is_legacy=True), directory, 0)


def test_only_a_signed_notice_stops_a_site(directory):
    fence, notice = create_fence(directory, 900, is_legacy=False), create_notice(directory, 1000)
    fence.observe_notices(deque(["example.org", "2" + notice[1:], f"1000.{'0' * 32}.invalid"]))
    with pytest.raises(OutdatedSiteError):
        fence.observe_notices(deque([notice]))
