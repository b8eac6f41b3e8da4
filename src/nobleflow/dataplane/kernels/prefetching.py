"""A stream's rows leave the CPU cache between two ticks, and a loop that branches on them waits for one at a time.

A first pass that only prefetches them lets those waits overlap. See journal/token-path-budget.md.
"""

from collections.abc import Sequence
from typing import Any

from llvmlite import ir  # type: ignore[import-untyped]
from numba import types
from numba.extending import intrinsic, overload
from numpy.typing import NDArray

_CACHE_LINE_BYTES = 64
_READ, _KEEP_IN_ALL_LEVELS, _DATA_CACHE = 0, 3, 1
_HELPER_OPTIONS: Any = {"forceinline": True, "_nrt": False}


def prefetch_item(array: Sequence[Any] | NDArray[Any], index: int) -> None:
    """Start to load `array[index]` into the cache, if compiled. A prefetch cannot fault, so any index is safe."""


@overload(prefetch_item, strict=False, jit_options=_HELPER_OPTIONS)
def _compile_prefetch_item(array: Any, index: Any) -> Any:
    def prefetch_cache_lines(array: Any, index: Any) -> None:
        start = array.ctypes.data + index * array.itemsize
        for address in range(start & -_CACHE_LINE_BYTES, start + array.itemsize, _CACHE_LINE_BYTES):
            _prefetch_address(address)

    return prefetch_cache_lines


def _define_prefetch(_: Any, address: Any) -> Any:
    def emit_call(_: Any, builder: Any, signature: Any, arguments: Any) -> None:
        values = [builder.inttoptr(arguments[0], ir.IntType(8).as_pointer())]
        values += map(ir.IntType(32), (_READ, _KEEP_IN_ALL_LEVELS, _DATA_CACHE))
        function_type = ir.FunctionType(ir.VoidType(), [value.type for value in values])
        builder.call(builder.module.declare_intrinsic("llvm.prefetch.p0", fnty=function_type), values)

    return types.void(address), emit_call


_prefetch_address: Any = intrinsic(_define_prefetch)
