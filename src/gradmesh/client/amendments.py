"""Compares the amendments of a kit with those of the workers. Either may be from a backup."""

from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace

from gradmesh.client.cluster import Cluster
from gradmesh.client.states import StateCache, read_durable_state
from gradmesh.errors import GradmeshError
from gradmesh.protocol import AmendmentConflictError
from gradmesh.provisioning.kit import AMENDMENTS_FILE_NAME
from gradmesh.worker.query_handler import Answer, Query, compute_amendment_digests


def list_outdated_workers(cluster: Cluster, answers: Iterable[Answer]) -> list[int]:
    """Return the workers whose logs lack an amendment of the kit."""
    expected = compute_amendment_digests(cluster.kit.signed_amendments)
    return sorted(a.status.index for a in answers if not a.amendment_digests.startswith(expected))


def fetch_amendments(cluster: Cluster) -> tuple[bytes, ...]:
    """Return the kit's amendments, and the later ones that workers have logged.

    Raise GradmeshError if a worker has logged another amendment in place of one of the kit's.
    """
    answers = cluster.query_members(Query(attachment="amendments")).answers
    logged = {answer.status.index: answer.signed_amendments for answer in answers}
    if cluster.run is not None and not answers:
        cache = StateCache(cluster.kit_directory)
        for index in cluster.membership.members:
            if state := read_durable_state(cluster.run.get_state_directory(index), cache):
                logged[index] = state.hard_state.amendments
    membership = replace(cluster.kit, signed_amendments=()).create_membership()
    for index, signed_amendments in sorted(logged.items()):
        try:
            membership.apply_amendments(signed_amendments)
        except AmendmentConflictError as error:
            raise GradmeshError(
                f"{error}: worker {index} has logged one, and a worker with a lower index the "
                "other, so neither is in force everywhere. Stop the workers that confirmed the "
                f"one from a restored kit, and delete their state directories. Delete "
                f"{AMENDMENTS_FILE_NAME} in their kits and in the restored kit. Then start them, "
                "and repeat that change"
            ) from None
        except ValueError:
            # Any worker can send an invalid signature. Only the authority can cause a conflict.
            continue
    try:
        membership.apply_amendments(cluster.kit.signed_amendments)
    except AmendmentConflictError as error:
        raise GradmeshError(
            f"{error}: one is in this kit, and workers have logged the other. The kit is a copy or "
            "a backup, and its changes from that version on are not in force. Delete "
            f"{cluster.kit_directory / AMENDMENTS_FILE_NAME}, and repeat those changes while the "
            "workers run"
        ) from None
    return tuple(membership.signed_amendments)


def update_membership(cluster: Cluster) -> Cluster:
    """Return `cluster` with the members of the later amendments that workers have logged.

    Its kit is unchanged. An invalid or conflicting log is skipped, because the commands that stop
    or inspect such a job must work. A run's kit has every amendment.
    """
    if cluster.run is not None:
        return cluster
    membership = cluster.kit.create_membership()
    for answer in cluster.query_members(Query(attachment="amendments")).answers:
        with suppress(ValueError):
            membership.apply_amendments(answer.signed_amendments)
    return replace(cluster, membership=membership)
