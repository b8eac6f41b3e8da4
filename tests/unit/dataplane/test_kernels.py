"""A kernel runs, with the right code, from any state of the cache."""

import fcntl
import os
import subprocess
import sys

import pytest

PROGRAM = """
import sys
import numpy as np
from numba import types
from numba.extending import overload
from nobleflow.dataplane.kernels import cache
from nobleflow.dataplane.kernels import compile_helper, compile_kernel
from nobleflow.protocol import worker

worker.CONSTANT, CONSTANT, TABLE, FOREIGN_CONSTANT = 1000, 100, np.array([10]), 1
FOREIGN_FUNCTION = types.ExternalFunction("abs", types.intc(types.intc))
cache.LOCK_TIMEOUT_SECONDS = 0.1
exec(sys.argv[1])

def call_library():
    raise NotImplementedError

@overload(call_library)
def compile_call():
    return lambda: FOREIGN_FUNCTION(FOREIGN_CONSTANT)

@compile_helper
def add_constants(index):
    return worker.CONSTANT + CONSTANT + TABLE[index] + call_library()

@compile_kernel
def compute_sum(index: int):
    return add_constants(index)

print(compute_sum(0), "loaded" if compute_sum.stats.cache_hits else "compiled", len(cache.write_errors))
"""

pytestmark = pytest.mark.skipif(os.environ.get("NUMBA_DISABLE_JIT") == "1", reason="uncompiled code has no cache")


@pytest.fixture
def run_kernel(tmp_path):
    def run_program(change="", program=PROGRAM):
        environment = {**os.environ, "XDG_CACHE_HOME": str(tmp_path)}
        return subprocess.check_output([sys.executable, "-c", program, change], env=environment, text=True).strip()

    return run_program


@pytest.mark.parametrize(
    ("change", "expected_output"),
    [
        ("UNUSED = 1", "1111 loaded 0"),
        ("worker.CONSTANT = 2000", "2111 compiled 0"),
        ("CONSTANT = 200", "1211 compiled 0"),
        ("TABLE[0] = 20", "1121 compiled 0"),
        ("FOREIGN_CONSTANT = 2", "1112 compiled 0"),
        ("FOREIGN_FUNCTION = types.ExternalFunction('isdigit', FOREIGN_FUNCTION.sig)", "1110 compiled 0"),
    ],
)
def test_kernel_is_compiled_again_if_a_value_in_its_code_changes(run_kernel, change, expected_output):
    assert [run_kernel(), run_kernel(change)] == ["1111 compiled 0", expected_output]


def test_damaged_file_is_replaced_even_while_a_paused_process_locks_it(run_kernel, tmp_path):
    run_kernel()
    [path] = tmp_path.glob("nobleflow/*")
    data = path.read_bytes()
    with path.open() as locked_file:
        fcntl.flock(locked_file, fcntl.LOCK_EX)
        for damaged_data in (b"", data[:-100], data[:500] + bytes(500) + data[1000:]):
            path.write_bytes(damaged_data)
            assert run_kernel() == "1111 compiled 0"
    assert run_kernel() == "1111 loaded 0"


@pytest.mark.parametrize(
    "change",
    [
        "import os; os.environ['XDG_CACHE_HOME'] = os.devnull",
        "import os, pwd; os.environ.clear(); pwd.getpwuid = {}.__getitem__",
        "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))",
    ],
    ids=["unwritable", "no home", "full disk"],
)
def test_kernel_runs_without_a_writable_cache(run_kernel, change):
    assert run_kernel(change) == "1111 compiled 1"


def test_cached_router_loads_without_the_modules_of_the_compiler():
    program = "import sys, nobleflow.router.runtime.process; print('numba.np.linalg' in sys.modules)"
    outputs = [subprocess.check_output([sys.executable, "-c", program], text=True) for _ in range(2)]
    assert outputs[1] == "False\n"
