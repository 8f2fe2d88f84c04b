"""Decides which files of a directory shard are complete and valid."""

import os
from collections.abc import Callable
from pathlib import Path
from threading import Event

from gradmesh.data.csv_files import open_decompressed
from gradmesh.data.data_file import DataFile
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.file_history import (
    FileListing,
    FileSet,
    FileVersion,
    list_file_versions,
    read_file_version,
)
from gradmesh.data.files import is_parquet, translate_read_errors
from gradmesh.data.reader import encode_file
from gradmesh.errors import InputError


class FileScanner:
    """Accepts a file once two consecutive scans see the same version and every row encodes.

    Files of a table are complete once its log lists them. They change all at once or not at all,
    because a part of a commit would omit or repeat rows.

    Args:
        report_rejection: Called once for each invalid version, with a message without row values.
        cancellation: Ends a validation early.
    """

    def __init__(
        self,
        shard: Path,
        encoding: FeatureEncoding,
        report_rejection: Callable[[str], None],
        cancellation: Event,
    ) -> None:
        self._shard = shard
        self._encoding = encoding
        self._report_rejection = report_rejection
        self._cancellation = cancellation
        self._previous_files: FileSet = frozenset()
        self._verdicts: dict[tuple[FileVersion, bool], bool] = {}

    def scan_files(self, accepted_files: FileSet) -> FileListing | None:
        """Return the files to train on, or None if `accepted_files` stay in use."""
        files = list_file_versions(self._shard)
        previous_files, self._previous_files = self._previous_files, frozenset(files)
        self._verdicts = {key: value for key, value in self._verdicts.items() if key[0] in files}
        new_files = files.keys() - accepted_files
        skipped_files = {
            version
            for version in new_files
            if not (version.table_digest or version in previous_files)
            or not self._is_valid(version, files[version])
        }
        if any(version.table_digest for version in skipped_files):
            return None
        # Loaded rows stay in use while their file is being rewritten.
        has_removal = {file.name for file in accepted_files} - {file.name for file in files}
        if new_files == skipped_files and not has_removal:
            return None
        return {version: file for version, file in files.items() if version not in skipped_files}

    def _is_valid(self, version: FileVersion, file: DataFile) -> bool:
        # A change of permissions does not change the version, but it can make the file valid.
        key = (version, os.access(file.path, os.R_OK))
        if key not in self._verdicts:
            self._verdicts[key] = self._validate_file(version, file)
        return self._verdicts[key] and version == read_file_version(file)

    def _validate_file(self, version: FileVersion, file: DataFile) -> bool:
        try:
            _check_last_line(file.path, version.size)
            for _ in encode_file(file, self._encoding):
                if self._cancellation.is_set():
                    return False
        except InputError as error:
            consequence = (
                "No version of the table that has this file is used"
                if file.table_entry
                else "The file is not used until it changes"
            )
            self._report_rejection(f"{error}. {consequence}.")
            return False
        return True


def _check_last_line(path: Path, size: int) -> None:
    """Parquet and compressed files have trailers. Plain text shows truncation only by this."""
    if size == 0 or is_parquet(path):
        return
    with translate_read_errors(path), open_decompressed(path) as stream:
        if stream.seekable() and stream.read_at(1, size - 1) not in (b"\n", b"\r"):
            raise InputError(
                f"{path}: the last line has no line break, so the file may be truncated; "
                "copy it again, or add the line break"
            )
