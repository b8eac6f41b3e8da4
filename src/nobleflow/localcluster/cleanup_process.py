"""A process that kills the nodes and unmounts their disks when the owner of the cluster exits, even by SIGKILL."""

import signal
import subprocess
import sys
from pathlib import Path

from nobleflow.localcluster.disk import unmount_directory
from nobleflow.localcluster.process_tree import freeze_processes, signal_processes


class CleanupProcess:
    """The owner's side of a pipe with one instruction per line. The cleanup process acts when the pipe closes."""

    def __init__(self) -> None:
        command = [sys.executable, "-P", "-c", f"from {__name__} import run_cleanup_process; run_cleanup_process()"]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, text=True, start_new_session=True)

    def add_process_group(self, leader_pid: int) -> None:
        self._send_instruction(f"add_process_group {leader_pid}")

    def remove_process_group(self, leader_pid: int) -> None:
        self._send_instruction(f"remove_process_group {leader_pid}")

    def add_mount_point(self, mount_point: Path) -> None:
        self._send_instruction(f"add_mount_point {mount_point}")

    def close(self) -> None:
        """Block until the remaining process groups are killed and the disks are unmounted."""
        self._process.communicate()

    def _send_instruction(self, instruction: str) -> None:
        print(instruction, file=self._process.stdin, flush=True)


def run_cleanup_process() -> None:
    leader_pids: list[int] = []
    mount_points: list[str] = []
    for line in sys.stdin:
        match line.removesuffix("\n").split(" ", 1):
            case ["add_process_group", leader_pid]:
                leader_pids.append(int(leader_pid))
            case ["remove_process_group", leader_pid]:
                leader_pids.remove(int(leader_pid))
            case ["add_mount_point", mount_point]:
                mount_points.append(mount_point)
    for pid in leader_pids:
        signal_processes(freeze_processes(pid), signal.SIGKILL)
    for mount_point in mount_points:
        unmount_directory(Path(mount_point))
