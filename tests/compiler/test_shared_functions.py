import numpy as np
import pytest

from splitcast.compiler.executor import CompiledFunction
from splitcast.compiler.shared_functions import (
    compile_function,
    count_programs,
    export_programs,
    import_programs,
)
from tests.support.programs import reset_functions


def compute_outputs(seed, values, **named):
    """Its constants are temporary arrays: a reversed view, a broadcast one, and indexes."""
    generator = np.random.default_rng(seed)
    weights = generator.integers(-9, 9, (5, 7)).astype(np.float32)
    biases = np.broadcast_to(weights[:, 3, None].copy(), (5, values.shape[1]))
    outputs = weights[::-1, ::-2] @ values + biases + named["addend"]
    return [outputs.take(generator.permutation(5), 0), outputs > 0]


def test_imported_programs_run_without_a_trace(monkeypatch):
    reset_functions(monkeypatch)
    generator = np.random.default_rng(0)
    cases = [
        (seed, *(generator.integers(-9, 9, (x, width)).astype(np.float32) for x in (4, 5)))
        for seed in (1, 2)
        for width in (3, 40)
    ]
    for seed, values, addend in cases:
        compile_function(compute_outputs, seed).run(values, addend=addend)
    content = export_programs()

    reset_functions(monkeypatch)
    monkeypatch.setattr(CompiledFunction, "_build_program", lambda *_: pytest.fail("a trace"))
    import_programs(content)
    assert count_programs() == len(cases)
    for seed, values, addend in cases:
        outputs = compile_function(compute_outputs, seed).run(values, addend=addend)
        expected_outputs = compute_outputs(seed, values, addend=addend)
        for output, expected in zip(outputs, expected_outputs, strict=True):
            assert np.array_equal(output, expected) and output.dtype is expected.dtype


def test_programs_that_a_process_never_requests_are_not_passed_on(monkeypatch):
    values, addend = np.zeros((4, 3), np.float32), np.zeros((5, 3), np.float32)
    reset_functions(monkeypatch)
    for seeds in ([1, 2, 3], [2]):
        for seed in seeds:
            compile_function(compute_outputs, seed).run(values, addend=addend)
        content = export_programs()
        reset_functions(monkeypatch)
        import_programs(content)
        assert count_programs() == len(seeds)


def scale_values(factor, values):
    return [values * np.float32(factor)]


def test_only_the_most_recently_requested_functions_keep_their_programs(monkeypatch):
    reset_functions(monkeypatch)
    monkeypatch.setattr("splitcast.compiler.shared_functions.MAX_FUNCTION_COUNT", 3, raising=False)
    values, first = np.ones(4, np.float32), compile_function(scale_values, 1)
    frequent, plain = compile_function(scale_values, 0), compile_function(compute_outputs)
    for factor in range(2, 12):
        compile_function(scale_values, factor).run(values)
        assert compile_function(scale_values, 0) is frequent
    assert count_programs() == 2
    assert compile_function(compute_outputs) is plain
    assert first.run(values)[0].tolist() == [1] * 4
