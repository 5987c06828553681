# mypy: allow-subclassing-any, allow-untyped-decorators
"""numba types that compile numpy code over a store's offers to SIMD instructions, without temporary arrays.

A `Row` stands for a 1-D array and a `Table` for a 2-D one. Their width is a compile-time constant, and only the first
`len(row)` lanes count in a reduction. Booleans are lanes of 0.0 and 1.0. A `Row` is a value and never a view: code
that is to run on both these types and arrays must change a table only by assigning to `table[index]`.
"""

import functools
import itertools
import math
import operator
import sys
from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import (
    intrinsic,
    lower_builtin,
    make_attribute_wrapper,
    models,
    overload,
    overload_method,
    register_model,
    type_callable,
)

from fedbandit.learning.arrays import FloatArray
from fedbandit.simulation.compilation import CALLEE_OPTIONS

WIDTH_STEP = 64
MAX_WIDTH = 256
"""Wider rows take too long to compile, and stay arrays."""
CACHE_LINE_BYTES = 64

_DOUBLE, _INT32, _INT64 = ir.DoubleType(), ir.IntType(32), ir.IntType(64)
_FAST = ("fast",)
_OVERLOAD_OPTIONS = {"jit_options": CALLEE_OPTIONS, "strict": False}  # Strict mode compares annotations.
_LOG_2 = math.log(2.0)
_MANTISSA_BITS, _EXPONENT_BIAS = 52, 1023
# Both series are exact to about 1e-15 on the reduced ranges. The highest order comes first.
_EXP_SERIES = tuple(1.0 / math.factorial(order) for order in reversed(range(13)))
_ATANH_SERIES = tuple(1.0 / (2 * order + 1) for order in reversed(range(9)))


def choose_width(column_count: int) -> int:
    """Return the padded width for `column_count` columns. Each distinct width up to `MAX_WIDTH` is compiled once."""
    return WIDTH_STEP * max(1, math.ceil(column_count / WIDTH_STEP))


