"""Errors that the command line reports as a message and an exit code."""

import errno
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

# Any other error may pass without a change to the command, so a service should restart after it.
_PATH_ERRORS = {"ENOENT", "ENOTDIR", "EISDIR", "EEXIST", "EACCES", "EPERM", "ELOOP", "ENAMETOOLONG"}
_UNSUPPORTED_ERRORS = (errno.ENOSYS, errno.EOPNOTSUPP, errno.ENOLCK, errno.ENODEV)
_DISK_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EIO, *_UNSUPPORTED_ERRORS)


class GradmeshError(Exception):
    """A run or an operation failed."""

    exit_code = 1


class InputError(GradmeshError):
    """A file or an argument is invalid. The message names the file, the key and the remedy."""

    exit_code = 2


class ReadError(InputError):
    """A failure of the file system, which says nothing about the file's content."""

    def __init__(self, message: str, cause: Exception | None = None) -> None:
        super().__init__(message)
        if isinstance(cause, OSError) and not is_path_error(cause):
            self.exit_code = GradmeshError.exit_code


class DivergenceError(GradmeshError):
    """Training keeps giving non-finite or out-of-range values. A restart would repeat them."""

    exit_code = 4


def is_path_error(error: OSError) -> bool:
    return errno.errorcode.get(error.errno or 0) in _PATH_ERRORS


@contextmanager
def report_file_errors() -> Iterator[None]:
    """Turn an OSError of a file system into a `GradmeshError` with a remedy."""
    try:
        yield
    except OSError as error:
        if error.filename is None and error.errno not in _DISK_ERRORS:
            raise
        problem = f"{error.filename or 'cannot read or write'}: {error.strerror}"
        if is_path_error(error):
            raise InputError(f"{problem}; check the path and its permissions") from error
        remedy = "check the disk and its free space"
        if error.errno in (errno.EINVAL, *_UNSUPPORTED_ERRORS):
            remedy = "use a file system that supports locks, fsync and mmap, such as ext4 or XFS"
        raise GradmeshError(f"{problem}; {remedy}") from error


def find_os_error(error: BaseException) -> OSError | None:
    """Return the failed system call that a library reports as `error`, if any."""
    if not isinstance(error, OSError):
        return None
    if "AWS Error" in (text := str(error)) and not error.errno:
        causes = "ACCESS_DENIED", "ACCESS_KEY", "SIGNATURE", "storage class", "access tier"
        is_denied = any(cause in text for cause in causes)
        remedy = "the AWS credentials, AWS_REGION, AWS_ENDPOINT_URL and https_proxy apply"
        return OSError(errno.EACCES if is_denied else errno.EIO, f"{text} ({remedy})")
    # An object store's error has more than its errno.
    if str(error.filename).startswith("s3://"):
        return error
    # PyArrow drops the errno of fstat().
    number = errno.EIO if "error stat()ing file" in str(error) else error.errno
    # EINVAL comes from an offset in a corrupt file.
    return OSError(number, os.strerror(number)) if number and number != errno.EINVAL else None


def is_io_error(error: GradmeshError | None) -> bool:
    """Return whether `error` is a `ReadError` that no missing path or permission explains."""
    return isinstance(error, ReadError) and error.exit_code == GradmeshError.exit_code


@contextmanager
def translate_os_errors(path: Path) -> Iterator[None]:
    """Turn an OSError into a `ReadError` that names its file, or else `path`."""
    try:
        yield
    except OSError as error:
        cause = error if error.errno else find_os_error(error) or error
        raise ReadError(
            f"{error.filename or path}: {cause.strerror or cause}; check its permissions and file "
            "system",
            cause,
        ) from None


@contextmanager
def prefix_errors(source: Path | str) -> Iterator[None]:
    """Put `source` before the message of an InputError."""
    try:
        yield
    except InputError as error:
        error.args = (f"{source}: {error}",)
        raise
