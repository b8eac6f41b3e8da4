import os
import subprocess
import sys
from pathlib import Path


def test_kernels_pass_the_same_tests_as_plain_python():
    command = [sys.executable, "-m", "pytest", "-q", "-W", "error::RuntimeWarning", "--ignore", __file__]
    environment = {**os.environ, "NUMBA_DISABLE_JIT": "1"}
    paths = (
        Path(__file__).parent,
        Path(__file__).parents[1] / "connections/test_table.py",
        Path(__file__).parents[1] / "api/test_websocket.py",
    )
    result = subprocess.run([*command, *paths], env=environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout
