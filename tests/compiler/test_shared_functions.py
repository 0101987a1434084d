import numpy as np
import pytest

from splitcast.compiler import shared_functions
from splitcast.compiler.executor import CompiledFunction
from splitcast.compiler.shared_functions import (
    compile_function,
    count_programs,
    export_programs,
    import_programs,
)


def compute_outputs(seed, values, **named):
    """Its constants are temporary arrays: a reversed view, a broadcast one, and indexes."""
    generator = np.random.default_rng(seed)
    weights = generator.integers(-9, 9, (5, 7)).astype(np.float32)
    biases = np.broadcast_to(weights[:, 3, None].copy(), (5, values.shape[1]))
    outputs = weights[::-1, ::-2] @ values + biases + named["addend"]
    return [outputs.take(generator.permutation(5), 0), outputs > 0]


def test_imported_programs_run_without_a_trace(monkeypatch):
    monkeypatch.setattr(shared_functions, "_functions", {})
    generator = np.random.default_rng(0)
    cases = [
        (seed, *(generator.integers(-9, 9, (x, width)).astype(np.float32) for x in (4, 5)))
        for seed in (1, 2)
        for width in (3, 40)
    ]
    for seed, values, addend in cases:
        compile_function(compute_outputs, seed).run(values, addend=addend)
    content = export_programs()

    monkeypatch.setattr(shared_functions, "_functions", {})
    monkeypatch.setattr(CompiledFunction, "_build_program", lambda *_: pytest.fail("a trace"))
    import_programs(content)
    assert count_programs() == len(cases)
    for seed, values, addend in cases:
        outputs = compile_function(compute_outputs, seed).run(values, addend=addend)
        expected_outputs = compute_outputs(seed, values, addend=addend)
        for output, expected in zip(outputs, expected_outputs, strict=True):
            assert np.array_equal(output, expected) and output.dtype is expected.dtype
