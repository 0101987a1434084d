import dataclasses
from math import inf

import numpy as np
import pytest
from msgspec import msgpack

from splitcast.ipc.publication import (
    Publication,
    PublicationEncoder,
    decode_publication,
    encode_publication,
)
from splitcast.ipc.shared_publication import Leases, PublicationReader, PublicationWriter
from splitcast.ipc.shared_record import SharedRecord
from splitcast.storage.common.changed_parts import ChangedPartsCoder
from splitcast.system.clocks import read_monotonic
from tests.support.api import build_forecast, build_status
from tests.support.forecasts import build_block_forecast, change_forecast

FORECAST = build_forecast()
FALLBACK = build_forecast(
    mode="local_only", neighbor_steps={}, missing_neighbors=("s2", "s3"), values=FORECAST.values + 1
)
STATUS = msgpack.encode(build_status())


class Site:
    def __init__(self):
        self.record = SharedRecord()
        self.reader = PublicationReader(self.record)
        self.replace_worker()

    def replace_worker(self):
        self.encoder, self.writer = PublicationEncoder(), PublicationWriter(self.record)

    def build_publication(self, forecast, expiry_time=inf):
        return Publication(
            *self.encoder.encode_contents(FALLBACK, forecast),
            STATUS,
            step=forecast.step,
            neighbor_steps=forecast.neighbor_steps,
            expiry_time=expiry_time,
        )

    def publish_forecast(self, expiry_time=inf, **changes):
        forecast = dataclasses.replace(FORECAST, **changes)
        self.writer.advance_publication(self.build_publication(forecast, expiry_time))
        return self.reader.get_forecast()


def decode_forecast(served):
    return served.content.decode_forecast(served.step, served.neighbor_steps)


def assert_equal_forecasts(actual, expected):
    expected = dataclasses.replace(expected, block_rows=())
    for field in dataclasses.fields(expected):
        first, second = getattr(actual, field.name), getattr(expected, field.name)
        is_array = isinstance(second, np.ndarray)
        assert np.array_equal(first, second) if is_array else first == second, field.name


def test_every_field_reaches_the_server():
    site = Site()
    assert site.reader.get_forecast() is None
    assert_equal_forecasts(decode_forecast(site.publish_forecast()), FORECAST)
    assert site.reader.decode_status() == build_status()


def test_new_step_changes_only_the_tags():
    site = Site()
    first, heap = site.publish_forecast(), bytes(site.record.heap[:8192])
    second = site.publish_forecast(step=101, neighbor_steps={"s2": 100})
    assert (second.step, second.neighbor_steps) == (101, {"s2": 100})
    assert second.content is first.content
    assert site.record.heap[:8192] == heap
    assert site.reader.get_forecast() is second
    third = site.publish_forecast(step=102, values=FORECAST.values * 2)
    assert decode_forecast(third).values[2, 2] == 6


def test_only_the_changed_block_is_read_and_sent_again():
    site, coder = Site(), ChangedPartsCoder()
    forecast = build_block_forecast(np.random.default_rng(0), 1000)
    values = forecast.values.copy()
    values[forecast.block_rows[4][0]] += 1
    contents, changes = [], []
    for each in (forecast, dataclasses.replace(forecast, step=101, values=values)):
        site.writer.advance_publication(publication := site.build_publication(each))
        contents.append(site.reader.get_forecast().content)
        changes = coder.encode_parts(encode_publication(publication))
    pairs = zip(contents[0].blocks, contents[1].blocks, strict=True)
    assert [index for index, (old, new) in enumerate(pairs) if old is not new] == [4]
    assert changes[2:] == (contents[1].blocks[4],)  # after the bitmap and the head


def test_expired_input_gives_the_local_only_forecast_of_the_same_step():
    served = Site().publish_forecast(read_monotonic(), step=105)
    assert_equal_forecasts(decode_forecast(served), dataclasses.replace(FALLBACK, step=105))


