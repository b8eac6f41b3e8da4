"""Runs llama-server until this process's input closes, so that even a killed worker frees the GPU and the memory.

Usage: python -m nobleflow.worker.llama_supervisor TEMPORARY_DIRECTORY PROGRAM [ARGUMENT]...
"""

import os
import shutil
import subprocess
import sys
from threading import Thread


def run_server(temporary_directory: str, command: list[str]) -> int:
    def kill_after_input() -> None:
        os.read(0, 1)
        server.kill()

    try:
        server = subprocess.Popen(command, stdin=subprocess.DEVNULL)
        Thread(target=kill_after_input, daemon=True).start()
        return server.wait()
    finally:
        shutil.rmtree(temporary_directory, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(run_server(sys.argv[1], sys.argv[2:]))
