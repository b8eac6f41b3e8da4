"""Orders a stream's end and a revocation by monotonic clocks, which no change of a date affects.

Each process has its own clock. A client measures the offset of every service's clock, so it can also express an end
on the clock of a service that started later.
"""

import os
import time

from nobleflow.protocol.ledger import ClockReading

PROCESS_CLOCK_ID = os.urandom(8)
MAX_CLOCK_COUNT = 4
MAX_DRIFT_RATE = 0.001
"""Between two clocks, each of which NTP slews by up to 500 ppm."""


def read_process_clock() -> ClockReading:
    return ClockReading(PROCESS_CLOCK_ID, time.monotonic())
