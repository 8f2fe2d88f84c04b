"""Links whose two ends are not yet known to agree.

Each end of a link logs the stamp of the peer's commit that holds the last transfer. A heartbeat
says at which commit its start began. Together they show a rollback even if every worker has
restarted and the link is never used again.
"""

from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.messages import CommitStamp


def find_lost_commits(context: WorkerContext) -> dict[int, CommitStamp]:
    """Return, by peer, a commit with a transfer that the peer seems to have restarted without."""
    accounts, table = context.state.ledger.accounts, context.heartbeats
    stamps = [(peer, link.peer_stamp) for peer, link in accounts.outbound.items()]
    stamps += [(peer, link.peer_stamp) for peer, link in accounts.inbound.items()]
    return {
        peer: stamp
        for peer, stamp in stamps
        if table.is_stamp_contradicted(peer, context.delivery.get_incarnation(peer), stamp)
    }


def find_unsettled_workers(context: WorkerContext) -> set[int]:
    """Return the workers that must run for a push to be applied or a loss to be repaired.

    The result has this worker's own index while a reset is due.
    """
    ledger, incarnations = context.state.ledger, context.heartbeats.rows["incarnation"]
    workers = {*context.delivery.durable.pushes, *find_lost_commits(context)}
    workers.update(
        peer
        for peer in (*ledger.accounts.outbound, *ledger.accounts.inbound)
        if int(incarnations[peer]) != context.delivery.get_incarnation(peer)
    )
    if ledger.find_incident(ledger.generation.number):
        workers.add(context.index)
    return workers - context.excluded_workers
