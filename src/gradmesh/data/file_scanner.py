"""Decides which files of a directory shard are complete and valid."""

import copy
import math
import re
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import CancelledError
from pathlib import Path

from msgspec.structs import replace

from gradmesh.data.config import DataConfig
from gradmesh.data.data_file import DataFile
from gradmesh.data.file_history import (
    FileListing,
    FileSet,
    FileVersion,
    TailDigests,
    list_file_versions,
    read_file_version,
)
from gradmesh.data.file_prefixes import (
    FileIdentity,
    begins_with,
    has_line_break,
    is_empty,
    read_identity,
    suppress_content_errors,
)
from gradmesh.data.files import is_parquet
from gradmesh.data.reader import check_columns
from gradmesh.data.sampler import SourceReader
from gradmesh.data.tables.snapshot import TableEntry
from gradmesh.data.time_window import list_sources_since
from gradmesh.errors import GradmeshError, InputError, ReadError, is_io_error

# A file that may become the replacement of accepted rows delays other changes for this many scans.
_MAX_REWRITE_SCAN_COUNT = 10
# After an invalid file, `drop_invalid_files` validates this many bytes of valid files.
_MAX_SEARCHED_BYTES = 256 << 20
_DELAY_CONSEQUENCE = f"other changes wait for it, for up to {_MAX_REWRITE_SCAN_COUNT} scans"