def test_successor_neither_withdraws_the_forecast_nor_lowers_its_step():
    site = Site()
    site.publish_forecast(step=105)
    site.replace_worker()
    site.writer.advance_publication(Publication(status=STATUS))
    assert PublicationReader(site.record).get_forecast().step == 105
    assert [site.publish_forecast(step=step).step for step in (104, 106)] == [105, 106]


def test_forecast_ends_with_its_read_lease():
    site = Site()
    publication = site.build_publication(FORECAST)
    site.writer.write_publication(publication, Leases(expiry := read_monotonic() + 600, 0, 0, 0))
    assert site.reader.get_forecast().expiry_time == expiry
    site.writer.write_publication(publication, Leases(read_monotonic(), 0, 0, 0))
    assert site.reader.get_forecast() is None


def test_step_of_release_0_6_is_served():
    names = ["site_id", "mode", "missing_neighbors", "origin", "latest_reading", "target"]
    names += ["interval_s", "detector_ids", "detector_flags", "typical"]
    fields = {name: getattr(FALLBACK, name) for name in names}
    content = msgpack.encode((fields, {"values": ("<f4", (3, 3), FALLBACK.values.tobytes())}))
    data = msgpack.encode([content, b"", b"", [100, 7, {}, 0, {}], 100, {}, inf, None, 0.0])
    publication, status = decode_publication(data), build_status()
    assert_equal_forecasts(publication.decode_forecast(is_expired=False), FALLBACK)
    status.step = 99
    publication.update_counters(status)
    assert status.update_count == 7


class InterruptedHeap:
    """Calls `interrupt` before each read, as if the reader's process had been paused there."""

    def __init__(self, heap, interrupt):
        self._heap, self._interrupt = heap, interrupt

    def __getitem__(self, index):
        self._interrupt()
        return self._heap[index]


@pytest.mark.parametrize("seed", range(5))
def test_no_server_goes_back_whichever_process_is_paused_or_replaced(seed):
    """Each response has the content of its step, and no lower step than any earlier one (P5)."""
    generator, site = np.random.default_rng(seed), Site()
    forecast, forecasts_by_step = build_block_forecast(generator, 200), {}

    def run_worker():
        nonlocal forecast
        if generator.random() < 0.1:  # it is killed between its parts and its record
            site.writer._parts_writer.write_parts((generator.bytes(5000),))
            site.replace_worker()
            site.writer.advance_publication(Publication(status=STATUS))
            forecast = dataclasses.replace(
                forecast, step=forecast.step - generator.integers(4).item()
            )
        forecast = change_forecast(generator, forecast)
        if forecast.step >= max(forecasts_by_step, default=0):
            forecasts_by_step[forecast.step] = forecast
        site.writer.advance_publication(site.build_publication(forecast))

    def pause_reader():
        for _ in range(30 if generator.random() < 0.02 else 0):
            run_worker()

    def start_server():
        record = SharedRecord(site.record.descriptor)
        record.heap = InterruptedHeap(record.heap, pause_reader)
        return PublicationReader(record)

    run_worker()
    servers, highest_step = [start_server() for _ in range(3)], 0
    for _ in range(300):
        index, action = generator.integers(3), generator.random()
        if action < 0.4:
            run_worker()
        elif action < 0.45:
            servers[index] = start_server()
        else:
            published_step, served = max(forecasts_by_step), servers[index].get_forecast()
            assert served.step >= max(highest_step, published_step)
            assert_equal_forecasts(decode_forecast(served), forecasts_by_step[served.step])
            highest_step = served.step


def test_input_expiry_time_ignores_the_lease_and_is_infinite_without_inputs():
    site, now = Site(), read_monotonic()
    leases = Leases(*[now + 500] * 4)
    for expiry_time, expected in ((now + 1000, now + 1000), (now, inf)):
        site.writer.write_publication(site.build_publication(FORECAST, expiry_time), leases)
        served = site.reader.get_forecast()
        assert (served.expiry_time, served.input_expiry_time) == (now + 500, expected)
