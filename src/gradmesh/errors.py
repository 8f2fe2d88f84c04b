"""Errors that the command line reports as a message and an exit code."""

import errno
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

# Any other error may pass without a change to the command, so a service should restart after it.
_PATH_ERRORS = {"ENOENT", "ENOTDIR", "EISDIR", "EEXIST", "EACCES", "EPERM", "ELOOP", "ENAMETOOLONG"}


class GradmeshError(Exception):
    """A run or an operation failed."""

    exit_code = 1


class InputError(GradmeshError):
    """A file or an argument is invalid. The message names the file, the key and the remedy."""

    exit_code = 2


class ReadError(InputError):
    """A failure of the file system, which says nothing about the file's content."""

    def __init__(self, message: str, cause: OSError | None = None) -> None:
        super().__init__(message)
        if cause is not None and not is_path_error(cause):
            self.exit_code = GradmeshError.exit_code


class DivergenceError(GradmeshError):
    """Training keeps giving non-finite or out-of-range values. A restart would repeat them."""

    exit_code = 4


def is_path_error(error: OSError) -> bool:
    return errno.errorcode.get(error.errno or 0) in _PATH_ERRORS


@contextmanager
def prefix_errors(source: Path | str) -> Iterator[None]:
    """Put `source` before the message of an InputError."""
    try:
        yield
    except InputError as error:
        error.args = (f"{source}: {error}",)
        raise
