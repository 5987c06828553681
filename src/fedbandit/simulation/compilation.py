"""Typed wrappers around numba's decorators."""

import contextlib
from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
import numpy as np
from numba.extending import intrinsic, overload

Function = TypeVar("Function", bound=Callable[..., Any])

_OPTIONS = {"error_model": "numpy", "fastmath": True}
CALLEE_OPTIONS = {**_OPTIONS, "forceinline": True}


def compile_kernel(function: Function) -> Function:
    """Compile `function` on its first call, cached on disk and without the GIL. It must see only finite floats."""
    kernel = numba.njit(nogil=True, **_OPTIONS)(function)
    with contextlib.suppress(RuntimeError):  # No cache directory is writable, so each process compiles it again.
        kernel.enable_caching()
    return cast(Function, kernel)


def register_callee(function: Function) -> Function:
    """Let kernels call `function`, which stays plain Python for every other caller.

    Calls with a plain 2-D array are not inlined by force, because that makes their compilation several times slower.
    """

    def has_matrix(arguments: tuple[Any, ...]) -> bool:
        return any(isinstance(each, numba.types.Array) and each.ndim == 2 for each in arguments)

    overload(function, CALLEE_OPTIONS, strict=False)(lambda *arguments: None if has_matrix(arguments) else function)
    overload(function, _OPTIONS, strict=False)(lambda *arguments: function if has_matrix(arguments) else None)
    return function


# numba has `abs` only for scalars.
overload(abs)(lambda values: (lambda values: np.abs(values)) if isinstance(values, numba.types.Array) else None)


def _borrow_arrays(typing_context: Any, fields: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: list[Any]) -> Any:
        (result,) = arguments
        for position, field in enumerate(fields):
            if isinstance(field, numba.types.Array):
                model = context.data_model_manager[field]
                array = builder.extract_value(result, position)
                null_meminfo = model.get(builder, array, "meminfo").type(None)
                result = builder.insert_value(result, model.set(builder, array, null_meminfo, "meminfo"), position)
        return result

    return fields(fields), generate


borrow_arrays = intrinsic(_borrow_arrays)
"""In a kernel, return a tuple argument whose arrays have no reference count, so that views need no atomic updates."""
