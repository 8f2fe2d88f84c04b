"""A directory shard whose files change during training.

The batch of a step depends only on the seed, the step and the file set that `FileHistory` gives
for that step. A thread validates new files and loads the next sampler, so training never waits for
them. journal/growing-shards.md compares the alternatives.

The latest file set is always loaded, because the directory may no longer have its rows. It replaces
the sets of earlier steps after a restore, and if one of them cannot be loaded exactly.
"""

import logging
import math
import shutil
import time
from collections.abc import Callable
from concurrent.futures import CancelledError
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from threading import Lock, Thread
from typing import TypeVar

import xxhash
from msgspec.structs import replace

from gradmesh.data.batch import Batch
from gradmesh.data.config import DataConfig
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.file_history import FileHistory, FileListing, FileSet, list_file_versions
from gradmesh.data.file_scanner import FileScanner
from gradmesh.data.rejected_files import RejectedFiles, read_rejected_files, write_rejected_files
from gradmesh.data.row_roles import RowRoles
from gradmesh.data.sampler import ShardSampler, SourceReader
from gradmesh.data.scan_progress import STALL_TIMEOUT_SECONDS, PolledEvent, is_stalled
from gradmesh.data.shards import compute_sort_key
from gradmesh.data.time_window import find_window
from gradmesh.errors import GradmeshError, InputError, is_io_error
from gradmesh.objects import find_object
from gradmesh.paths import is_directory

_HISTORY_FILE_NAME = "shard-files.json"
_MAX_LISTED_NAMES = 5

# Takes the name of an event, its message and its level.
EventWriter = Callable[[str, str, int], None]
SourceType = TypeVar("SourceType")


def has_trained_file(path: Path, state_directory: Path) -> bool:
    """Return whether `path` has an unchanged file of the latest set in `state_directory`."""
    files = FileHistory(state_directory / _HISTORY_FILE_NAME).get_files()
    return is_directory(path) and not files.isdisjoint(list_file_versions(path).files)


@dataclass(frozen=True, eq=False)
class _Selection:
    """`prefixes` are the recorded versions that `listing` has replaced by longer ones."""

    listing: FileListing
    prefixes: FileSet
    sampler: ShardSampler
    cache_directory: Path

    @property
    def files(self) -> FileSet:
        return frozenset(self.listing)


