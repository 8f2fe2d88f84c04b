"""What a parent accepts from a child."""

from gradmesh.protocol.exchange.blocks import check_share
from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.membership.roster import Roster


def check_push(push: Push, sender: int, receiver: int, roster: Roster, version: Version) -> None:
    """Raise ValueError for a push that no honest worker `sender` sends to `receiver`."""
    own = push.entries[0]
    if (own.index, own.parent) != (sender, receiver):
        raise ValueError(f"a push begins with the entry of worker {own.index} to {own.parent}")
    if any(entry.term != own.term or entry.index not in roster.members for entry in push.entries):
        raise ValueError("a push has an entry of another term, or of no member")
    if push.share is not None:
        check_share(push.share, len(version.state.model), (4, 8, 16, 64))