def allocate_aligned(*shape: int) -> FloatArray:
    """Return zeros that start on a cache line, so that no vector load spans two."""
    buffer = np.zeros(math.prod(shape) + CACHE_LINE_BYTES // 8)
    return buffer[-buffer.ctypes.data % CACHE_LINE_BYTES // 8 :][: math.prod(shape)].reshape(shape)


class Row(types.Type):
    def __init__(self, width: int) -> None:
        self.width = width
        super().__init__(f"Row{width}")


class Table(types.Type):
    def __init__(self, width: int) -> None:
        self.width = width
        super().__init__(f"Table{width}")


@register_model(Row)
class _RowModel(models.PrimitiveModel):
    def __init__(self, manager: Any, row: Row) -> None:
        super().__init__(manager, row, ir.LiteralStructType([ir.VectorType(_DOUBLE, row.width), _INT64]))


@register_model(Table)
class _TableModel(models.StructModel):
    def __init__(self, manager: Any, table: Table) -> None:
        super().__init__(manager, table, [("array", types.float64[:, ::1]), ("column_count", types.intp)])


make_attribute_wrapper(Table, "array", "array")
make_attribute_wrapper(Table, "column_count", "column_count")


def _broadcast(builder: ir.IRBuilder, scalar: ir.Value, width: int) -> ir.Value:
    first_lane = builder.insert_element(ir.VectorType(scalar.type, width)(ir.Undefined), scalar, _INT32(0))
    return builder.shuffle_vector(first_lane, first_lane, ir.VectorType(_INT32, width)(None))


def _call_llvm(builder: ir.IRBuilder, name: str, *arguments: ir.Value) -> ir.Value:
    """Call the intrinsic `llvm.NAME`, whose last argument is a vector and whose result has its type or its lanes'."""
    vector = arguments[-1].type
    signature = ir.FunctionType(_DOUBLE if "reduce" in name else vector, [each.type for each in arguments])
    function = cgutils.get_or_insert_function(builder.module, signature, f"llvm.{name}.v{vector.count}f64")
    return builder.call(function, arguments, fastmath=_FAST)


def _pack_row(builder: ir.IRBuilder, lanes: ir.Value, length: ir.Value) -> ir.Value:
    return cgutils.make_anonymous_struct(builder, [lanes, length])


def _define_elementwise(function: Any, arity: int, emit: Callable[..., ir.Value]) -> None:
    """Let `function` take any mix of rows and scalars. `emit(builder, *vectors)` returns the result's lanes."""

    def infer_type(*arguments: types.Type) -> Row | None:
        rows = {each for each in arguments if not isinstance(each, types.Number | types.Boolean)}
        return row if len(rows) == 1 and isinstance(row := rows.pop(), Row) else None

    def generate(context: Any, builder: ir.IRBuilder, signature: Any, arguments: list[ir.Value]) -> ir.Value:
        vectors, width = [], signature.return_type.width
        for argument, kind in zip(arguments, signature.args, strict=True):
            if isinstance(kind, Row):
                length = builder.extract_value(argument, 1)
                vectors.append(builder.extract_value(argument, 0))
            else:
                vectors.append(_broadcast(builder, context.cast(builder, argument, kind, types.float64), width))
        return _pack_row(builder, emit(builder, *vectors), length)

    typers = (lambda a: infer_type(a), lambda a, b: infer_type(a, b), lambda a, b, c: infer_type(a, b, c))
    type_callable(function)(lambda context: typers[arity - 1])
    for kinds in itertools.product((Row, types.Number, types.Boolean), repeat=arity):
        if Row in kinds:
            lower_builtin(function, *kinds)(generate)


def _compare(builder: ir.IRBuilder, predicate: str, left: ir.Value, right: ir.Value) -> ir.Value:
    return builder.fcmp_ordered(predicate, left, right, flags=_FAST)


def _emit_arithmetic(instruction: str, builder: ir.IRBuilder, left: ir.Value, right: ir.Value) -> ir.Value:
    return getattr(builder, instruction)(left, right, flags=_FAST)


def _emit_comparison(predicate: str, builder: ir.IRBuilder, left: ir.Value, right: ir.Value) -> ir.Value:
    return builder.select(_compare(builder, predicate, left, right), left.type(1.0), left.type(0.0))


def _emit_extremum(predicate: str, builder: ir.IRBuilder, left: ir.Value, right: ir.Value) -> ir.Value:
    return builder.select(_compare(builder, predicate, left, right), left, right)


def _emit_where(builder: ir.IRBuilder, condition: ir.Value, if_true: ir.Value, if_false: ir.Value) -> ir.Value:
    return builder.select(_compare(builder, "!=", condition, condition.type(0.0)), if_true, if_false)


def _emit_polynomial(builder: ir.IRBuilder, coefficients: tuple[float, ...], variable: ir.Value) -> ir.Value:
    total = variable.type(coefficients[0])
    for coefficient in coefficients[1:]:
        total = _call_llvm(builder, "fmuladd", total, variable, variable.type(coefficient))
    return total


def _emit_exp(builder: ir.IRBuilder, lanes: ir.Value) -> ir.Value:
    """exp(x) = 2**k * exp(x - k log 2), for x clamped to where the result is a normal float."""
    floats, integers = lanes.type, ir.VectorType(_INT64, lanes.type.count)
    lanes = _emit_extremum("<", builder, _emit_extremum(">", builder, lanes, floats(-700.0)), floats(700.0))
    exponent = _call_llvm(builder, "rint", builder.fmul(lanes, floats(1.0 / _LOG_2)))
    remainder = _call_llvm(builder, "fmuladd", exponent, floats(-_LOG_2), lanes)
    integer_exponent = builder.sext(builder.fptosi(exponent, ir.VectorType(_INT32, floats.count)), integers)
    bits = builder.shl(builder.add(integer_exponent, integers(_EXPONENT_BIAS)), integers(_MANTISSA_BITS))
    return builder.fmul(_emit_polynomial(builder, _EXP_SERIES, remainder), builder.bitcast(bits, floats))


def _emit_log(builder: ir.IRBuilder, lanes: ir.Value) -> ir.Value:
    """log(2**k * m) = k log 2 + 2 atanh((m - 1) / (m + 1)), with m in [sqrt(1/2), sqrt(2))."""
    floats, integers = lanes.type, ir.VectorType(_INT64, lanes.type.count)
    bits = builder.bitcast(lanes, integers)
    offset = builder.sub(bits, builder.bitcast(floats(math.sqrt(0.5)), integers))
    exponent = builder.ashr(offset, integers(_MANTISSA_BITS))
    mantissa = builder.bitcast(builder.sub(bits, builder.shl(exponent, integers(_MANTISSA_BITS))), floats)
    ratio = builder.fdiv(builder.fsub(mantissa, floats(1.0)), builder.fadd(mantissa, floats(1.0)))
    series = _emit_polynomial(builder, _ATANH_SERIES, builder.fmul(ratio, ratio))
    float_exponent = builder.sitofp(builder.trunc(exponent, ir.VectorType(_INT32, floats.count)), floats)
    return _call_llvm(
        builder, "fmuladd", builder.fadd(ratio, ratio), series, builder.fmul(float_exponent, floats(_LOG_2))
    )


for _functions, _emit in {
    (operator.add, operator.iadd): functools.partial(_emit_arithmetic, "fadd"),
    (operator.sub, operator.isub): functools.partial(_emit_arithmetic, "fsub"),
    (operator.mul, operator.imul): functools.partial(_emit_arithmetic, "fmul"),
    (operator.truediv, operator.itruediv): functools.partial(_emit_arithmetic, "fdiv"),
    (operator.lt,): functools.partial(_emit_comparison, "<"),
    (operator.le,): functools.partial(_emit_comparison, "<="),
    (operator.gt,): functools.partial(_emit_comparison, ">"),
    (operator.ge,): functools.partial(_emit_comparison, ">="),
    (np.minimum, operator.and_): functools.partial(_emit_extremum, "<"),
    (np.maximum, operator.or_): functools.partial(_emit_extremum, ">"),
}.items():
    for _function in _functions:
        _define_elementwise(_function, 2, _emit)
_define_elementwise(operator.neg, 1, lambda builder, lanes: builder.fneg(lanes, flags=_FAST))
_define_elementwise(operator.invert, 1, lambda builder, lanes: builder.fsub(lanes.type(1.0), lanes))
for _absolute in (abs, np.abs):
    _define_elementwise(_absolute, 1, lambda builder, lanes: _call_llvm(builder, "fabs", lanes))
_define_elementwise(np.sqrt, 1, lambda builder, lanes: _call_llvm(builder, "sqrt", lanes))
_define_elementwise(np.exp, 1, _emit_exp)
_define_elementwise(np.log, 1, _emit_log)
_define_elementwise(np.where, 3, _emit_where)


@overload(operator.pow, **_OVERLOAD_OPTIONS)
def _overload_power(base: Any, exponent: Any) -> Any:
    def compute_power(base: Any, exponent: Any) -> Any:
        if exponent == 2:
            return base * base
        return np.sqrt(base) if exponent == 0.5 else np.exp(exponent * np.log(base))

    if isinstance(exponent, Row):
        return lambda base, exponent: np.exp(exponent * np.log(base))
    return compute_power if isinstance(base, Row) else None


@intrinsic
def _get_length(typing_context: Any, row: Row) -> Any:
    return types.intp(row), lambda context, builder, signature, arguments: builder.extract_value(arguments[0], 1)


def _replace_padding(builder: ir.IRBuilder, row: ir.Value, padding: float) -> ir.Value:
    """Return the lanes of `row`, with `padding` in the unused ones, which may hold anything."""
    lanes, length = cgutils.unpack_tuple(builder, row)
    width = lanes.type.count
    lane_numbers = lanes.type([float(lane) for lane in range(width)])
    is_used = _compare(builder, "<", lane_numbers, _broadcast(builder, builder.sitofp(length, _DOUBLE), width))
    return builder.select(is_used, lanes, lanes.type(padding))


def _define_reduction(name: str, padding: float) -> Any:
    """Return a function that applies `llvm.vector.reduce.NAME` to a row, with `padding` in its unused lanes."""

    def generate(context: Any, builder: ir.IRBuilder, signature: Any, arguments: list[ir.Value]) -> ir.Value:
        initial_value = [_DOUBLE(0.0)] if name == "fadd" else []
        lanes = _replace_padding(builder, arguments[0], padding)
        return _call_llvm(builder, f"vector.reduce.{name}", *initial_value, lanes)

    return intrinsic(lambda typing_context, row: (types.float64(row), generate))


_compute_sum = _define_reduction("fadd", 0.0)
_compute_maximum = _define_reduction("fmax", -sys.float_info.max)


@intrinsic
def _find_first(typing_context: Any, row: Row) -> Any:
    """Return the index of the first lane that is not 0, or the width."""

    def generate(context: Any, builder: ir.IRBuilder, signature: Any, arguments: list[ir.Value]) -> ir.Value:
        lanes = _replace_padding(builder, arguments[0], 0.0)
        is_set = builder.fcmp_ordered("!=", lanes, lanes.type(0.0))
        index = builder.cttz(builder.bitcast(is_set, ir.IntType(row.width)), ir.IntType(1)(0))
        return builder.trunc(index, _INT64) if row.width > 64 else index

    return types.intp(row), generate


def _define_method(name: str, method: Callable[[Any], Any]) -> None:
    overload_method(Row, name, **_OVERLOAD_OPTIONS)(lambda row: method)


for _name, _method in {
    "sum": lambda row: _compute_sum(row),
    "mean": lambda row: _compute_sum(row) / _get_length(row),
    "max": lambda row: _compute_maximum(row),
    "min": lambda row: -_compute_maximum(-row),
    "any": lambda row: _compute_maximum(row) > 0.0,
    "all": lambda row: _compute_maximum(~row) == 0.0,
    "argmax": lambda row: min(_find_first(row >= _compute_maximum(row)), _get_length(row) - 1),
}.items():
    _define_method(_name, _method)


@intrinsic(prefer_literal=True)
def _wrap_array(typing_context: Any, array: Any, column_count: Any, width: Any) -> Any:
    if not isinstance(width, types.IntegerLiteral):
        return None
    table = Table(width.literal_value)

    def generate(context: Any, builder: ir.IRBuilder, signature: Any, arguments: list[ir.Value]) -> ir.Value:
        context.nrt.incref(builder, array, arguments[0])
        return cgutils.make_anonymous_struct(builder, arguments[:2])

    return table(array, types.intp, width), generate


def _get_row_pointer(context: Any, builder: ir.IRBuilder, table: Table, value: ir.Value, index: ir.Value) -> ir.Value:
    array = context.make_array(types.float64[:, ::1])(context, builder, builder.extract_value(value, 0))
    first_lane = builder.gep(array.data, [builder.mul(index, _INT64(table.width))])
    return builder.bitcast(first_lane, ir.VectorType(_DOUBLE, table.width).as_pointer())


@intrinsic
def _load_row(typing_context: Any, table: Table, index: Any) -> Any:
    def generate(context: Any, builder: ir.IRBuilder, signature: Any, arguments: list[ir.Value]) -> ir.Value:
        lanes = builder.load(_get_row_pointer(context, builder, table, *arguments), align=8)
        return _pack_row(builder, lanes, builder.extract_value(arguments[0], 1))

    return Row(table.width)(table, types.intp), generate


@intrinsic
def _store_row(typing_context: Any, table: Table, index: Any, row: Row) -> Any:
    def generate(context: Any, builder: ir.IRBuilder, signature: Any, arguments: list[ir.Value]) -> None:
        pointer = _get_row_pointer(context, builder, table, *arguments[:2])
        builder.store(builder.extract_value(arguments[2], 0), pointer, align=8)

    return types.none(table, types.intp, Row(table.width)), generate


@overload(operator.getitem, **_OVERLOAD_OPTIONS)
def _overload_getitem(table: Any, index: Any) -> Any:
    if not isinstance(table, Table):
        return None
    width = table.width
    if isinstance(index, types.Integer):
        return lambda table, index: _load_row(table, index)
    if index == types.slice2_type:
        return lambda table, index: _wrap_array(table.array[index], table.column_count, width)
    return lambda table, index: table.array[index]


@overload(operator.setitem, **_OVERLOAD_OPTIONS)
def _overload_setitem(table: Any, index: Any, value: Any) -> Any:
    def set_row(table: Any, index: Any, value: Any) -> None:
        _store_row(table, index, np.where(True, value, _load_row(table, index)))

    def set_items(table: Any, index: Any, value: Any) -> None:
        table.array[index] = value

    if not isinstance(table, Table):
        return None
    return set_row if isinstance(index, types.Integer) else set_items


@overload(len, **_OVERLOAD_OPTIONS)
def _overload_length(rows: Any) -> Any:
    if isinstance(rows, Row):
        return lambda rows: _get_length(rows)
    return (lambda rows: len(rows.array)) if isinstance(rows, Table) else None


@overload_method(Table, "copy", **_OVERLOAD_OPTIONS)
def _overload_copy(table: Any) -> Any:
    width = table.width
    return lambda table: _wrap_array(table.array.copy(), table.column_count, width)


def view_table(array: FloatArray, column_count: int, width: int) -> FloatArray:
    """Return the first `column_count` columns of `array`, as a `Table` in compiled code.

    `width` is a compile-time constant, equal to `array.shape[1]` or 0 for a plain array.
    """
    return array[:, :column_count]


@overload(view_table, **_OVERLOAD_OPTIONS, prefer_literal=True)
def _overload_view_table(array: Any, column_count: Any, width: Any) -> Any:
    if not isinstance(width, types.IntegerLiteral):
        return None
    if width.literal_value == 0:
        return lambda array, column_count, width: array[:, :column_count]
    return lambda array, column_count, width: _wrap_array(array, column_count, width)
