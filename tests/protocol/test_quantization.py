import numpy as np
import pytest

from splitcast.protocol.messages import EMBEDDING_SIZE, ROW_SIZE
from splitcast.protocol.quantization import (
    dequantize_payloads,
    dequantize_rows,
    has_valid_scales,
    quantize_payloads,
    quantize_rows,
)


def test_error_is_at_most_half_a_level_of_each_row():
    generator = np.random.default_rng(0)
    magnitudes = 10 ** generator.uniform(-15, 7, (6, 200, 1))
    values = (generator.normal(size=(6, 200, EMBEDDING_SIZE)) * magnitudes).astype(np.float32)
    rows = quantize_rows(values)
    errors = np.abs(dequantize_rows(rows) - values).max(axis=-1)
    assert (errors <= np.abs(values).max(axis=-1) / 250).all()
    assert has_valid_scales(rows.tobytes())


def test_zero_and_absent_payloads_decode_to_zeros():
    payload = quantize_rows(np.zeros((2, EMBEDDING_SIZE), np.float32)).tobytes()
    assert np.array_equal(dequantize_payloads([payload, None], 2), np.zeros((2, 2, EMBEDDING_SIZE)))


def test_site_without_neighbors_has_no_rows():
    assert quantize_rows(np.zeros((0, 4, EMBEDDING_SIZE), np.float32)).shape == (0, 4, ROW_SIZE)
    assert dequantize_payloads([], 4).shape == (0, 4, EMBEDDING_SIZE)


def test_every_accepted_scale_gives_bounded_values():
    rows = [b"\x80" * EMBEDDING_SIZE + scale.to_bytes(2, "little") for scale in range(1 << 16)]
    values = dequantize_payloads(list(filter(has_valid_scales, rows)), 1)
    assert values.max() == 0
    assert values.min() == pytest.approx(-(2**26), rel=0.01)


@pytest.mark.parametrize("shape", [(0,), (1,), (3,), (0, 8), (1, 8), (3, 8)])
def test_each_payload_has_the_rows_of_one_item(shape):
    values = np.random.default_rng(0).standard_normal((*shape, EMBEDDING_SIZE), np.float32)
    assert quantize_payloads(values) == [quantize_rows(item).tobytes() for item in values]