class FileScanner:
    """Accepts a file once two consecutive scans see the same version and every row encodes.

    An accepted version stays in use until its file is deleted or has a valid replacement. If the
    file has grown, that version is its first `size` bytes.

    Files of a table are complete once its log lists them. They change all at once or not at all,
    because a part of a commit would omit or repeat rows.

    Args:
        reader: Decides which rows are valid. Its `cancellation` ends a validation early.
        report_rejection: Called once for each invalid version, with a message without row values.

    Attributes:
        is_delayed: Whether the latest scan has postponed a change, without trying it.
    """

    def __init__(
        self, shard: Path, reader: SourceReader, report_rejection: Callable[[str], None]
    ) -> None:
        self._shard = shard
        self._reader = reader
        self._report_rejection = report_rejection
        self._window_start = -math.inf
        self._previous_files: FileSet = frozenset()
        self.is_delayed = False
        self._verdicts: dict[FileVersion, InputError | None] = {}
        # The rejected versions that are validated again, because the window has changed.
        self._outdated_verdicts: set[FileVersion] = set()
        self._listing_problems: list[str] = []
        self._identities: dict[FileVersion, FileIdentity] = {}
        # By file name: the number of consecutive scans that found a rewrite still changing.
        self._rewrite_scan_counts: dict[str, int] = {}
        # The number of consecutive scans that found no usable replacement of removed files.
        self._removal_scan_count = 0

    def update_window(self, config: DataConfig | None, start: float) -> None:
        """Validate the rows from the time `start` on, with the label delay of `config`."""
        if (config, start) != (self._reader.config, self._window_start):
            self._reader, self._window_start = self._reader._replace(config=config), start
            self._outdated_verdicts = {v for v, error in self._verdicts.copy().items() if error}

    def list_files(
        self, accepted_files: FileSet = frozenset(), *, is_scan: bool = False
    ) -> FileListing:
        """Return the current files, valid or not.

        Args:
            is_scan: Raise InputError if a part of the shard is unknown and has `accepted_files`.
        """
        files, unknown_parts, links = list_file_versions(self._shard, self._check_cancellation)
        for prefix, message in unknown_parts.items():
            is_in_use = is_scan and any(v.name.startswith(prefix) for v in accepted_files)
            if is_in_use or not files:
                raise InputError(message)
        problems = [*unknown_parts.values(), *links]
        for message in sorted(set(problems).difference(self._listing_problems)):
            self._report_rejection(f"{message}.")
        self._listing_problems = problems
        self._update_identities(accepted_files, files)
        return files

    def scan_files(self, accepted_files: FileSet, loaded_files: FileListing) -> FileListing | None:
        """Return the files to train on, or None if `accepted_files` stay in use.

        Args:
            loaded_files: Those in use. A table whose new version is invalid keeps its part of them.

        Raises:
            InputError: Loading the change would lose the rows of an overwritten file.
        """
        files = self.list_files(accepted_files, is_scan=True)
        # `restore_files` may replace the attribute on another thread.
        identities = defaultdict(lambda: FileIdentity(0, 0), self._identities)
        was_delayed, self.is_delayed = self.is_delayed, False
        previous_files, self._previous_files = self._previous_files, frozenset(files)
        self._verdicts = {
            v: error
            for v, error in self._verdicts.copy().items()
            if v in files or v in accepted_files
        }
        recorded_files = accepted_files
        accepted_files = frozenset(v for v in accepted_files if not self._verdicts.get(v))
        accepted = {version.name: version for version in accepted_files}
        new_files = files.keys() - accepted_files
        # A rotation has moved the rows of a shorter file, so that file may be empty.
        replaced = {
            version: old
            for version in new_files
            if (old := accepted.get(version.name))
            if version.size >= old.size
            or not any(begins_with(files[new], old.size, identities[old]) for new in new_files)
        }
        skipped_files = {
            version
            for version in new_files
            if not (version.table_digest or version in previous_files)
            or not self._is_valid(version, files[version], replaced.get(version))
        }
        self._rewrite_scan_counts = {
            version.name: self._rewrite_scan_counts.get(version.name, 0) + 1
            for version in skipped_files - previous_files
        }
        if prefixes := tuple({files[v].table_prefix for v in skipped_files if v.table_digest}):
            kept = {v: file for v, file in loaded_files.items() if v.name.startswith(prefixes)}
            # After a vacuum, only the present sampler has the whole previous version.
            existing = {v for v, file in kept.items() if v in files or v == read_file_version(file)}
            expected = {v for v in recorded_files if v.name.startswith(prefixes)}
            if existing & accepted_files != expected:
                return None
            files = {v: file for v, file in files.items() if not v.name.startswith(prefixes)}
            new_files, skipped_files = new_files & files.keys(), skipped_files & files.keys()
            files |= kept
        if new_files == skipped_files and accepted.keys() <= {file.name for file in files}:
            return None
        # A removal waits one scan for new names, which may hold its rows after a compaction.
        names, previous_names = ({file.name for file in scan} for scan in (files, previous_files))
        is_compaction = (
            (previous_names or accepted.keys()) - names
        ) & accepted.keys() and skipped_files - previous_files
        if is_compaction and not was_delayed:
            self.is_delayed = True
            return None

        added = [files[version] for version in new_files - skipped_files]
        skipped = {version: files.pop(version) for version in skipped_files}
        for version, file in skipped.items():
            if (old := accepted.get(version.name)) is None:
                continue
            is_appended = begins_with(file, old.size, identities[old])
            if is_appended and self._has_valid_prefix(file, version.size, old.size):
                files[old] = replace(file, byte_count=old.size)
            elif any(begins_with(other, old.size, identities[old]) for other in added):
                # The new log may never have the same size in two scans.
                with suppress_content_errors():
                    self._check_file(file, None)
                    files[version] = file
            elif identities[old].inode != identities[version].inode or self._verdicts.get(version):
                # A file that is replaced by a rename is complete at once.
                if self._is_valid(version, file, replaced.get(version)):
                    files[version] = file
                # The rows of an invalid file may have moved into an added one, in any format.
                elif not (added and self._verdicts.get(version)):
                    files[old] = replace(file, byte_count=old.size, is_overwritten=True)
            elif self._rewrite_scan_counts.get(version.name, 0) > _MAX_REWRITE_SCAN_COUNT:
                files[old] = replace(file, byte_count=old.size, is_overwritten=True)
            else:
                raise InputError(f"{file}: the file is being overwritten; {_DELAY_CONSEQUENCE}")
        missing = {old: identities[old] for old in accepted_files - files.keys()}
        # A compaction or rotation may have moved the missing rows into a file that is unusable.
        problems = [str(e) for e in map(self._verdicts.get, skipped) if missing and is_io_error(e)]
        problems += (
            f"{skipped[version]}: the file has the rows of {old.name}, and is invalid or still "
            "changing"
            for old, version in self._keep_rotated_rows(files, missing, added, skipped)
        )
        self._removal_scan_count = self._removal_scan_count + 1 if problems else 0
        if problems and self._removal_scan_count <= _MAX_REWRITE_SCAN_COUNT:
            raise InputError(f"{problems[0]}; {_DELAY_CONSEQUENCE}")
        return files

    def get_tail_digests(self) -> TailDigests:
        """Return the digests that `restore_files` needs, for the versions of the latest listing."""
        identities = self._identities.copy()
        return {version: identity.tail_digest for version, identity in identities.items()}

    def find_files(self, versions: FileSet, tail_digests: TailDigests) -> FileListing:
        """Return those of `versions` that the shard still has, possibly as a prefix of a file."""
        return self._match_files(list_file_versions(self._shard).files, versions, tail_digests)

    def find_prefixes(self, files: FileListing, tail_digests: TailDigests) -> FileSet:
        """Return the keys of `tail_digests` that the file of the same name still begins with."""
        versions = {version.name: version for version in files}
        return frozenset(
            old
            for old, digest in tail_digests.items()
            if (new := versions.get(old.name))
            and old not in files
            and (new.size >= old.size and new.table_digest == old.table_digest)
            and read_identity(files[new].path, old.size).tail_digest == digest
        )

    def restore_files(
        self, accepted_files: FileSet, tail_digests: TailDigests, entries: dict[str, TableEntry]
    ) -> FileListing:
        """Return `accepted_files` to load again, with replacements for those that are gone.

        Args:
            entries: Those of the accepted files of tables. They apply while all these files exist.

        Raises:
            InputError: No file is valid, or an I/O error hides which are.
        """
        table_files = (DataFile(self._shard, *item) for item in entries.items())
        existing = {version: file for file in table_files if (version := read_file_version(file))}
        recorded = self._match_files(existing, accepted_files, tail_digests)
        if recorded and recorded.keys() == accepted_files:
            self._update_identities(accepted_files, recorded)
            return recorded
        files = self.list_files(accepted_files)
        if recorded and len(recorded) == len(entries):
            files = {v: file for v, file in files.items() if not file.table_entry} | recorded
        accepted = {version.name: version for version in accepted_files}
        restored = self._match_files(files, accepted_files, tail_digests)
        if len(restored) == len(accepted):
            return restored
        names = {version.name for version in restored}
        new_files = {version: file for version, file in files.items() if version.name not in names}
        # A compaction or rotation may have moved the missing rows into any of the new files.
        problem = InputError(f"{self._shard} has no valid file; check that it is mounted")
        skipped: FileListing = {}
        for version, file in new_files.items():
            try:
                if not file.table_entry:
                    self._check_file(file, accepted.get(version.name))
                restored[version] = file
            except InputError as error:
                if is_io_error(error):
                    raise
                if version.name in accepted:
                    self._reject_file(version, file, error)
                if not isinstance(error, ReadError):
                    skipped[version] = file
                problem = error
        valid_files = [file for version, file in new_files.items() if version in restored]
        candidates = [*valid_files, *skipped.values()] if skipped else []
        missing = {
            old: FileIdentity(0, tail_digests.get(old) or self._infer_tail_digest(old, candidates))
            for old in accepted_files - restored.keys()
        }
        for _, version in self._keep_rotated_rows(restored, missing, valid_files, skipped):
            self._is_valid(version, skipped[version], None)
        if not restored:
            raise problem
        return restored

    def list_valid_files(self) -> FileListing:
        """Return the current files that are valid, also if they are still growing."""
        valid_files = {}
        for version, file in self.list_files().items():
            with suppress_content_errors():
                if not file.table_entry:
                    self._check_file(file, None)
                valid_files[version] = file
        return valid_files

    def drop_invalid_files(self, files: FileListing, error: InputError) -> FileListing:
        """Return `files` without the invalid ones, after reading them has raised `error`.

        A start takes files without validation, because a shard can have terabytes. So only the file
        that `error` names is validated, with the next newer ones, which may have the same fault.

        Raises:
            InputError: `error`, if no file or every file is invalid.
        """
        valid_files, searched_bytes, min_modified_ns = dict(files), 0, -math.inf
        if named := self.reject_named_file(files, error):
            del valid_files[named]
            min_modified_ns = named.modified_ns
        for version in sorted(valid_files, key=lambda version: version.modified_ns):
            if version.modified_ns < min_modified_ns or searched_bytes > _MAX_SEARCHED_BYTES:
                continue
            if rejection := self._find_content_error(files[version]):
                self._reject_file(version, valid_files.pop(version), rejection)
            else:
                searched_bytes += version.size
        if len(valid_files) in (0, len(files)):
            raise error
        return valid_files

    def reject_named_file(self, files: FileListing, error: InputError) -> FileVersion | None:
        """Reject and return the one of `files` for which a sampler has raised `error`, if any."""
        for version, file in files.items():
            if str(error).startswith(f"{file}: "):
                # A sampler can read parts of a file, and then numbers their rows differently.
                self._reject_file(version, file, self._find_content_error(file) or error)
                return version
        return None

    def list_rejections(self) -> list[str]:
        """Return the message for each invalid file of the latest listing."""
        messages = [str(error) for error in self._verdicts.copy().values() if error]
        return sorted([*messages, *self._listing_problems])

    def _update_identities(self, accepted_files: FileSet, files: FileListing) -> None:
        identities = {}
        for version in accepted_files.union(files):
            self._check_cancellation()
            try:
                identities[version] = self._identities.get(version) or read_identity(
                    self._shard / version.name, version.size
                )
            except ReadError as error:
                # A read of the file's rows reports the error, and the next scan retries.
                if is_io_error(error) and version not in files:
                    raise
        self._identities = identities

    def _find_content_error(self, file: DataFile) -> InputError | None:
        try:
            self._check_rows(file)
        except InputError as error:
            if is_io_error(error):
                raise
            return error
        return None

    def _match_files(
        self, files: FileListing, accepted_files: FileSet, tail_digests: TailDigests
    ) -> FileListing:
        accepted = {version.name: version for version in accepted_files}
        restored: FileListing = {}
        for version, file in files.items():
            old = accepted.get(version.name)
            if old is None or old.table_digest != version.table_digest:
                continue
            # A copy of a shard has other modification times. A scan validates it again.
            with suppress_content_errors():
                if old == version or (
                    tail_digests.get(old, 0) in (0, read_identity(file.path, old.size).tail_digest)
                    and (
                        old.size == version.size
                        or self._has_valid_prefix(file, version.size, old.size)
                    )
                ):
                    restored[old] = replace(file, byte_count=old.size)
        return restored

    def _infer_tail_digest(self, old: FileVersion, candidates: list[DataFile]) -> int:
        """Return the digest that releases before 0.5.0 did not store, or 0 if `old` was deleted.

        A rotation extends the stem of `old.name` or creates that name again, and the rotated file
        begins with `old.size` bytes of valid rows.
        """
        is_recreated = any(file.name == old.name for file in candidates)
        pattern = re.escape(Path(old.name).name.partition(".")[0]) + r"[\W_]"
        for file in candidates:
            has_rotated_name = is_recreated or re.match(pattern, file.path.name)
            if has_rotated_name and self._has_valid_prefix(file, file.byte_count or 0, old.size):
                return read_identity(file.path, old.size).tail_digest
        return 0

    def _keep_rotated_rows(
        self,
        files: FileListing,
        missing: dict[FileVersion, FileIdentity],
        added: list[DataFile],
        skipped: FileListing,
    ) -> list[tuple[FileVersion, FileVersion]]:
        """Add to `files` each `missing` version that is a prefix of only a `skipped` file.

        Returns:
            The pairs of a missing and a skipped version whose prefix is compressed, so unusable.
        """
        compressed = []
        for old, identity in sorted(missing.items(), key=lambda item: -item[0].size):
            for version, file in skipped.items():
                if (
                    all(version.name != other.name for other in files)
                    and begins_with(file, old.size, identity)
                    and not any(begins_with(other, old.size, identity) for other in added)
                ):
                    found = read_identity(file.path, old.size)
                    if found.tail_digest == identity.tail_digest:
                        prefix = replace(old, name=version.name)
                        files[prefix] = replace(file, byte_count=old.size)
                        self._identities[prefix] = found
                    else:
                        compressed.append((old, version))
                    break
        return compressed

    def _is_valid(self, version: FileVersion, file: DataFile, accepted: FileVersion | None) -> bool:
        is_known = version in self._verdicts and version not in self._outdated_verdicts
        if not is_known or isinstance(self._verdicts[version], ReadError):
            try:
                self._check_file(file, accepted)
                self._verdicts[version] = None
                self._outdated_verdicts.discard(version)
            except InputError as error:
                self._reject_file(version, file, error)
        return not self._verdicts.get(version) and version == read_file_version(file)

    def _reject_file(self, version: FileVersion, file: DataFile, error: InputError) -> None:
        # The next scan sees a deletion that has interrupted this one.
        if isinstance(error, ReadError) and not (file.table_entry or read_file_version(file)):
            self._verdicts.pop(version, None)
            return
        if str(error) != str(self._verdicts.get(version)):
            self._report_rejection(f"{error}. {_describe_consequence(file, error)}.")
        # The traceback would retain the file's rows.
        self._verdicts[version] = copy.copy(error)
        self._outdated_verdicts.discard(version)

    def _check_file(self, file: DataFile, accepted: FileVersion | None) -> None:
        """A file with the size of its `accepted` version is not truncated, however it ends."""
        size = file.byte_count or 0
        if accepted and accepted.size != size and is_empty(file):
            raise InputError(
                f"{file}: the file has become empty, so an overwrite may have failed; write it "
                "again, with only its header if it has no rows, or delete it"
            )
        if not (accepted and accepted.size == size) and not has_line_break(file, size - 1, size):
            raise InputError(
                f"{file}: the last line has no line break, so the file may be truncated; "
                "copy it again, or add the line break"
            )
        if accepted and accepted.size != size:
            check_columns(file, self._reader.encoding, self._reader.config)
        self._check_rows(file)

    def _has_valid_prefix(self, file: DataFile, size: int, prefix_size: int) -> bool:
        try:
            if size == prefix_size or (
                size > prefix_size
                and not is_parquet(file.path)
                and has_line_break(file, prefix_size - 1, prefix_size + 1)
            ):
                self._check_rows(replace(file, byte_count=prefix_size))
                return True
        except InputError as error:
            if isinstance(error, ReadError):
                raise
        return False

    def _check_rows(self, file: DataFile) -> None:
        try:
            for source in list_sources_since(file, self._reader.config, self._window_start):
                for _ in self._reader.encode_source(source):
                    pass
        except (GradmeshError, CancelledError, MemoryError):
            raise
        except Exception as error:
            # The library's message can quote row values.
            raise ReadError(
                f"{file}: reading it raised {type(error).__name__}; export it again"
            ) from None

    def _check_cancellation(self) -> None:
        if self._reader.cancellation.is_set():
            raise CancelledError


def _describe_consequence(file: DataFile, error: InputError) -> str:
    if isinstance(error, ReadError):
        return "The file is read again in each scan"
    if file.table_entry:
        return "No version of the table that has this file is used"
    return "The file is not used until it changes"
