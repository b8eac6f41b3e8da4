"""Runs llama-server until this process's input closes, so that even a killed worker frees the GPU and the memory.

Usage: python -m nobleflow.worker.llama_supervisor TEMPORARY_DIRECTORY PROGRAM [ARGUMENT]...
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
from threading import Thread


def kill_process_group(supervisor_id: int) -> None:
    """It includes the server if the program is a script that has started it as a child."""
    if sys.platform != "win32":
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(supervisor_id, signal.SIGKILL)


def run_server(temporary_directory: str, command: list[str]) -> int:
    def kill_after_input() -> None:
        os.read(0, 1)
        server.kill()

    signal.signal(signal.SIGTERM, lambda *_: None)  # The worker gets it too, and first finishes its answers.
    try:
        server = subprocess.Popen(command, stdin=subprocess.DEVNULL)
        Thread(target=kill_after_input, daemon=True).start()
        return server.wait()
    except OSError as error:
        print(error, file=sys.stderr, flush=True)
        return 1
    finally:
        shutil.rmtree(temporary_directory, ignore_errors=True)
        kill_process_group(os.getpid())


if __name__ == "__main__":
    sys.exit(run_server(sys.argv[1], sys.argv[2:]))
