import numpy as np
import zstandard

from splitcast.storage.common.deltas import DeltaCoder, PartsCoder


def test_trained_weights_take_under_half_their_size_and_decode_exactly():
    generator = np.random.default_rng(0)
    weights, momentum = generator.normal(0, 0.1, (2, 30_000)).astype(np.float32)
    encoder, decoder = PartsCoder(), PartsCoder()
    for step in range(6):
        momentum = 0.9 * momentum + generator.standard_normal(len(weights), np.float32)
        weights -= 3e-6 * momentum
        parts = (b"%d" % step, weights.tobytes(), bytes(8192))
        encoded = encoder.encode_parts(parts)
        assert decoder.decode_parts(encoded) == parts
        assert step < 2 or sum(map(len, encoded)) < weights.nbytes / 2


def test_any_bits_and_sizes_decode_exactly():
    generator = np.random.default_rng(0)
    encoder, decoder = PartsCoder(), PartsCoder()
    for _ in range(200):
        sizes = generator.choice([0, 4096, 4096, 4096, 4099, 8192], generator.integers(4))
        parts = tuple(map(generator.bytes, sizes))
        assert decoder.decode_parts(encoder.encode_parts(parts)) == parts


def test_stored_format_is_the_biased_second_difference_by_byte():
    coder = DeltaCoder(np.array([100, 7], "<u4").tobytes())
    delta = (b"\x05\xff", *map(zstandard.compress, (b"\x80\x7f", b"\0\0", b"\0\0")))
    for expected in ([105, 6], [115, 4]):
        assert np.frombuffer(coder.decode_delta(delta), "<u4").tolist() == expected
