"""Errors that the command line reports as a message and an exit code."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


class GradmeshError(Exception):
    """A run or an operation failed."""

    exit_code = 1


class InputError(GradmeshError):
    """A file or an argument is invalid. The message names the file, the key and the remedy."""

    exit_code = 2


class DivergenceError(GradmeshError):
    """Training keeps giving non-finite or out-of-range values. A restart would repeat them."""

    exit_code = 4


@contextmanager
def prefix_errors(source: Path | str) -> Iterator[None]:
    """Put `source` before the message of an InputError."""
    try:
        yield
    except InputError as error:
        raise InputError(f"{source}: {error}") from None
