"""Lets a kernel return `bytes` or a `bytearray` instead of an array. See journal/kernel-boundary.md.

For each array that a kernel returns, Numba calls a Python function and creates two objects, and the caller then copies
it. A kernel counts no references to these results, so it must return each one exactly once.
"""

from typing import Any

from numba import types
from numba.extending import box, models, overload, register_model


class _NewReference(types.Opaque):
    """A Python object whose one reference passes to the kernel's caller."""


register_model(_NewReference)(models.OpaqueModel)
box(_NewReference)(lambda _, pointer, __: pointer)  # type: ignore[no-untyped-call]

_SIGNATURE = _NewReference("new_reference")(types.intp, types.intp)
_create_bytes: Any = types.ExternalFunction("PyBytes_FromStringAndSize", _SIGNATURE)
_create_bytearray: Any = types.ExternalFunction("PyByteArray_FromStringAndSize", _SIGNATURE)
_HELPER_OPTIONS: Any = {"forceinline": True, "_nrt": False}


def copy_to_bytes(array: Any) -> bytes:
    return bytes(array)


def copy_to_bytearray(array: Any) -> bytearray:
    return bytearray(array)


@overload(copy_to_bytes, strict=False, jit_options=_HELPER_OPTIONS)
def _compile_copy_to_bytes(array: Any) -> Any:
    assert array.layout == "C", f"{array=} must be contiguous"
    return lambda array: _create_bytes(array.ctypes.data, array.size * array.itemsize)


@overload(copy_to_bytearray, strict=False, jit_options=_HELPER_OPTIONS)
def _compile_copy_to_bytearray(array: Any) -> Any:
    assert array.layout == "C", f"{array=} must be contiguous"
    return lambda array: _create_bytearray(array.ctypes.data, array.size * array.itemsize)
