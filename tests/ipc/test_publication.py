import dataclasses
from math import inf

import numpy as np
from msgspec import msgpack

from splitcast.ipc.publication import Publication, PublicationEncoder, PublicationReader
from splitcast.ipc.shared_record import SharedRecord
from splitcast.system.clocks import read_monotonic
from tests.support.api import build_forecast, build_status

FORECAST = build_forecast()
FALLBACK = build_forecast(
    mode="local_only", neighbor_steps={}, missing_neighbors=("s2", "s3"), values=FORECAST.values + 1
)
STATUS = msgpack.encode(build_status())


class Site:
    def __init__(self):
        self.record, self.encoder = SharedRecord(), PublicationEncoder()
        self.reader = PublicationReader(self.record)

    def publish_forecast(self, expiry_time=inf, **changes):
        forecast = dataclasses.replace(FORECAST, **changes)
        publication = Publication(
            *self.encoder.encode_contents(FALLBACK, forecast),
            STATUS,
            step=forecast.step,
            neighbor_steps=forecast.neighbor_steps,
            expiry_time=expiry_time,
        )
        self.record.write_record(msgpack.encode(publication))
        return self.reader.get_forecast()


def test_every_field_reaches_the_server():
    site = Site()
    assert site.reader.get_forecast() is None
    np.testing.assert_equal(
        dataclasses.asdict(site.publish_forecast()), dataclasses.asdict(FORECAST)
    )
    assert site.reader.decode_status() == build_status()


def test_new_step_changes_only_the_tags():
    site = Site()
    first, second = (
        site.publish_forecast(),
        site.publish_forecast(step=101, neighbor_steps={"s2": 100}),
    )
    assert (second.step, second.neighbor_steps) == (101, {"s2": 100})
    assert second.values is first.values
    assert site.reader.get_forecast() is second
    assert site.publish_forecast(step=102, values=FORECAST.values * 2).values[2, 2] == 6


def test_expired_input_gives_the_local_only_forecast_of_the_same_step():
    forecast = Site().publish_forecast(read_monotonic(), step=105)
    expected = dataclasses.replace(FALLBACK, step=105)
    np.testing.assert_equal(dataclasses.asdict(forecast), dataclasses.asdict(expected))


def test_successor_neither_withdraws_the_forecast_nor_lowers_its_step():
    site = Site()
    site.publish_forecast(step=105)
    site.record.write_record(msgpack.encode(Publication(status=STATUS)))
    assert site.reader.get_forecast().step == 105
    assert [site.publish_forecast(step=step).step for step in (104, 106)] == [105, 106]
