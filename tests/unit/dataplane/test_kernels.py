import os
import subprocess
import sys

PROGRAM = """
import sys
import numpy as np
from nobleflow.dataplane.batches import build_run_batch, split_runs

[(group, batch)] = split_runs(np.array([7]), *build_run_batch(1, 1, 0, [5, 6]).view_arrays())
print(group, batch.view_arrays()[1].tolist(), "numba.np.linalg" in sys.modules)
"""


def test_cached_kernel_runs_without_the_modules_of_the_compiler(tmp_path):
    environment = {**os.environ, "XDG_CACHE_HOME": str(tmp_path), "NUMBA_DISABLE_JIT": "0"}

    outputs = [subprocess.check_output([sys.executable, "-c", PROGRAM], env=environment, text=True) for _ in range(2)]

    assert outputs == ["7 [5, 6] True\n", "7 [5, 6] False\n"]
