"""Refuses to resume a run whose job file or shards have changed. Shards may have moved."""

import dataclasses
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

import msgspec

from gradmesh.client.run_directory import (
    FileFingerprint,
    RunDirectory,
    RunRecord,
    create_run_record,
    fingerprint_file,
    get_relative_name,
)
from gradmesh.data.replaced_rows import TimedRows, find_replaced_files, sample_due_rows
from gradmesh.data.shard_fingerprint import FileDigest, find_digests
from gradmesh.data.shards import find_shards, list_data_files, list_files
from gradmesh.data.tables.snapshot import find_table
from gradmesh.errors import InputError, prefix_errors
from gradmesh.job import Job
from gradmesh.launcher.job_changes import describe_job_changes
from gradmesh.paths import (
    is_directory,
    is_regular_file,
    list_children,
    path_exists,
    resolve_directories,
    resolve_path,
)
from gradmesh.provisioning.kit import Kit, SignedShard, load_kit
from gradmesh.provisioning.manifest import Manifest
from gradmesh.provisioning.shard_identity import is_same_shard, matches_latest_start

_MAX_LISTED_DIFFERENCES = 10
# The start and each resumption read one chunk of this many files.
_SAMPLED_FILE_COUNT = 1024


def sample_shards(manifest: Manifest, shards: list[Path]) -> dict[int, dict[str, TimedRows]]:
    """Return `RunRecord.row_samples`, from each directory's last files."""
    config, count = manifest.job.data, -(-_SAMPLED_FILE_COUNT // len(shards))
    return {
        index: sample_due_rows(list_data_files(shard), count, manifest.encoding, config)
        for index, shard in enumerate(shards)
        if config.time_column and is_directory(shard)
    }


def check_run(job_path: Path, document: dict[str, Any], job: Job, run: RunDirectory) -> None:
    """Raise InputError with the differences, or record the shards' current paths."""
    previous = run.read_record()
    with prefix_errors(job_path):
        shards = find_shards(job.data, job_path.parent)
    added_shards = _locate_added_shards(run, previous, job_path.parent, shards)
    added_targets = set(map(resolve_path, added_shards.values()))
    if job.data.holdout and (job_path.parent / job.data.holdout).resolve() in added_targets:
        raise InputError(
            f"{job_path}: data.holdout is the shard of an added worker; name other rows"
        )
    shards = [shard for shard in shards if shard.resolve() not in added_targets]
    kit = load_kit(run.kits_directory)
    signed_shards = kit.get_signed_shards(with_former_members=True)
    former = {i: signed_shards.pop(i) for i in kit.create_membership().former_members}
    # `members update` has given these workers another path, so their first shards are unused.
    first_shards = dataclasses.replace(kit, signed_amendments=()).get_signed_shards()
    former |= {i: first_shards[i] for i in added_shards.keys() & first_shards.keys()}
    names = _assign_shards(run, previous, job_path, shards, former)
    expected = previous if names is None else _rename_shards(previous, names)
    shards = shards if names is None else [job_path.parent / name for name in names.values()]
    record = create_run_record(job_path, previous.job_document, shards, expected.files)
    differences = [
        *describe_job_changes(kit, previous.job_document, job, document),
        *_compare_shards(_drop_moved_files(expected, record, added_shards.values()), record),
        *_compare_added_shards(signed_shards, added_shards),
    ]
    paths = {i: job_path.parent / name for i, name in (names or {}).items()} | added_shards
    without_id = {i: name for i, name in (names or {}).items() if not signed_shards[i].location.id}
    differences = differences or [
        *_compare_directories(run, signed_shards, paths),
        *_compare_moved_tables(run, previous, record, without_id),
        *_compare_row_samples(kit, previous, job_path.parent, names or {}),
    ]
    if differences:
        raise InputError(
            f"{job_path} differs from the job that {run.path} was started with: "
            f"{'; '.join(differences[:_MAX_LISTED_DIFFERENCES])}. Undo the change to resume, "
            "accept a changed shard with `gradmesh members update` or a changed setting with "
            "`gradmesh set`, or choose another output directory."
        )
    all_names = dict(enumerate(previous.shards)) | (names or {})
    # Releases up to 0.4.0 also compare the files of former members, as after a downgrade.
    former_paths = {Path(name) for index, name in all_names.items() if index in former}
    former_files = {
        name: fingerprint
        for name, fingerprint in previous.files.items()
        if former_paths.intersection((Path(name), *Path(name).parents))
    }
    record = msgspec.structs.replace(
        record,
        shards=list(all_names.values()),
        files=former_files | record.files,
        row_samples=previous.row_samples,
    )
    for index, path in added_shards.items():
        if path != run.find_shard(index):
            run.link_shard(index, path)
    if record != previous:
        run.write_record(record)


def _locate_added_shards(
    run: RunDirectory, previous: RunRecord, job_directory: Path, shards: list[Path]
) -> dict[int, Path]:
    """They can move with the job file or with `shards`."""
    known_shards = {job_directory / name for name in previous.shards}
    paths, new_shards = {}, [shard for shard in shards if shard not in known_shards]
    for link in list_children(run.added_shards_directory):
        path = run.find_shard(int(link.name))
        candidates = [path, *_match_longest_suffix(path, new_shards)]
        if path.is_relative_to(previous.job_directory):
            candidates.insert(0, job_directory / path.relative_to(previous.job_directory))
        paths[int(link.name)] = resolve_directories(next(filter(path_exists, candidates), path))
    return paths


def _match_longest_suffix(path: Path, others: list[Path]) -> list[Path]:
    """Return the one path that shares more trailing parts with `path` than all others, if any."""
    for count in range(1, len(path.parts) + 1):
        others = [other for other in others if other.parts[-count:] == path.parts[-count:]]
        if len(others) == 1:
            return others
    return []


def _assign_shards(
    run: RunDirectory,
    previous: RunRecord,
    job_path: Path,
    shards: list[Path],
    former: dict[int, SignedShard],
) -> dict[int, str] | None:
    """Return the shards to compare by worker index, or None if they do not fit the members.

    Args:
        former: The shard of each former member.
    """
    names = [get_relative_name(job_path, shard) for shard in shards]
    members = {i: name for i, name in enumerate(previous.shards) if i not in former}
    former_names = set(previous.shards).difference(members.values())
    names = [name for name in names if name not in former_names]
    if len(names) > len(members):
        # The shards of removed workers may have moved with the others.
        paths = [Path(name) for name in names if name not in previous.shards]
        moved = {
            str(path)
            for i, name in enumerate(previous.shards)
            if name in former_names
            for path in _match_longest_suffix(Path(name), paths)
            if _may_be_shard(job_path.parent / path, former[i], run.get_state_directory(i))
        }
        names = [name for name in names if name not in moved]
    assigned = dict(zip(members, names, strict=False))
    is_reordered = any(
        name != members[i] and name in previous.shards for i, name in assigned.items()
    )
    return assigned if len(names) == len(members) and not is_reordered else None


def _rename_shards(previous: RunRecord, names: dict[int, str]) -> RunRecord:
    """Return the record that is expected under `names`. A file that has moved is read again."""
    known_names = set(previous.shards)
    renamed = {previous.shards[index]: name for index, name in names.items()}
    files = {}
    for name, fingerprint in previous.files.items():
        path = Path(name)
        if shard := next((str(p) for p in (path, *path.parents) if str(p) in known_names), None):
            if shard not in renamed:
                continue
            path = renamed[shard] / path.relative_to(shard)
        modified_ns = fingerprint.modified_ns if str(path) == name else -1
        files[str(path)] = msgspec.structs.replace(fingerprint, modified_ns=modified_ns)
    return msgspec.structs.replace(previous, shards=list(renamed.values()), files=files)


def _compare_shards(previous: RunRecord, record: RunRecord) -> list[str]:
    differences = [f"{name} was removed" for name in previous.files if name not in record.files]
    for name, fingerprint in record.files.items():
        if name not in previous.files:
            differences.append(f"{name} was added")
        elif fingerprint.digest != previous.files[name].digest:
            differences.append(f"the content of {name} changed")
        elif (
            fingerprint.is_size_only
            and previous.job_directory == record.job_directory
            and previous.files[name].modified_ns not in (-1, fingerprint.modified_ns)
        ):
            differences.append(f"{name} was modified, and its shard is too large to compare")
    if not differences and previous.shards != record.shards:
        differences.append("data.shards assigns the files to other workers")
    return differences


def _drop_moved_files(
    expected: RunRecord, record: RunRecord, added_shards: Collection[Path]
) -> RunRecord:
    """Return `expected` without the files that a split has moved to one of `added_shards`."""
    missing = {name: known for name, known in expected.files.items() if name not in record.files}
    sizes = {known.size for known in missing.values()}
    flags = {known.is_size_only for known in missing.values()}
    paths = (path for shard in filter(path_exists, added_shards) for path in list_files(shard))
    digests = {
        fingerprint_file(path, is_size_only=flag).digest
        for path in paths
        if sizes and path.stat().st_size in sizes
        for flag in flags
    }
    moved_names = {name for name, known in missing.items() if known.digest in digests}
    files = {name: known for name, known in expected.files.items() if name not in moved_names}
    return msgspec.structs.replace(expected, files=files)


def _compare_row_samples(
    kit: Kit, previous: RunRecord, job_directory: Path, names: dict[int, str]
) -> Iterator[str]:
    config = kit.manifest.job.apply_overrides(kit.create_membership().overrides).data
    for index in sorted(previous.row_samples.keys() & names.keys()):
        samples, files = (
            previous.row_samples[index],
            list_data_files(job_directory / names[index], {}),
        )
        for name in find_replaced_files(samples, files, kit.manifest.encoding, config):
            yield f"most rows of {names[index]}/{name} changed"


def _compare_directories(
    run: RunDirectory, shards: dict[int, SignedShard], paths: dict[int, Path]
) -> Iterator[str]:
    for index in sorted(shards.keys() & paths.keys()):
        shard, path = shards[index], paths[index]
        is_identified = shard.location.id and shard.fingerprint and is_directory(path)
        if is_identified and not is_same_shard(path, shard, run.get_state_directory(index)):
            yield f"{path} has none of the known files of worker {index}, and another ID"


def _may_be_shard(path: Path, shard: SignedShard, state_directory: Path) -> bool:
    if shard.fingerprint and shard.location.id:
        return is_same_shard(path, shard, state_directory)
    return not shard.fingerprint or _may_have_digests(path, shard.fingerprint)


def _compare_added_shards(shards: dict[int, SignedShard], paths: dict[int, Path]) -> Iterator[str]:
    """Signed digests decide for a file."""
    fingerprints = {index: shard.fingerprint for index, shard in shards.items()}
    # A worker itself refuses the files of another member, and names that member.
    digests = frozenset().union(*fingerprints.values())
    for index, path in paths.items():
        if (
            fingerprints.get(index)
            and is_regular_file(path)
            and not _may_have_digests(path, digests)
        ):
            yield f"the content of {path} changed"


def _may_have_digests(shard: Path, digests: Collection[FileDigest]) -> bool:
    """Return True also for a table, whose commits can replace every file."""
    files = list_data_files(shard)
    is_table = find_table(shard) is not None or any(file.table_entry for file in files)
    return is_table or bool(find_digests(files, digests))


def _compare_moved_tables(
    run: RunDirectory, previous: RunRecord, record: RunRecord, names: dict[int, str]
) -> Iterator[str]:
    """`record` keeps the fingerprints of a table's absent files, so any other table matches it."""

    def has_recorded_file(shard_name: str) -> bool:
        return any(
            is_regular_file(path := Path(record.job_directory, name))
            and fingerprint_file(path, known).digest == known.digest
            for name, known in _select_files(record, shard_name)
        )

    for index, name in names.items():
        old_name, path = previous.shards[index], Path(record.job_directory, name)
        old_path = Path(previous.job_directory, old_name)
        has_moved_with_job = name == old_name and not path_exists(old_path)
        if has_moved_with_job or resolve_path(path) == resolve_path(old_path):
            continue
        if any(_select_files(record, name)) and not (
            has_recorded_file(name) or matches_latest_start(path, run.get_state_directory(index))
        ):
            yield f"{path} has none of the known files of {old_path}"


def _select_files(record: RunRecord, shard_name: str) -> Iterator[tuple[str, FileFingerprint]]:
    return (item for item in record.files.items() if f"{item[0]}/".startswith(f"{shard_name}/"))
