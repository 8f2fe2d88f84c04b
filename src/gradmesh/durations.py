"""Durations in a job file, such as "30d"."""

import re

_DURATION = re.compile(r"([0-9]{1,9}(?:\.[0-9]+)?) ?([smhdw])")
_UNIT_SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 86_400, "w": 604_800}


def parse_duration(key: str, text: str) -> float:
    """Return the seconds in `text`, the value of the job's `key`, or raise ValueError."""
    if not (match := _DURATION.fullmatch(text.strip())):
        raise ValueError(
            f'{key} = "{text}" is not a duration; write a number and one of the units s, m, h, d '
            'and w, such as "30d"'
        )
    return float(match[1]) * _UNIT_SECONDS[match[2]]
