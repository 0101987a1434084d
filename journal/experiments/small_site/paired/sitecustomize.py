"""Each worker draws at every step whether it prefetches, and whether it checks inputs in Python.

With this directory on PYTHONPATH, workers append lines to the directory PROFILE_DIRECTORY: the
variant, and the step's CPU time in microseconds. Variant 0 has neither change.
"""

import os
import sys
import time
from itertools import starmap


def install_variants():
    import numpy as np

    from splitcast.compiler import executor, working_set

    def run_with_python_check(self, *inputs, **named_inputs):
        inputs += (*named_inputs.values(),)
        loaded = self._programs.get((*map(executor._get_signature, inputs), *named_inputs))
        loaded = loaded or self._select_program(inputs, list(named_inputs))
        _, _, size, written_indexes, output_signatures = loaded.program
        assert all(inputs[index].flags.carray for index in written_indexes)
        if len(memory := executor._workspace.memory) < size:
            memory = executor._workspace.memory = executor.allocate_aligned(size, np.uint8)
        outputs = [*starmap(np.empty, output_signatures)]
        arguments = (loaded.constants, memory, *map(np.ascontiguousarray, inputs), *outputs)
        loaded.run_table(id(arguments) + executor.ITEMS_OFFSET)
        return outputs

    run, recorded, lines, is_python = executor.CompiledFunction.run, {}, [], [False]

    def run_variant(self, *inputs, **named_inputs):
        return (run_with_python_check if is_python[0] else run)(self, *inputs, **named_inputs)

    def run_timed_pass(loop):
        if not recorded:
            run_pass(loop)
            recorded.update(working_set._prefetchers)
            return
        variant = os.urandom(1)[0] % 3
        working_set._prefetchers, is_python[0] = recorded if variant else {}, variant < 2
        count, start = loop._runtime.engine.checkpoint.update_count, time.thread_time_ns()
        run_pass(loop)
        if loop._runtime.engine.checkpoint.update_count == count + 1:
            lines.append(f"{variant} {(time.thread_time_ns() - start) // 1000} 0\n")
        if len(lines) == 10:
            with open(f"{os.environ['PROFILE_DIRECTORY']}/{os.getpid()}", "a") as file:
                file.writelines(lines)
            lines.clear()

    executor.CompiledFunction.run = run_variant  # before the modules that bind it are imported
    from splitcast.worker.step_loop import StepLoop

    run_pass, StepLoop.run_pass = StepLoop.run_pass, run_timed_pass


if "splitcast.cli.launcher" in sys.orig_argv:
    install_variants()
