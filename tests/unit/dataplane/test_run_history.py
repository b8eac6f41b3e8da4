from nobleflow.dataplane.batches import build_run_batch
from nobleflow.scheduling.workers.run_history import RETENTION_SECONDS, RunHistory

OLD_WRITER, NEW_WRITER = (1, 10), (2, 20)


def record_run(history, writer, offset, token_ids, *, epoch=1, finish_code=0, now=0.0):
    history.record_batch(writer[0], build_run_batch(writer[1], epoch, offset, token_ids, finish_code), now)


def test_overlapping_runs_to_two_writers_are_joined():
    history = RunHistory()
    record_run(history, OLD_WRITER, 5, [5, 6, 7])
    record_run(history, OLD_WRITER, 6, [6, 7, 8])
    assert history.find_tokens([OLD_WRITER], 1, 6) == ([6, 7, 8], 0)
    record_run(history, OLD_WRITER, 9, [9])
    record_run(history, NEW_WRITER, 10, [], finish_code=1)
    assert history.find_tokens([OLD_WRITER, NEW_WRITER], 1, 6) == ([6, 7, 8, 9], 1)
    assert history.find_tokens([OLD_WRITER, NEW_WRITER], 1, 10) == ([], 1)


def test_runs_of_another_stream_leader_or_epoch_are_not_returned():
    history = RunHistory()
    record_run(history, (1, 11), 0, [1])
    record_run(history, (2, 10), 0, [2])
    record_run(history, OLD_WRITER, 0, [3], epoch=2)
    assert history.find_tokens([OLD_WRITER], 1, 0) == ([], 0)


def test_nothing_beyond_a_gap_is_returned():
    history = RunHistory()
    record_run(history, OLD_WRITER, 0, [0])
    record_run(history, OLD_WRITER, 2, [2], finish_code=1)
    assert history.find_tokens([OLD_WRITER], 1, 0) == ([0], 0)


def test_old_runs_are_dropped():
    history = RunHistory()
    record_run(history, OLD_WRITER, 0, [0])
    assert history.find_tokens([OLD_WRITER], 1, 0) == ([0], 0)
    record_run(history, NEW_WRITER, 0, [1], now=RETENTION_SECONDS + 1)
    assert history.find_tokens([OLD_WRITER], 1, 0) == ([], 0)
