"""Compiles the data plane's loops with Numba. With NUMBA_DISABLE_JIT=1 they run as the plain Python that they are.

A kernel validates its input, so an IndexError from the bounds checks is a defect. It reads an array of unsigned
items with `get_item`: uncompiled, their arithmetic would overflow, and compiled, it would yield floats.
"""

import inspect
from collections.abc import Callable
from typing import Any, TypeVar, cast, get_args

import numba
import numpy as np
from numba.extending import register_jitable
from numpy.typing import NDArray

from nobleflow.dataplane.kernels.cache import compile_with_cache
from nobleflow.dataplane.kernels.digest import compute_kernel_digest

Bytes = NDArray[np.uint8]
Words = NDArray[np.uint32]
Integers = NDArray[np.int64]
Floats = NDArray[np.float64]

Function = TypeVar("Function", bound=Callable[..., Any])

_ARRAY_ITEM_TYPES = {Bytes: np.uint8, Words: np.uint32, Integers: np.int64}


def compile_kernel(function: Function) -> Function:
    """Compile `function` for its annotated parameter types now, or load it from the cache. No token ever waits."""
    signature = tuple(_get_numba_type(item.annotation) for item in inspect.signature(function).parameters.values())
    kernel: Any = numba.njit(boundscheck=True)(function)
    if kernel is function:
        return function
    compile_with_cache(kernel, signature, compute_kernel_digest(kernel, signature))
    kernel.disable_compile()
    return cast("Function", kernel)


def compile_helper(function: Function) -> Function:
    """Mark a function that only kernels call. It is compiled into them, and it must not create an array.

    Counting references to its arguments would take more than half of a kernel's time (journal/data-plane.md).
    """
    return register_jitable(boundscheck=True, no_cfunc_wrapper=True, forceinline=True, _nrt=False)(function)


def compile_allocating_helper(function: Function) -> Function:
    return register_jitable(boundscheck=True, no_cfunc_wrapper=True, forceinline=True, _nrt=True)(function)


def _get_numba_type(annotation: Any) -> Any:
    if annotation in (int, float, bool, bytearray):
        return numba.typeof(annotation())  # type: ignore[no-untyped-call]
    dtype = _ARRAY_ITEM_TYPES.get(annotation) or get_args(annotation)[0].dtype
    return numba.from_dtype(np.dtype(dtype))[::1]


@compile_helper
def get_item(array: NDArray[Any], index: int) -> int:
    return np.int64(array[index])  # type: ignore[return-value]


@compile_helper
def copy_items(target: NDArray[Any], position: int, source: NDArray[Any], start: int, end: int) -> int:
    """Copy `source[start:end]` to `target[position:]` and return the next position.

    With the bounds checked once, the loop is vectorized. Numba's slice assignment would cost more.
    """
    target, source = target[position : position + end - start], source[start:end]
    if not len(target) == len(source) == end - start:
        raise IndexError("the items must lie within both arrays")
    for index in range(len(source)):
        target[index] = source[index]
    return position + end - start
