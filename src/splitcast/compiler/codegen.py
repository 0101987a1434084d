"""Generates the machine code of the loops with LLVM. `machine_code` runs this file as a script.

It reads the loops to generate as JSON from standard input, and prints position-independent code in
hexadecimal, between `<code>` and `</code>`. It starts with `run_instructions`. No loop depends on a
shape: `instructions` defines the table from which they read their sizes, strides and addresses.
"""

import json
import math
import re
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from itertools import product
from typing import Any, NamedTuple

from llvmlite import binding, ir

Value = Any  # of llvmlite, which has no type annotations

WORD, FLOAT, POINTER, VOID = ir.IntType(64), ir.FloatType(), ir.PointerType(), ir.VoidType()
# An instruction has a loop index, a parameter and three sizes. Each operand follows with an
# argument index, an offset and three strides. The first operand is the output.
FIELD_COUNT, OPERAND_COUNT = 5, 4
TILE_ROW_COUNT = 6  # of a product. With 2 or 4 vectors per row, the sums fit 16 or 32 registers.
PREFETCH_ROW_COUNT = 12  # by which a gather requests its rows ahead
SQRT_HALF_BITS = 0x3F3504F3  # of the float32
COMPARISONS = {"less": "<", "less_equal": "<=", "greater": ">", "greater_equal": ">="}
FLOAT_INSTRUCTIONS = {"add": "fadd", "subtract": "fsub", "multiply": "fmul", "divide": "fdiv"}
INTEGER_INSTRUCTIONS = {
    "add": "add",
    "multiply": "mul",
    "left_shift": "shl",
    "right_shift": "lshr",
    "bitwise_and": "and_",
    "bitwise_or": "or_",
}
INTRINSICS = {"absolute": "fabs", "copysign": "copysign", "rint": "rint", "sqrt": "sqrt"}


class Operand(NamedTuple):
    pointer: Value
    row_stride: Value
    column_stride: Value


