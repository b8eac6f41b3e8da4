"""A reference decoder of workers' frames. Routers parse reports in the data plane instead."""

import struct

from nobleflow.protocol.worker import (
    EARLY_TOKENS_KIND,
    FINISH_REASONS,
    ITEM_HEADER,
    PREFILL_KIND,
    REPORT_HEADER,
    REPORT_TAG,
    TOKENS_KIND,
    ControlFrame,
    JobRun,
    PrefillProgress,
    Report,
    WorkerFrame,
    decode_control_frame,
)


def decode_worker_frame(data: bytes | bytearray | memoryview) -> WorkerFrame:
    """Raise ValueError or RecursionError if `data` is malformed."""
    if not data or data[0] != REPORT_TAG:
        frame: ControlFrame = decode_control_frame(data)
        return frame
    try:
        return _decode_report(data)
    except (struct.error, IndexError):
        raise ValueError("a report is truncated or has an unknown finish code") from None


def _decode_report(data: bytes | bytearray | memoryview) -> Report:
    _, step_count, step_microseconds, ping_sequence, ping_delay_microseconds = REPORT_HEADER.unpack_from(data)
    report = Report([], step_count, step_microseconds / 1e6, [], ping_sequence, ping_delay_microseconds / 1e6)
    position = REPORT_HEADER.size
    while position < len(data):
        handle, kind, finish_code, token_count, epoch, offset = ITEM_HEADER.unpack_from(data, position)
        token_ids = list(struct.unpack_from(f"<{token_count}I", data, position + ITEM_HEADER.size))
        position += ITEM_HEADER.size + 4 * token_count
        if kind == TOKENS_KIND:
            report.runs.append(JobRun(handle, epoch, offset, token_ids, FINISH_REASONS[finish_code]))
        elif kind == EARLY_TOKENS_KIND:
            report.runs.append(JobRun(handle, 0, offset, token_ids, FINISH_REASONS[finish_code], epoch))
        elif kind == PREFILL_KIND:
            report.prefills.append(PrefillProgress(handle, offset))
        else:
            raise ValueError(f"a report's item has the unknown {kind=}")
    return report
