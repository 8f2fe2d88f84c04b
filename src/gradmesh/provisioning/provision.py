"""Creates a job's certificate authority, its signed manifest and its kits."""

from itertools import zip_longest
from pathlib import Path

from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError
from gradmesh.paths import is_regular_file, list_children
from gradmesh.provisioning.initial_model import write_initial_parameters
from gradmesh.provisioning.kit import (
    AUTHORITY_KEY_FILE_NAME,
    PRIVATE_MODE,
    Kit,
    get_worker_kit_directory,
    write_kit,
)
from gradmesh.provisioning.manifest import Manifest, sign_document
from gradmesh.provisioning.preflight import JobPlan, check_job
from gradmesh.storage.files import write_atomically, write_new_files
from gradmesh.transport.certificates import create_authority, get_public_key, issue_certificate


def provision_job(
    job_path: Path,
    output_directory: Path,
    statistics_directory: Path | None = None,
    *,
    may_fork: bool = False,
) -> JobPlan:
    """Check the job, and write a kit for each worker under `output_directory`.

    Args:
        may_fork: As for `check_job`.
    """
    if is_regular_file(output_directory) or list_children(output_directory):
        raise InputError(
            f"{output_directory} is not an empty directory, and new kits would not work with "
            "existing ones; choose a new or empty directory"
        )
    plan = check_job(job_path, statistics_directory, needs_addresses=True, may_fork=may_fork)
    write_kits(plan.manifest, output_directory, plan.initial_parameters)
    return plan


def describe_kits(plan: JobPlan, output_directory: Path) -> dict[str, object]:
    """Return what a script needs to copy each kit and start its worker."""
    directory = output_directory.absolute()
    workers = [
        {
            "index": member.index,
            "site": member.site,
            "address": member.address or None,
            "kit": str(get_worker_kit_directory(directory, member.index)),
            "shard": shard and shard.path,
            "row_count": shard and shard.row_count,
        }
        for member, shard in zip_longest(plan.manifest.members, plan.shards)
    ]
    return {"job_id": plan.manifest.job_id, "operator_kit": str(directory), "workers": workers}


def write_kits(
    manifest: Manifest, kits_directory: Path, initial_parameters: FloatVector | None = None
) -> None:
    """Write the operator's kit last, so that all kits are complete if that one is."""
    authority = create_authority()
    indexes = [member.index for member in manifest.members]
    credentials = {index: issue_certificate(authority, index) for index in (*indexes, None)}
    members = [
        replace(m, public_key=get_public_key(credentials[m.index])) for m in manifest.members
    ]
    manifest = replace(manifest, members=tuple(members))
    signed_manifest = sign_document(authority, manifest)

    def create_kit(index: int | None) -> Kit:
        return Kit(index, credentials[index], manifest, signed_manifest, (), kits_directory)

    key_path = kits_directory / AUTHORITY_KEY_FILE_NAME
    write_atomically(key_path, authority.private_key_pem, PRIVATE_MODE)
    if initial_parameters is not None:
        write_initial_parameters(kits_directory, initial_parameters)
    with write_new_files() as write_file:
        for index in indexes:
            directory = get_worker_kit_directory(kits_directory, index)
            write_kit(directory, create_kit(index), write_file)
    write_kit(kits_directory, create_kit(None))
