import numpy as np
import zstandard
from msgspec import msgpack

from splitcast.schema.array_updates import add_change, freeze_array
from splitcast.storage.common.deltas import Change, PartsCoder


def test_updates_and_patches_stay_small_along_two_links_and_decode_exactly():
    generator = np.random.default_rng(0)
    weights = freeze_array(generator.standard_normal(32_000, np.float32))
    links, record = [(PartsCoder(), PartsCoder()) for _ in range(2)], generator.bytes(20_000)
    for step in range(6):
        for _ in range(2 if step == 3 else 1):  # the coder does not see the first result
            weights = add_change(weights, generator.normal(0, 1e-4, 2000), step, 16)
        parts = expected = (b"%d" % 10**step + record, weights.base, bytes(8192))
        for encoder, decoder in links:
            encoded = msgpack.decode(msgpack.encode(encoder.encode_parts(parts)))
            parts = decoder.decode_parts(encoded)
            assert parts == expected
            assert step in (0, 3) or sum(map(len, encoded)) < 2200


def test_any_bits_and_sizes_decode_exactly():
    generator = np.random.default_rng(0)
    encoder, decoder = PartsCoder(), PartsCoder()
    for _ in range(200):
        sizes = generator.choice([0, 4096, 4096, 4096, 4099, 8192], generator.integers(4))
        parts = tuple(map(generator.bytes, sizes))
        assert decoder.decode_parts(encoder.encode_parts(parts)) == parts


def test_format_of_release_0_6_0_is_the_biased_second_difference_by_byte():
    coder = PartsCoder()
    coder.decode_parts((bytes([Change.WHOLE]), np.array([100, 7], "<u4").tobytes()))
    delta = (b"\x05\xff", *map(zstandard.compress, (b"\x80\x7f", b"\0\0", b"\0\0")))
    for expected in ([105, 6], [115, 4]):
        (data,) = coder.decode_parts((b"\2", *delta))
        assert np.frombuffer(data, "<u4").tolist() == expected
