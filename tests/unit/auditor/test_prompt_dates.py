from datetime import UTC, datetime

from nobleflow.auditor import prompt_dates
from nobleflow.auditor.prompt_dates import has_time_of_day, list_dated_prompts


class FrozenDatetime(datetime):
    @classmethod
    def now(cls, tz=None):
        return datetime(2030, 3, 9, tzinfo=tz)


def test_prompts_have_each_date_that_a_time_zone_had_at_the_creation(monkeypatch):
    monkeypatch.setattr(prompt_dates, "datetime", FrozenDatetime)
    created_at = int(datetime(2030, 2, 28, 20, tzinfo=UTC).timestamp())
    template = '{% set date_string = strftime_now("%d %b %Y") %}'
    assert list_dated_prompts("Today: 09 Mar 2030. User: 09 Mar 2030?", template, created_at) == [
        "Today: 28 Feb 2030. User: 09 Mar 2030?",
        "Today: 01 Mar 2030. User: 09 Mar 2030?",
    ]
    assert list_dated_prompts("User: 09 Mar 2030?", "{{ messages }}", created_at) == ["User: 09 Mar 2030?"]


def test_time_of_day_is_detected():
    assert has_time_of_day("{{ strftime_now('%Y-%m-%d %H:%M') }}")
    assert not has_time_of_day("{{ strftime_now('%Y-%m-%d') }}{%Set %}")
