"""Typed wrappers around numba's decorators."""

import contextlib
from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
from numba.extending import register_jitable

Function = TypeVar("Function", bound=Callable[..., Any])

_OPTIONS = {"error_model": "numpy", "fastmath": True}


def compile_kernel(function: Function) -> Function:
    """Compile `function` on its first call, cached on disk and without the GIL. It must see only finite floats."""
    kernel = numba.njit(nogil=True, **_OPTIONS)(function)
    with contextlib.suppress(RuntimeError):  # No cache directory is writable, so each process compiles it again.
        kernel.enable_caching()
    return cast(Function, kernel)


def register_callee(function: Function) -> Function:
    """Let kernels call `function`, which stays plain Python for every other caller."""
    return cast(Function, register_jitable(**_OPTIONS)(function))
