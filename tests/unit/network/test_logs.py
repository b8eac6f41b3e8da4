import json
import subprocess
import sys

PREAMBLE = """
import logging
from nobleflow.network.logs import configure_logging
handler = configure_logging(router_id="r0")
logger = logging.getLogger("test")
"""


def test_each_record_is_one_json_line_whatever_its_fields_hold() -> None:
    program = PREAMBLE + r"logger.warning('refused', extra={'reason': 'a\n\x1b[2J\udcff', 'epoch': 2})"
    (line,) = subprocess.run([sys.executable, "-c", program], capture_output=True, check=True).stderr.splitlines()
    record = json.loads(line)
    assert record.pop("time")
    assert record == {
        "level": "warning",
        "logger": "test",
        "message": "refused",
        "router_id": "r0",
        "reason": "a\n\x1b[2J\udcff",
        "epoch": 2,
    }


def test_blocked_stderr_drops_records_and_never_blocks_the_caller() -> None:
    program = PREAMBLE + "for _ in range(20_000): logger.info('x' * 100)\nprint(handler.dropped_record_count)"
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert process.wait(timeout=60) == 0
        assert process.stdout is not None and int(process.stdout.read()) > 0


def test_logging_continues_after_a_failed_and_a_partial_write() -> None:
    program = """
import errno, os
write, limits = os.write, [None, 10, None]

def write_to_full_disk(descriptor, data):
    if (limit := limits.pop(0) if limits else len(data)) is None:
        raise OSError(errno.ENOSPC, "full")
    return write(descriptor, data[:limit])

os.write = write_to_full_disk
for message in ("dropped", "cut", "written"):
    logger.info(message)
handler.close()
print(handler.dropped_record_count)
"""
    result = subprocess.run([sys.executable, "-c", PREAMBLE + program], capture_output=True, check=True)
    assert int(result.stdout) == 2
    assert json.loads(result.stderr.splitlines()[1])["message"] == "written"
