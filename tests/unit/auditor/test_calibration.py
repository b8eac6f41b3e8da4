import math

import pytest

from nobleflow.auditor.calibration import MEAN_HEADROOM, TOKEN_HEADROOM, CalibrationError, compute_calibration
from nobleflow.auditor.verdicts import judge_margins
from nobleflow.protocol.audits import AuditLimits

EXACT_ANSWERS = [[0.0] * 600] * 20
LIMITS = AuditLimits(max_mean_margin=0.01, max_token_margin=2)


def test_limits_follow_the_noisiest_window_even_across_short_answers():
    calibration = compute_calibration([*EXACT_ANSWERS, *[[0.3, *[0.0] * 59]] * 10, *EXACT_ANSWERS])
    assert (calibration.answer_count, calibration.token_count) == (50, 24_600)
    assert calibration.limits.max_mean_margin == pytest.approx(MEAN_HEADROOM * 0.005)
    assert calibration.limits.max_token_margin == pytest.approx(TOKEN_HEADROOM * 0.3)


@pytest.mark.parametrize(
    ("answers", "message"),
    [
        (EXACT_ANSWERS[1:], "write more answers"),
        ([*EXACT_ANSWERS, [0.1] * 600], "another model"),
        ([*EXACT_ANSWERS, [math.inf]], "another model"),
    ],
)
def test_too_few_or_dishonest_answers_give_no_limits(answers, message):
    with pytest.raises(CalibrationError, match=message):
        compute_calibration(answers)


@pytest.mark.parametrize(
    ("margins", "expected_verdict"),
    [
        ([], "undecided"),
        ([1.9] * 5, "undecided"),
        ([1.9] * 5 + [0] * 595, "passed"),
        ([0.7] * 9, "failed"),
        ([0.011] * 600, "failed"),
        ([2.1] + [0] * 10_000, "failed"),
    ],
)
def test_verdict(margins, expected_verdict):
    assert judge_margins(margins, LIMITS) == expected_verdict
