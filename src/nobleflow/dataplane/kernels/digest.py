"""Identifies a kernel's machine code by everything that the compiler reads.

Numba compiles the value of every global that a kernel or one of its helpers names into the code, wherever that value
was defined. So the digest follows those names. It reads no source file, and an edit elsewhere does not change it.
"""

import hashlib
import os
import sys
from collections.abc import Callable, Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any

import llvmlite  # type: ignore[import-untyped]
import numba
import numpy as np
from numba.core.typing.templates import builtin_registry

_VERSIONED_LIBRARIES = {"llvmlite": llvmlite, "numba": numba, "numpy": np}


def compute_kernel_digest(kernel: Any, signature: tuple[Any, ...]) -> bytes:
    environment = (
        sys.version,
        [library.__version__ for library in _VERSIONED_LIBRARIES.values()],
        sorted(item for item in os.environ.items() if item[0].startswith("NUMBA_")),
        kernel.targetctx.codegen().magic_tuple(),  # The CPU and its features.
        kernel.targetoptions,
        signature,
    )
    return hashlib.sha256(repr([environment, *_describe_value(kernel.py_func, (), set())]).encode()).digest()


def _describe_value(value: Any, names: tuple[str, ...], visited: set[object]) -> Iterator[object]:
    """`names` are those in the code that uses `value`. An unknown object's address costs a miss, never a wrong hit."""
    parts: list[Any] = []
    if isinstance(value, ModuleType | type):
        yield value.__name__, getattr(value, "_fields", None)
        if (value, names) not in visited:
            visited.add((value, names))
            attribute_names = vars(value) if isinstance(value, ModuleType) else dir(value)
            parts = [getattr(value, name) for name in names if name in attribute_names]
    elif isinstance(value, numba.types.ExternalFunction):
        yield value.symbol, value.sig
    elif isinstance(value, FunctionType):
        yield value.__module__, value.__qualname__
        if value not in visited and value.__module__.partition(".")[0] not in _VERSIONED_LIBRARIES:
            visited.add(value)
            names = _list_names(value.__code__)
            parts = [value.__code__, value.__defaults__, *(cell.cell_contents for cell in value.__closure__ or ())]
            parts += [value.__globals__.get(name) for name in names] + _list_overloads(value)
    elif isinstance(value, CodeType):
        yield value.co_code, value.co_names, value.co_varnames, value.co_exceptiontable
        parts = [value.co_consts]
    elif isinstance(value, tuple | list):
        yield len(value)
        parts = list(value)
    elif isinstance(value, np.ndarray):
        yield value.dtype, value.shape, value.tobytes()
    elif hasattr(value, "__wrapped__"):  # Another kernel, or an intrinsic.
        parts = [value.__wrapped__]
    else:
        yield value
    for part in parts:
        yield from _describe_value(part, names, visited)


def _list_names(code: CodeType) -> tuple[str, ...]:
    return sum((_list_names(item) for item in code.co_consts if isinstance(item, CodeType)), code.co_names)


def _list_overloads(function: Callable[..., Any]) -> list[Any]:
    """Return the implementations that `numba.extending.overload` has registered for `function`, with their options."""
    return [
        (template._overload_func, template._jit_options)
        for value, numba_type in builtin_registry.globals
        if value is function
        for template in numba_type.templates
        if hasattr(template, "_overload_func")
    ]
