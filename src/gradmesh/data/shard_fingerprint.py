"""Recognition of a shard by the content of a few files, wherever it is and whatever it gained."""

from collections.abc import Callable, Collection, Sequence
from contextlib import suppress

import xxhash
from msgspec import Struct

from gradmesh.data.data_file import DataFile
from gradmesh.errors import ReadError, is_io_error, translate_os_errors
from gradmesh.paths import suppress_absence

_SAMPLE_FILE_COUNT = 4
_SAMPLE_BYTES = 1 << 16
_MAX_CONTENT_BYTES = 8 << 30
_BLOCK_BYTES = 8 << 20


class FileDigest(Struct, frozen=True, array_like=True):
    """`digest` covers the first and the last `_SAMPLE_BYTES` of the first `size` bytes."""

    size: int
    digest: str


ShardFingerprint = tuple[FileDigest, ...]


def compute_shard_fingerprint(
    files: Sequence[DataFile], report_progress: Callable[[], None] = lambda: None
) -> ShardFingerprint:
    """Sample the largest file of each part of `files`, so that one outlasts a rolling window."""
    sizes, digests = [], []
    for file in files:
        sizes.append(_get_size(file))
        report_progress()
    for part in range(_SAMPLE_FILE_COUNT):
        start, stop = (len(files) * bound // _SAMPLE_FILE_COUNT for bound in (part, part + 1))
        if start < stop:
            index = max(range(start, stop), key=sizes.__getitem__)
            # The shard's reader reports an I/O error, if it needs the file.
            with suppress(ReadError):
                digests += _compute_digests(files[index], [sizes[index]])
    return tuple(dict.fromkeys(digests))


def compute_content_digest(files: Sequence[DataFile]) -> str:
    """Identify the bytes of `files`, under any names. If they are large, a copy has another one."""
    is_large, digests = sum(map(_get_size, files)) > _MAX_CONTENT_BYTES, []
    for file in files:
        digest = xxhash.xxh3_64(file.compute_table_digest().encode())
        with translate_os_errors(file.path), suppress_absence():
            if is_large:
                status = file.path.stat()
                digest.update(f"{status.st_size} {status.st_mtime_ns}".encode())
            else:
                with file.path.open("rb") as stream:
                    while block := stream.read(_BLOCK_BYTES):
                        digest.update(block)
        digests.append(digest.digest())
    return xxhash.xxh3_64_hexdigest(b"".join(sorted(digests)))


def find_digests(files: Sequence[DataFile], digests: Collection[FileDigest]) -> set[FileDigest]:
    """Return those of `digests` that `files` match. A single file may have been appended to."""
    sizes = {digest.size for digest in digests}
    if len(files) == 1:
        file_size = _get_size(files[0])
        found = _compute_digests(files[0], [size for size in sizes if size <= file_size])
    else:
        candidates = [(file, size) for file in files if (size := _get_size(file)) in sizes]
        found = [item for file, size in candidates for item in _compute_digests(file, [size])]
    return set(digests).intersection(found)


def compute_overlap(fingerprint: ShardFingerprint, digests: set[FileDigest]) -> float:
    """Return the fraction of `fingerprint` that is among `digests`."""
    return len(digests.intersection(fingerprint)) / max(len(fingerprint), 1)


def _get_size(file: DataFile) -> int:
    with translate_os_errors(file.path), suppress_absence():
        return file.path.stat().st_size
    return 0


def _compute_digests(file: DataFile, sizes: Sequence[int]) -> list[FileDigest]:
    """Return none if `file` is absent, archived, or its permissions forbid reading it."""
    digests = []
    try:
        with translate_os_errors(file.path), file.path.open("rb") as stream:
            head = stream.read(_SAMPLE_BYTES)
            for size in sizes:
                stream.seek(size - (count := min(size, _SAMPLE_BYTES)))
                sample = head[:count] + stream.read(count)
                digests.append(FileDigest(size, xxhash.xxh3_64_hexdigest(sample)))
    except ReadError as error:
        if is_io_error(error):
            raise
    return digests
