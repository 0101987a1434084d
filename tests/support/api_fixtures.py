from contextlib import ExitStack, closing

import pytest

from splitcast.http.limits import ApiLimits
from tests.support.api import RunningApi


@pytest.fixture
def start_api(tmp_path):
    with ExitStack() as stack:

        def start_api(https=False, job_timeout_s=60, **limits):
            api = RunningApi(tmp_path, https, ApiLimits(job_timeout_s=job_timeout_s, **limits))
            return stack.enter_context(closing(api))

        yield start_api


@pytest.fixture
def api(start_api):
    return start_api()


@pytest.fixture(params=[False, True], ids=["http", "https"])
def https(request):
    return request.param
