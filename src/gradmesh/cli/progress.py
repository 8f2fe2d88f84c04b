"""The progress display of `train` and `demo`. It goes to standard error."""

import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn, TimeRemainingColumn

from gradmesh.launcher.launcher import LaunchListener, RunProgress

_REFRESH_SECONDS = 0.1
_LINE_COUNT = 10
_MAX_LINE_INTERVAL_SECONDS = 30.0


@contextmanager
def open_display() -> Iterator[LaunchListener]:
    """Yield a progress bar on a terminal, and plain lines otherwise."""
    if not sys.stderr.isatty():
        yield _LineDisplay()
        return
    # The launcher forks, so the bar has no refresh thread.
    bar = Progress(
        BarColumn(),
        TextColumn("{task.description}", markup=False),
        TimeRemainingColumn(),
        console=Console(stderr=True, markup=False, highlight=False, emoji=False),
        auto_refresh=False,
        redirect_stdout=False,
        redirect_stderr=False,
    )
    with bar:
        yield _BarDisplay(bar)


class _LineDisplay(LaunchListener):
    def __init__(self) -> None:
        self._line_index = -1
        self._printed_at = 0.0

    def show_progress(self, progress: RunProgress) -> None:
        line_index = (
            _LINE_COUNT * progress.round // total if (total := progress.total_rounds) else 0
        )
        is_overdue = time.monotonic() - self._printed_at > _MAX_LINE_INTERVAL_SECONDS
        if line_index > self._line_index or is_overdue:
            self._line_index, self._printed_at = line_index, time.monotonic()
            self.show_event(_describe_progress(progress))

    def show_event(self, message: str) -> None:
        # A closed pipe must not end the run.
        with suppress(BrokenPipeError):
            print(message, file=sys.stderr, flush=True)


class _BarDisplay(LaunchListener):
    def __init__(self, bar: Progress) -> None:
        self._bar = bar
        self._task = bar.add_task("checking the job and its shards", total=None)
        self._refreshed_at = 0.0
        bar.refresh()

    def show_progress(self, progress: RunProgress) -> None:
        self._bar.update(
            self._task,
            description=_describe_progress(progress),
            completed=progress.round,
            total=progress.total_rounds,
        )
        if time.monotonic() - self._refreshed_at > _REFRESH_SECONDS:
            self._refreshed_at = time.monotonic()
            self._bar.refresh()

    def show_event(self, message: str) -> None:
        self._bar.console.print(message)


def _describe_progress(progress: RunProgress) -> str:
    loss = "" if progress.loss is None else f", training loss {progress.loss:.4f}"
    total = f"/{progress.total_rounds}" if progress.total_rounds else ""
    return (
        f"round {progress.round}{total}, "
        f"{progress.running_count}/{progress.worker_count} workers{loss}"
    )
