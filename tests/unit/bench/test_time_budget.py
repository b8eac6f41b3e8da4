from benchmarks.time_budget.phases import divide_interval


def test_phases_add_up_and_an_overlapped_phase_takes_no_time():
    end_times = {"early": 0.5, "first": 3.0, "overlapped": 2.0, "late": 9.0, "last": 5.0}

    assert divide_interval(1.0, end_times) == {"early": 0, "first": 2, "overlapped": 0, "late": 2, "last": 0}