class LoopBuilder(ir.IRBuilder):  # type: ignore[misc]
    """Emits one function. Every value of an array is a vector, if only of one lane."""

    def __init__(
        self, module: Value, name: str, parameter_types: Sequence[Value], result_type: Value = VOID
    ) -> None:
        function = ir.Function(module, ir.FunctionType(result_type, parameter_types), name)
        function.attributes.add("nounwind")
        super().__init__(function.append_basic_block())

    @contextmanager
    def repeat(self, start: Value, stop: Value, step: int = 1) -> Iterator[Value]:
        """Emit a loop over a range, which must not be empty."""
        entry, body, end = self.block, self.append_basic_block(), self.append_basic_block()
        self.branch(body)
        self.position_at_end(body)
        index = self.phi(WORD)
        yield index
        following = self.add(index, WORD(step))
        index.add_incoming(start, entry)
        index.add_incoming(following, self.block)
        self.cbranch(self.icmp_signed("<", following, stop), body, end)
        self.position_at_end(end)

    def advance(self, pointer: Value, index: Value, stride: Value) -> Value:
        return self.gep(pointer, [self.mul(index, stride)], source_etype=ir.IntType(8))

    def load_words(self, pointer: Value, start: int, count: int) -> list[Value]:
        indexes = map(WORD, range(start, start + count))
        return [self.load(self.advance(pointer, x, WORD(8)), typ=WORD) for x in indexes]

    def load_vector(self, pointer: Value, dtype: str, lane_count: int) -> Value:
        return self.load(pointer, align=1, typ=get_vector_type(dtype, lane_count))

    def broadcast(self, vector: Value, lane_count: int) -> Value:
        return self.shuffle_vector(vector, vector, get_vector_type("i4", lane_count)(None))

    def call_intrinsic(self, name: str, *values: Value) -> Value:
        kind = values[0].type
        name = f"llvm.{name}.{'i64' if kind == WORD else f'v{kind.count}f32'}"
        function_type = ir.FunctionType(kind, [kind] * len(values))
        return self.call(self.module.declare_intrinsic(name, fnty=function_type), values)

    def compute(self, operation: str, dtypes: Sequence[str], values: Sequence[Value]) -> Value:
        """Emit NumPy's `operation`. `dtypes` are those of the output, and then of `values`."""
        first, last, is_float = values[0], values[-1], dtypes[-1] == "f4"
        output_type = get_vector_type(dtypes[0], first.type.count)
        compare: Callable[..., Value] = self.fcmp_ordered if is_float else self.icmp_signed
        match operation:
            case "copy":
                return self._convert(first, dtypes[1], dtypes[0])
            case "where":
                return self.select(self.icmp_signed("!=", first, first.type(None)), *values[1:])
            case "add_to_run":
                is_start = self.icmp_signed("!=", first, first.type(None))
                total = self.select(is_start, last.type(None), last)
                return self.add(total, self._convert(values[1], dtypes[2], dtypes[0]))
            case "negative":
                return self.fneg(first)
            case "equal":
                return self.zext(compare("==", first, last), output_type)
            case "not_equal":
                return self.zext(self.not_(compare("==", first, last)), output_type)
            case _ if operation in COMPARISONS:
                return self.zext(compare(COMPARISONS[operation], first, last), output_type)
            case "invert":
                return self.xor(first, fill_vector(first, 1))
            case "maximum" | "minimum" | "fmax" | "fmin":
                is_first = compare("<" if "min" in operation else ">", first, last)
                if is_float:  # `fmax` and `fmin` ignore a NaN, and the others propagate it
                    tested = last if operation.startswith("f") else first
                    is_first = self.or_(is_first, self.fcmp_unordered("!=", tested, tested))
                return self.select(is_first, first, last)
            case "exp":
                fraction, *powers = self._split_exponential(self._clip(first, -104, 89))
                result = self.fadd(fraction, fill_vector(first, 1))
                return self.fmul(self.fmul(result, powers[0]), powers[1])
            case "tanh":  # expm1(2x) / (expm1(2x) + 2), which is accurate near 0
                doubled = self._clip(self.fadd(first, first), -20, 20)
                fraction, *powers = self._split_exponential(doubled)
                power = self.fmul(*powers)
                excess = self.fsub(power, fill_vector(first, 1))
                expm1 = self.call_intrinsic("fmuladd", fraction, power, excess)
                return self.fdiv(expm1, self.fadd(expm1, fill_vector(first, 2)))
            case "log":
                return self._compute_logarithm(first)
            case _ if operation in INTRINSICS:
                return self.call_intrinsic(INTRINSICS[operation], *values)
        names = FLOAT_INSTRUCTIONS if is_float else INTEGER_INSTRUCTIONS
        return getattr(self, names[operation])(*values)

    def convert_halves(self, bits: Value) -> Value:
        """Return the float16 values of 32-bit `bits`. Not every processor has that instruction."""
        fill, kind = partial(fill_vector, bits), get_vector_type("f4", bits.type.count)
        magnitude = self.shl(self.and_(bits, fill(0x7FFF)), fill(13))
        value = self.bitcast(magnitude, kind)
        finite = self.bitcast(self.fmul(value, fill_vector(value, 2.0**112)), bits.type)
        is_finite = self.icmp_signed("<", magnitude, fill(0x7C00 << 13))
        result = self.select(is_finite, finite, self.or_(magnitude, fill(0x7F800000)))
        return self.bitcast(self.or_(result, self.shl(self.lshr(bits, fill(15)), fill(31))), kind)

    def prefetch(self, pointer: Value) -> None:
        options = [ir.IntType(32)(item) for item in (0, 3, 1)]  # a read of data, into all caches
        function_type = ir.FunctionType(ir.VoidType(), [POINTER, *(x.type for x in options)])
        function = self.module.declare_intrinsic("llvm.prefetch.p0", fnty=function_type)
        self.call(function, [pointer, *options])

    def _convert(self, value: Value, source: str, target: str) -> Value:
        kind = get_vector_type(target, value.type.count)
        if source == target:
            return value
        if target == "f4":
            return self.sitofp(value, kind)
        if target == "f2":
            return self.trunc(self._round_to_halves(value), kind)
        if source == "f4":
            value = self.fptosi(value, get_vector_type("i4", kind.count))
        return self.trunc(value, kind) if target[1] < source[1] else self.zext(value, kind)

    def _round_to_halves(self, value: Value) -> Value:
        """Return the bits of the nearest float16, or of the even one in a tie, as 32 bits."""
        bits = self.bitcast(value, get_vector_type("i4", value.type.count))
        fill = partial(fill_vector, bits)
        magnitude = self.and_(bits, fill(0x7FFFFFFF))
        high_bits = self.lshr(magnitude, fill(13))
        rounded = self.add(self.add(magnitude, fill(0xFFF)), self.and_(high_bits, fill(1)))
        normal = self.sub(self.lshr(rounded, fill(13)), fill(112 << 10))
        # The last bit of a sum with 0.5 has the weight of that of a subnormal float16.
        total = self.fadd(self.bitcast(magnitude, value.type), fill_vector(value, 0.5))
        result = self.sub(self.bitcast(total, bits.type), fill(126 << 23))
        payload = self.compute("maximum", ["i4"], [self.and_(high_bits, fill(0x3FF)), fill(1)])
        cases = normal, fill(0x7C00), self.or_(payload, fill(0x7C00))  # then infinity, and NaN
        for lowest, case in zip((113 << 23, 143 << 23, 0x7F800001), cases, strict=True):
            result = self.select(self.icmp_signed(">=", magnitude, fill(lowest)), case, result)
        return self.or_(result, self.shl(self.lshr(bits, fill(31)), fill(15)))

    def _clip(self, value: Value, lowest: float, highest: float) -> Value:
        for operator, limit in ("<", lowest), (">", highest):
            limits = fill_vector(value, limit)
            value = self.select(self.fcmp_ordered(operator, value, limits), limits, value)
        return value

    def _split_exponential(self, value: Value) -> list[Value]:
        """Return f, p and q with exp(value) = (1 + f) * p * q. The last two are powers of 2."""

        def multiply_add(first: Value, factor: float, term: Value) -> Value:
            return self.call_intrinsic("fmuladd", first, fill_vector(value, factor), term)

        # Adding 1.5 * 2**23 rounds to an integer, which the low bits of the sum then hold.
        offset, integer_type = fill_vector(value, 3 << 22), get_vector_type("i4", value.type.count)
        shifted = multiply_add(value, 1 / math.log(2), offset)
        exponent = self.fsub(shifted, offset)
        short_log = 355 / 512  # near log(2), and its product with `exponent` is exact
        rest = multiply_add(exponent, -short_log, value)
        rest = multiply_add(exponent, short_log - math.log(2), rest)
        series = self._sum_series(rest, [1 / math.factorial(order) for order in range(1, 8)])
        bits = self.sub(*(self.bitcast(item, integer_type) for item in (shifted, offset)))
        half = self.ashr(bits, fill_vector(bits, 1))
        biased = (self.add(item, fill_vector(bits, 127)) for item in (half, self.sub(bits, half)))
        powers = (self.bitcast(self.shl(x, fill_vector(bits, 23)), value.type) for x in biased)
        return [self.fmul(series, rest), *powers]

    def _compute_logarithm(self, value: Value) -> Value:
        """Split `value` into 2**e * m with m near 1, whose logarithm is 2 atanh((m-1) / (m+1))."""
        fill = partial(fill_vector, value)
        is_subnormal = self.fcmp_ordered("<", value, fill(2.0**-126))
        scaled = self.select(is_subnormal, self.fmul(value, fill(2.0**23)), value)
        bits = self.bitcast(scaled, get_vector_type("i4", value.type.count))
        shift = fill_vector(bits, 23)
        power = self.ashr(self.sub(bits, fill_vector(bits, SQRT_HALF_BITS)), shift)
        mantissa = self.bitcast(self.sub(bits, self.shl(power, shift)), value.type)
        ratio = self.fdiv(self.fsub(mantissa, fill(1)), self.fadd(mantissa, fill(1)))
        series = self._sum_series(self.fmul(ratio, ratio), [2 / order for order in (1, 3, 5, 7, 9)])
        exponent = self.sitofp(power, value.type)
        exponent = self.fsub(exponent, self.select(is_subnormal, fill(23), fill(0)))
        result = self.fadd(self.fmul(exponent, fill(math.log(2))), self.fmul(series, ratio))
        result = self.select(self.fcmp_ordered("<", value, fill(math.inf)), result, value)
        result = self.select(self.fcmp_ordered("==", value, fill(0)), fill(-math.inf), result)
        return self.select(self.fcmp_ordered("<", value, fill(0)), fill(math.nan), result)

    def _sum_series(self, value: Value, coefficients: list[float]) -> Value:
        """Return the polynomial whose `coefficients` start with the constant one."""
        total, *terms = (fill_vector(value, item) for item in reversed(coefficients))
        for term in terms:
            total = self.call_intrinsic("fmuladd", total, value, term)
        return total


