"""`gradmesh check KIT`: tests a kit's certificate and its connections from this machine."""

from dataclasses import dataclass, replace
from datetime import datetime
from pathlib import Path

from gradmesh.client.amendments import fetch_amendments, list_outdated_workers
from gradmesh.client.cluster import open_cluster
from gradmesh.client.queries import query_all_workers
from gradmesh.transport.certificates import (
    Identity,
    check_credentials,
    get_expiry_time,
    get_identity,
)
from gradmesh.transport.errors import describe_failure
from gradmesh.worker.query_handler import Answer, Query

# Larger than any IP packet.
_PADDING_BYTES = 1 << 16
_MTU_PROBLEM = (
    f"It answers a short query, but not one of {_PADDING_BYTES} bytes, so the path probably drops "
    "packets above its MTU. Lower the MTU of both machines' interfaces, clamp the TCP MSS at the "
    "tunnel, or set net.ipv4.tcp_mtu_probing=1 on both machines."
)


@dataclass(frozen=True)
class KitReport:
    """`failures` has the cause and the remedy for each worker that did not answer.

    `outdated_workers` lack an amendment of the kit.
    """

    identity: Identity
    expiry_time: datetime
    answers: list[Answer]
    failures: list[str]
    outdated_workers: list[int]


def check_kit(path: Path) -> KitReport:
    """Contact every worker that the kit's worker may dial. The operator's kit dials all."""
    cluster = open_cluster(path)
    kit = cluster.kit
    check_credentials(kit.credentials)
    membership = replace(kit, signed_amendments=fetch_amendments(cluster)).create_membership()
    addresses = {
        index: address
        for index, address in replace(cluster, membership=membership).get_addresses().items()
        if kit.index is None or membership.can_dial(kit.index, index)
    }
    result = query_all_workers(kit, addresses, Query())
    reached = {answer.status.index: addresses[answer.status.index] for answer in result.answers}
    answers = query_all_workers(kit, reached, Query(padding=bytes(_PADDING_BYTES))).answers
    for index in reached.keys() - {answer.status.index for answer in answers}:
        result.failures.append(describe_failure(index, reached[index], _MTU_PROBLEM))
    return KitReport(
        identity=get_identity(kit.credentials.certificate_pem),
        expiry_time=get_expiry_time(kit.credentials),
        answers=sorted(answers, key=lambda answer: answer.status.index),
        failures=sorted(result.failures),
        outdated_workers=list_outdated_workers(cluster, result.answers),
    )
