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