def get_vector_type(dtype: str, lane_count: int) -> Value:
    return ir.VectorType(FLOAT if dtype == "f4" else ir.IntType(8 * int(dtype[1])), lane_count)


def fill_vector(example: Value, number: float) -> Value:
    return example.type([example.type.element(number)] * example.type.count)


def load_operands(builder: LoopBuilder, count: int) -> list[Operand]:
    instruction, *pointers = builder.function.args
    return [
        Operand(pointers[index], *builder.load_words(instruction, FIELD_COUNT * (index + 1) + 3, 2))
        for index in range(count)
    ]


def emit_elementwise(builder: LoopBuilder, operation: str, dtypes: list[str], lanes: int) -> None:
    """The parameter counts the first columns, which form vectors. Their strides are 0 or 1 item."""
    vector_stop, _, row_count, column_count = builder.load_words(builder.function.args[0], 1, 4)
    operands = load_operands(builder, len(dtypes))
    buffers = [builder.alloca(get_vector_type(dtype, lanes)) for dtype in dtypes]
    for buffer in buffers:
        buffer.type = POINTER  # llvmlite gives it a typed pointer
    strides = [stride for _, _, stride in operands]

    def emit_columns(rows: list[Value], start: Value, stop: Value, lane_count: int) -> None:
        with builder.repeat(start, stop, lane_count) as column:
            items = [builder.advance(x, column, y) for x, y in zip(rows, strides, strict=True)]
            inputs = zip(items[1:], dtypes[1:], strict=True)
            values = [builder.load_vector(item, dtype, lane_count) for item, dtype in inputs]
            if operation == "take":  # the second input is an offset in bytes into the first
                offset = builder.extract_element(values[1], WORD(0))
                result = builder.load_vector(
                    builder.advance(items[1], offset, WORD(1)), dtypes[0], 1
                )
            else:
                result = builder.compute(operation, dtypes, values)
            builder.store(result, items[0], align=1)

    with builder.repeat(WORD(0), row_count) as row:
        rows = [builder.advance(pointer, row, stride) for pointer, stride, _ in operands]
        with builder.if_then(builder.icmp_signed(">", vector_stop, WORD(0))):
            sources = rows.copy()
            for index in range(1, len(rows)):  # a broadcast input is read from a buffer
                item = builder.load_vector(rows[index], dtypes[index], 1)
                builder.store(builder.broadcast(item, lanes), buffers[index])
                is_broadcast = builder.icmp_signed("==", strides[index], WORD(0))
                sources[index] = builder.select(is_broadcast, buffers[index], rows[index])
            emit_columns(sources, WORD(0), vector_stop, lanes)
        with builder.if_then(builder.icmp_signed("<", vector_stop, column_count)):
            emit_columns(rows, vector_stop, column_count, 1)


