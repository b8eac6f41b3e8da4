"""A chat template may put the date into the prompt, and a worker's date depends on its time zone."""

import re
from datetime import UTC, datetime, timedelta

_STRFTIME_CALL = re.compile(r"""strftime_now\(\s*["']([^"']+)""")
_VARIABLE_FORMATS = {"date_string": "%d %b %Y", "datetime": "%b %d %Y"}
"""llama-server passes these variables to every template."""
_TIME_DIRECTIVE = re.compile(r"%-?[cHIklMpRrSsTXZz]")
_UTC_OFFSET_HOURS = (-12, 0, 15)
"""The last is one more than any zone's, for a worker that continued the answer later."""


def _list_date_formats(chat_template: str) -> list[str]:
    variable_formats = [date_format for name, date_format in _VARIABLE_FORMATS.items() if name in chat_template]
    return [*_STRFTIME_CALL.findall(chat_template), *variable_formats]


def has_time_of_day(chat_template: str) -> bool:
    return any(map(_TIME_DIRECTIVE.search, _list_date_formats(chat_template)))


def list_dated_prompts(prompt: str, chat_template: str, created_at: int) -> list[str]:
    """Return each prompt that a worker may have built at `created_at`, given the one that this machine built now."""
    now = datetime.now()
    creation_time = datetime.fromtimestamp(created_at, UTC) if created_at else datetime.now(UTC)
    prompts = []
    for hours in _UTC_OFFSET_HOURS:
        text, local_time = prompt, creation_time + timedelta(hours=hours)
        for date_format in dict.fromkeys(_list_date_formats(chat_template)):
            text = text.replace(now.strftime(date_format), local_time.strftime(date_format), 1)
        prompts.append(text)
    return list(dict.fromkeys(prompts))
