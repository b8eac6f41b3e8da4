"""A crash of a command, or of a program that it has started, writes no prompt into a core file."""

import subprocess
import sys

_PROGRAM = """
import resource, subprocess, sys
from nobleflow.cli.main import main

resource.setrlimit(resource.RLIMIT_CORE, (resource.getrlimit(resource.RLIMIT_CORE)[1],) * 2)
sys.argv = ["nobleflow", "worker", "--help"]
try:
    main()
except SystemExit:
    subprocess.run(["sh", "-c", "ulimit -H -c; cat /proc/self/coredump_filter"], stdout=sys.stderr, check=True)
"""


def test_child_of_a_command_may_dump_neither_a_core_file_nor_its_memory_into_a_pipe():
    result = subprocess.run([sys.executable, "-c", _PROGRAM], capture_output=True, text=True, check=True)

    assert result.stderr.split() == ["0", "00000000"]