def emit_product(builder: LoopBuilder, vector_count: int, lanes: int) -> None:
    """Compute `left @ right + addend`. The parameter is the length of the sums.

    A tile that would exceed the output repeats its last row, and shifts its last vector back.
    """
    depth, _, row_count, column_count = builder.load_words(builder.function.args[0], 1, 4)
    output, left, right, addend = load_operands(builder, 4)
    last_row, last_column = builder.sub(row_count, WORD(1)), builder.sub(column_count, WORD(lanes))

    def locate_item(operand: Operand, row: Value, column: Value) -> Value:
        pointer = builder.advance(operand.pointer, row, operand.row_stride)
        return builder.advance(pointer, column, operand.column_stride)

    with (
        builder.repeat(WORD(0), column_count, vector_count * lanes) as first_column,
        builder.repeat(WORD(0), row_count, TILE_ROW_COUNT) as first_row,
    ):
        rows = [
            builder.call_intrinsic("smin", builder.add(first_row, WORD(index)), last_row)
            for index in range(TILE_ROW_COUNT)
        ]
        columns = [builder.add(first_column, WORD(index * lanes)) for index in range(vector_count)]
        columns[-1] = builder.call_intrinsic("smin", columns[-1], last_column)
        output, right = (item._replace(column_stride=WORD(4)) for item in (output, right))
        cells = list(product(rows, columns))
        initial = [builder.load_vector(locate_item(addend, *x), "f4", lanes) for x in cells]
        entry = builder.block
        with builder.repeat(WORD(0), depth) as index:
            sums = [builder.phi(item.type) for item in initial]
            vectors = [
                builder.load_vector(locate_item(right, index, x), "f4", lanes) for x in columns
            ]
            results: list[Value] = []
            for row in rows:
                item = builder.load_vector(locate_item(left, row, index), "f4", 1)
                factor = builder.broadcast(item, lanes)
                for vector in vectors:
                    total = sums[len(results)]
                    results.append(builder.call_intrinsic("fmuladd", factor, vector, total))
            for total, first, result in zip(sums, initial, results, strict=True):
                total.add_incoming(first, entry)
                total.add_incoming(result, builder.block)
        for result, cell in zip(results, cells, strict=True):
            builder.store(result, locate_item(output, *cell), align=1)