class GrowingShard:
    """A `BatchSource` over the directory `path`. Call `read_batch` before any scan.

    Args:
        create_sampler: `ShardSampler` with all arguments bound but `cache_directory`, `files`,
            `cancellation`, `previous` and `config`.
        state_directory: Holds the file history.
        cache_directory: A directory private to this object.
        replay_step_count: The number of steps from the first `read_batch` on that an earlier
            process may have read. No scan changes their files. A step that precedes the
            latest change by more than this number indicates a restore.
        roles: Those that `create_sampler` has, because they determine which columns a file needs.

    Attributes:
        has_history: Whether an earlier process has recorded its files.
        prepare_sampler: A scan calls it with the sampler of changed files, before training does.
    """

    def __init__(
        self,
        path: Path,
        encoding: FeatureEncoding,
        create_sampler: Callable[..., ShardSampler],
        state_directory: Path,
        cache_directory: Path,
        write_event: EventWriter,
        replay_step_count: int = 0,
        config: DataConfig | None = None,
        roles: RowRoles | None = None,
    ) -> None:
        self._path = path = find_object(path) or path
        self._create_sampler = create_sampler
        self._config = config
        self._batch_size: int | None = None
        self._cache_directory = cache_directory
        self._write_event = write_event
        self._history = FileHistory(state_directory / _HISTORY_FILE_NAME, replay_step_count)
        if self._history.is_damaged:
            message = f"{_HISTORY_FILE_NAME} is damaged, so all of the shard's present files apply"
            write_event("damaged_record", message, logging.WARNING)
        self.has_history = not self._history.is_empty
        self._replay_steps: range | None = None
        self._closed = PolledEvent()
        reader = SourceReader(encoding, roles, config, self._closed)
        self._scanner = FileScanner(path, reader, self._report_rejection)
        # Held while a selection loads or is replaced, which includes all changes to the cache.
        self._lock = Lock()
        self._thread: Thread | None = None
        self._selection: _Selection | None = None
        self._latest_selection: _Selection | None = None
        self._next_selection: _Selection | None = None
        self._selected_steps = range(0)
        self._step_index = 0
        self._scan_problem = ""
        self._scan_count = self._failed_scan_count = 0
        # The cancellations that the scan in progress polls.
        self._scan_events: list[PolledEvent] = []
        self._is_stall_reported = False
        self._state_directory = state_directory
        self._rejected_files = read_rejected_files(state_directory)
        self._cancellation = PolledEvent()
        self.prepare_sampler: Callable[[ShardSampler], None] = lambda _: None

    @property
    def row_count(self) -> int:
        """The number of rows that the latest batch was drawn from."""
        return self._selection.sampler.row_count if self._selection else 0

    @property
    def rejected_files(self) -> RejectedFiles:
        """The files that are not trained on, and a lasting failure of the scans.

        A blocked scan cannot report itself, so this writes the event for it.
        """
        if not is_stalled(self._scan_events):
            self._is_stall_reported = False
            return self._rejected_files
        problem = _escape_text(
            f"{self._path}: a scan has made no progress for {STALL_TIMEOUT_SECONDS:g} s; check "
            "the shard's file system, object store or catalog"
        )
        if not self._is_stall_reported:
            self._is_stall_reported = True
            self._report_scan_failure(problem)
        return problem, *self._rejected_files

    def get_latest_sampler(self) -> ShardSampler:
        """Return the sampler of the latest file set, even while a step repeats earlier files."""
        assert self._latest_selection is not None
        return self._latest_selection.sampler

    def update_config(self, config: DataConfig) -> None:
        """Apply another window or label delay from the next `read_batch` and the next scan on."""
        self._config = config

    def update_batch_size(self, batch_size: int) -> None:
        self._batch_size = batch_size

    def extend_replay(self, step_count: int) -> None:
        """Raise `replay_step_count`, because a round has more steps than it had."""
        self._history.replay_step_count = max(self._history.replay_step_count, step_count)

    def has_removed_files(self, steps: range) -> bool:
        """With a window, any change can move it past rows, which counts as their removal."""
        if self._config and self._config.window is not None:
            return self._history.has_changed(steps)
        return self._history.has_removed_files(steps)

    def has_recently_removed_files(self) -> bool:
        """As `has_removed_files`, for the latest step and those that may be replayed before it."""
        stop = self._step_index + 1
        return self.has_removed_files(range(stop - self._history.replay_step_count - 1, stop))

    def read_batch(self, step_index: int) -> Batch:
        self._step_index = step_index
        if self._replay_steps is None:
            step_count = 0 if self._history.is_empty else self._history.replay_step_count
            self._replay_steps = range(step_index, step_index + step_count)
        if self._is_restored() and self._selection and self._selection is self._latest_selection:
            # No selection changes, so this step does not wait for a scan that holds `_lock`.
            self._record_files(self._selection)
            self._selected_steps = self._history.find_unchanged_steps(step_index)
        if self._is_change_due() or self._is_restored() or step_index not in self._selected_steps:
            with self._lock:
                self._update_selection()
        assert self._selection is not None
        try:
            if self._config:
                self._selection.sampler.update_config(self._config)
                self.get_latest_sampler().update_config(self._config)
            return self._read_current_batch(self._selection.sampler)
        except GradmeshError as error:
            with self._lock:
                selection = self._latest_selection
                if selection is None or selection is self._selection:
                    files = self._restore_latest_files()
                    if files.keys() == self._selection.files:
                        files = self._drop_invalid_files(files, error)
                    selection = self._load_valid_files(files)
                self._select_latest_files(selection)
        return self.read_batch(step_index)

    def start_scanning(self, interval_seconds: float) -> None:
        """Call `scan_directory` periodically on another thread, until `close`."""

        def scan_periodically() -> None:
            while not self._closed.wait(interval_seconds):
                self.scan_directory()

        self._thread = Thread(target=scan_periodically, name="scanner")
        self._thread.start()

    def scan_directory(self) -> None:
        """Prepare a changed file set, which the next `read_batch` starts to use."""
        if self._next_selection is not None:
            return
        self._scan_count += 1
        self._closed.polled_at = time.monotonic()
        self._scan_events = [self._closed]
        try:
            self._prepare_next_selection()
            if not self._scanner.is_delayed:
                self._scan_problem, self._failed_scan_count = "", 0
        except CancelledError:
            return
        except Exception as error:
            # A library's message can quote row values.
            problem = f"{self._path}: the scan raised {type(error).__name__}"
            problem = str(error) if isinstance(error, GradmeshError) else problem
            if problem != self._scan_problem:
                self._report_scan_failure(problem)
            self._scan_problem = problem
            self._failed_scan_count += 1
        finally:
            self._scan_events = []
        # The first scan validates no file, so the record of the previous process still holds.
        if self._scan_count > 1:
            self._update_rejected_files()

    def close(self) -> None:
        self._closed.set()
        self._cancellation.set()
        if self._thread:
            self._thread.join()
        self._close_selections()

    def _read_current_batch(self, sampler: ShardSampler) -> Batch:
        if self._batch_size:
            sampler.update_batch_size(self._batch_size)
        return sampler.read_batch(self._step_index)

    def _prepare_next_selection(self) -> None:
        accepted_files, latest = self._history.get_files(), self._latest_selection
        self._update_scanner_window()
        files = self._scanner.scan_files(accepted_files, latest.listing if latest else {})
        if files == {}:
            raise GradmeshError(f"{self._path} has no valid file; check that it is mounted")
        if files is None or files.keys() == accepted_files:
            return
        try:
            with self._lock:
                if accepted_files == self._history.get_files():
                    self._next_selection = self._load_files(files, is_scan=True)
        except InputError as error:
            # The next scan omits that file, which may have been outside the window so far.
            if is_io_error(error) or not self._scanner.reject_named_file(files, error):
                raise

    def _update_scanner_window(self) -> None:
        """The start of the sampler's window is outdated while it has another `_config`."""
        config, latest = self._config, self._latest_selection
        newest_time = latest.sampler.window_rows.newest_time if latest else None
        start = find_window(newest_time, config).start if config and newest_time else -math.inf
        self._scanner.update_window(config, start)

    def _is_change_due(self) -> bool:
        is_replay = self._step_index in (self._replay_steps or ())
        is_empty = self._selection is not None and not self.row_count
        return self._next_selection is not None and (is_empty or not is_replay)

    def _is_restored(self) -> bool:
        # Before `start_scanning`, the selection of validation rows may read the first steps again.
        first_replay_step = self._history.last_change_step_index - self._history.replay_step_count
        return self._thread is not None and self._step_index < first_replay_step

    def _update_selection(self) -> None:
        if self._next_selection is not None and self._is_change_due():
            self._select_latest_files(self._next_selection)
            return
        latest = self._latest_selection or self._load_initial_files()
        self._latest_selection = latest
        is_history_valid = latest.files == self._history.get_files() and not self._is_restored()
        selection = self._load_step_files(latest) if is_history_valid else None
        if selection:
            self._select_files(selection, latest)
        # The job repairs steps without rows, so replaying them without rows would repair nothing.
        if not selection or (latest.sampler.row_count and not selection.sampler.row_count):
            self._select_latest_files(latest)

    def _load_initial_files(self) -> _Selection:
        """A worker without rows exits before its first scan, so it takes new files at once."""
        selection = self._load_valid_files(self._restore_latest_files())
        if selection.sampler.row_count or not (files := self._scanner.list_valid_files()):
            return selection
        selection.sampler.close()
        return self._load_files(files)

    def _load_valid_files(self, files: FileListing) -> _Selection:
        while True:
            try:
                return self._load_files(files)
            except InputError as error:
                files = self._drop_invalid_files(files, error)

    def _drop_invalid_files(self, files: FileListing, error: GradmeshError) -> FileListing:
        if not isinstance(error, InputError) or is_io_error(error):
            raise error
        self._update_scanner_window()
        valid_files = self._scanner.drop_invalid_files(files, error)
        self._update_rejected_files()
        return valid_files

    def _update_rejected_files(self) -> None:
        problems = self._scanner.list_rejections()
        # A failure that an invalid file causes names that file.
        subjects = tuple(problem.partition(": ")[0] + ": " for problem in problems)
        if self._failed_scan_count > 1 and not self._scan_problem.startswith(subjects):
            problems.insert(0, self._scan_problem)
        if selection := self._next_selection or self._latest_selection:
            for problem in selection.sampler.window_rows.problems:
                problems.append(problem)
                if _escape_text(problem) not in self._rejected_files:
                    self._report_rejection(problem)
        if (messages := tuple(map(_escape_text, problems))) != self._rejected_files:
            self._rejected_files = messages
            write_rejected_files(self._state_directory, messages)

    def _restore_latest_files(self) -> FileListing:
        history, scanner = self._history, self._scanner
        if history.is_empty:
            files = scanner.list_files()
        else:
            records = history.get_files(), history.get_tail_digests(), history.get_table_entries()
            files = scanner.restore_files(*records)
            history.complete_records(files, scanner.get_tail_digests())
        if scanner.list_rejections():
            self._update_rejected_files()
        return files

    def _load_step_files(self, latest: _Selection) -> _Selection | None:
        """Return None if the current step has no recorded set that can be loaded exactly."""
        if self._history.is_empty:
            return None
        if (files := self._history.get_files(self._step_index)) == latest.files:
            return latest
        with suppress(GradmeshError):
            listing = self._scanner.find_files(files, self._history.get_tail_digests())
            if listing.keys() == files:
                return self._load_files(listing)
        return None

    def _load_files(self, listing: FileListing, *, is_scan: bool = False) -> _Selection:
        versions = sorted(listing, key=lambda version: compute_sort_key(version.name))
        files = [replace(listing[version], modified_ns=version.modified_ns) for version in versions]
        identity = ascii(versions)
        cache_directory = self._cache_directory / xxhash.xxh3_64_hexdigest(identity.encode())
        previous = self._latest_selection.sampler if self._latest_selection else None
        self._cancellation = cancellation = PolledEvent()
        if is_scan:
            self._scan_events = [self._closed, cancellation]
        if self._closed.is_set():
            raise CancelledError
        prefixes = self._scanner.find_prefixes(listing, self._history.get_tail_digests())
        with ExitStack() as cleanup:
            try:
                sampler = self._create_sampler(
                    cache_directory,
                    files=files,
                    cancellation=cancellation,
                    previous=previous,
                    config=self._config,
                )
                cleanup.callback(sampler.close)
                self._read_current_batch(sampler)
                if is_scan:
                    self.prepare_sampler(sampler)
                    self._read_current_batch(sampler)
            except GradmeshError:
                cleanup.close()
                shutil.rmtree(cache_directory, ignore_errors=True)
                raise
            cleanup.pop_all()
        return _Selection(listing, prefixes, sampler, cache_directory)

    def _select_latest_files(self, selection: _Selection) -> None:
        """Record and use `selection` for the current step and every later one."""
        self._record_files(selection)
        self._select_files(selection, selection)

    def _record_files(self, selection: _Selection) -> None:
        previous_files, is_first = self._history.get_files(self._step_index), self._history.is_empty
        step_index, digests = 0 if is_first else self._step_index, self._scanner.get_tail_digests()
        self._history.record_files(step_index, selection.listing, digests, selection.prefixes)
        if not is_first and selection.files != previous_files:
            self._report_change(previous_files, selection)

    def _select_files(self, selection: _Selection, latest: _Selection) -> None:
        self._close_selections(selection, latest)
        self._selection, self._latest_selection, self._next_selection = selection, latest, None
        self._selected_steps = self._history.find_unchanged_steps(self._step_index)
        used_directories = {selection.cache_directory, latest.cache_directory}
        for directory in set(self._cache_directory.glob("*")) - used_directories:
            shutil.rmtree(directory, ignore_errors=True)

    def _close_selections(self, *retained: _Selection) -> None:
        selections = filter(None, (self._selection, self._latest_selection, self._next_selection))
        for selection in set(selections).difference(retained):
            selection.sampler.close()

    def _report_change(self, previous_files: FileSet, selection: _Selection) -> None:
        added = sorted(file.name for file in selection.files - previous_files)
        removed = sorted(file.name for file in previous_files - selection.files)
        message = f"{self._path}: {selection.sampler.row_count} rows from step {self._step_index}"
        for verb, names in (("added", added), ("removed", removed)):
            if names:
                message += f"; {verb} {len(names)} files: {', '.join(names[:_MAX_LISTED_NAMES])}"
        self._write_event("shard_changed", message, logging.WARNING if removed else logging.INFO)

    def _report_rejection(self, message: str) -> None:
        self._write_event("file_rejected", message, logging.WARNING)

    def _report_scan_failure(self, problem: str) -> None:
        message = f"{problem}. Training continues on the previous files."
        self._write_event("shard_scan_failed", message, logging.WARNING)


def _escape_text(text: str) -> str:
    """A file name need not be valid UTF-8."""
    return text.encode(errors="backslashreplace").decode()


def get_latest_sampler(shard: SourceType | GrowingShard) -> SourceType | ShardSampler:
    """The result is another object after each change of files."""
    return shard.get_latest_sampler() if isinstance(shard, GrowingShard) else shard
