"""Errors that the command line reports as a message and an exit code."""


class GradmeshError(Exception):
    """A run or an operation failed."""

    exit_code = 1


class InputError(GradmeshError):
    """A file or an argument is invalid. The message names the file, the key and the remedy."""

    exit_code = 2