def emit_transposition(builder: LoopBuilder, lanes: int) -> None:
    """Copy an input with contiguous columns in square tiles. The last ones are shifted back."""
    counts = builder.load_words(builder.function.args[0], 3, 2)
    (output, output_stride, _), (source, _, source_stride) = load_operands(builder, 2)
    with (
        builder.repeat(WORD(0), counts[0], lanes) as first_row,
        builder.repeat(WORD(0), counts[1], lanes) as first_column,
    ):
        row, column = (
            builder.call_intrinsic("smin", index, builder.sub(count, WORD(lanes)))
            for index, count in zip((first_row, first_column), counts, strict=True)
        )
        source = builder.advance(builder.advance(source, row, WORD(4)), column, source_stride)
        output = builder.advance(builder.advance(output, column, WORD(4)), row, output_stride)
        vectors = [
            builder.load_vector(builder.advance(source, WORD(index), source_stride), "f4", lanes)
            for index in range(lanes)
        ]
        half = lanes // 2
        masks = [
            get_vector_type("i4", lanes)([start + x // 2 + x % 2 * lanes for x in range(lanes)])
            for start in (0, half)
        ]
        for _ in range(half.bit_length()):  # interleaving log2(lanes) times transposes the tile
            pairs = zip(vectors[:half], vectors[half:], strict=True)
            vectors = [builder.shuffle_vector(*pair, mask) for pair in pairs for mask in masks]
        for index, vector in enumerate(vectors):
            builder.store(vector, builder.advance(output, WORD(index), output_stride), align=1)


def emit_gather(builder: LoopBuilder, dtype: str, lanes: int) -> None:
    """Convert the rows of the first input that the second names. The last vector is shifted back.

    The parameter is the divisor of unsigned integers, whose highest value becomes NaN. The gap
    between the output's rows is filled with ones.
    """
    divisor, _, row_count, column_count = builder.load_words(builder.function.args[0], 1, 4)
    output, source, indexes = load_operands(builder, 3)
    last_row, last_column = builder.sub(row_count, WORD(1)), builder.sub(column_count, WORD(lanes))
    kind, item_size = get_vector_type("f4", lanes), WORD(int(dtype[1]))
    divisors = builder.insert_element(kind(None), builder.sitofp(divisor, FLOAT), WORD(0))
    divisors = builder.broadcast(divisors, lanes)

    def locate_row(row: Value) -> Value:
        position = builder.call_intrinsic("smin", row, last_row)
        index = builder.load(builder.advance(indexes.pointer, position, WORD(8)), typ=WORD)
        return builder.advance(source.pointer, index, source.row_stride)

    with builder.repeat(WORD(0), row_count) as row:
        current, later = locate_row(row), locate_row(builder.add(row, WORD(PREFETCH_ROW_COUNT)))
        results = builder.advance(output.pointer, row, output.row_stride)
        row_size = builder.mul(column_count, WORD(4))
        with (
            builder.if_then(builder.icmp_signed("<", row_size, output.row_stride)),
            builder.repeat(row_size, output.row_stride, 4 * lanes) as offset,
        ):
            last_offset = builder.sub(output.row_stride, WORD(4 * lanes))
            gap = builder.advance(
                results, builder.call_intrinsic("smin", offset, last_offset), WORD(1)
            )
            builder.store(fill_vector(divisors, 1), gap, align=1)
        builder.prefetch(builder.advance(later, builder.sub(column_count, WORD(1)), item_size))
        with builder.repeat(WORD(0), column_count, lanes) as first_column:
            column = builder.call_intrinsic("smin", first_column, last_column)
            builder.prefetch(builder.advance(later, column, item_size))
            values = builder.load_vector(builder.advance(current, column, item_size), dtype, lanes)
            if dtype == "f2":
                values = builder.convert_halves(builder.zext(values, get_vector_type("i4", lanes)))
            elif dtype == "u2":
                bits = builder.zext(values, get_vector_type("i4", lanes))
                is_missing = builder.icmp_signed("==", bits, fill_vector(bits, 0xFFFF))
                values = builder.fdiv(builder.sitofp(bits, kind), divisors)
                values = builder.select(is_missing, fill_vector(values, math.nan), values)
            builder.store(values, builder.advance(results, column, WORD(4)), align=1)


def emit_prefetch(builder: LoopBuilder) -> None:
    """The columns of the first operand are addresses, which need not be valid."""
    (count,) = builder.load_words(builder.function.args[0], 4, 1)
    (addresses,) = load_operands(builder, 1)
    with builder.repeat(WORD(0), count) as index:
        address = builder.advance(addresses.pointer, index, WORD(8))
        builder.prefetch(builder.load(address, typ=POINTER))


def emit_check(main: LoopBuilder, instruction: Value, arrays: Value, data_offset: int) -> None:
    """Return 1 from `main` unless the first `arrays` have their signatures.

    The parameter is the offset of those from the instruction, and the rows count them. The columns
    count the bytes of one. Its words are the addresses of the class and of the dtype, the
    required flags, the number of axes, and the shape.
    """
    offset, _, count, length = main.load_words(instruction, 1, 4)

    def require_equal(first: Value, second: Value) -> None:
        with main.if_then(main.icmp_signed("!=", first, second), likely=False):
            main.ret(WORD(1))

    def load_field(array: Value, index: int, kind: Value = WORD) -> Value:
        """`index` counts the words of NumPy's struct from its data pointer."""
        return main.load(main.advance(array, WORD(data_offset + 8 * index), WORD(1)), typ=kind)

    with main.repeat(WORD(0), count) as index:
        signature = main.advance(main.advance(instruction, offset, WORD(1)), index, length)
        array = main.load(main.advance(arrays, index, WORD(8)), typ=POINTER)
        kind, dtype, flags, axis_count = main.load_words(signature, 0, 4)
        require_equal(load_field(array, -1), kind)
        require_equal(load_field(array, 5), dtype)
        require_equal(
            main.and_(main.zext(load_field(array, 6, ir.IntType(32)), WORD), flags), flags
        )
        require_equal(main.zext(load_field(array, 1, ir.IntType(32)), WORD), axis_count)
        with (
            main.if_then(main.icmp_signed(">", axis_count, WORD(0))),
            main.repeat(WORD(0), axis_count) as axis,
        ):
            shapes = load_field(array, 2, POINTER), main.advance(signature, WORD(4), WORD(8))
            require_equal(*(main.load(main.advance(x, axis, WORD(8)), typ=WORD) for x in shapes))


def build_module(loops: list[Any], data_offset: int) -> Value:
    """Return `run_instructions(table, table size, NumPy arrays)`, followed by the `loops`.

    Its result is 0, or 1 if a "check" has ended the run.
    """
    module = ir.Module()
    main = LoopBuilder(module, "run_instructions", [POINTER, WORD, POINTER], WORD)
    table, table_size, arrays = main.function.args
    with (
        main.if_then(main.icmp_signed(">", table_size, WORD(0))),
        main.repeat(WORD(0), table_size, 8 * FIELD_COUNT * (1 + OPERAND_COUNT)) as position,
    ):
        instruction = main.advance(table, position, WORD(1))
        loop_index, _, matrix_count = main.load_words(instruction, 0, 3)
        with main.repeat(WORD(0), matrix_count) as matrix:
            pointers = []
            for operand in range(1, 1 + OPERAND_COUNT):
                index, offset, stride = main.load_words(instruction, FIELD_COUNT * operand, 3)
                array = main.load(main.advance(arrays, index, WORD(8)), typ=POINTER)
                data = main.load(main.advance(array, WORD(data_offset), WORD(1)), typ=POINTER)
                pointers.append(main.advance(main.advance(data, offset, WORD(1)), matrix, stride))
            end = main.append_basic_block()
            switch = main.switch(loop_index, end)
            for index, (operation, variant, lanes) in enumerate(loops):
                switch.add_case(index, block := main.append_basic_block())
                main.position_at_end(block)
                if operation == "check":
                    emit_check(main, instruction, arrays, data_offset)
                    main.branch(end)
                    continue
                builder = LoopBuilder(module, f"loop{index}", [POINTER] * (1 + OPERAND_COUNT))
                builder.function.linkage = "internal"
                if operation == "matmul":
                    emit_product(builder, variant, lanes)
                elif operation == "transpose":
                    emit_transposition(builder, lanes)
                elif operation == "prefetch":
                    emit_prefetch(builder)
                elif operation == "gather":
                    emit_gather(builder, variant[0], lanes)
                else:
                    emit_elementwise(builder, operation, variant, lanes)
                builder.ret_void()
                main.call(builder.function, [instruction, *pointers])
                main.branch(end)
            main.position_at_end(end)
    main.ret(WORD(0))
    return module


def generate_code(module: Value, triple: str, features: str) -> bytes:
    """Assemble the constants into the code's section, so that it needs no linker."""
    binding.initialize_all_targets()
    binding.initialize_all_asmprinters()
    binding.initialize_native_asmparser()
    machine = binding.Target.from_triple(triple).create_target_machine(
        features=features, opt=2, reloc="pic", codemodel="small"
    )
    module.triple = triple
    parsed = binding.parse_assembly(str(module))
    parsed.verify()
    assembly = "b run_instructions" if triple.startswith("aarch64") else "jmp run_instructions"
    assembly = f".text\n{assembly}\n{machine.emit_assembly(parsed)}"
    assembly = re.sub(r"\.section\s+\.rodata.*", ".text", assembly)
    assembly = re.sub(r"\.globl.*", "", assembly)
    # On arm64, an address relative to the instruction replaces a page and an offset in it.
    assembly = re.sub(r":lo12:[.\w]+", "0", re.sub(r"\badrp\b", "adr", assembly))
    escaped = assembly.replace('"', r"\22")
    wrapper = binding.parse_assembly(f'target triple = "{triple}"\nmodule asm "{escaped}"')
    object_file = binding.ObjectFileRef.from_data(machine.emit_object(wrapper))
    sections = {section.name(): section.data() for section in object_file.sections()}
    assert b".rela.text" not in sections, "the code refers to a library"
    return bytes(sections[b".text"])


if __name__ == "__main__":
    loops, data_offset, triple, features = json.load(sys.stdin)
    code = generate_code(build_module(loops, data_offset), triple, features)
    sys.stdout.write(f"<code>{code.hex()}</code>")
