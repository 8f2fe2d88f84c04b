"""Which workers attack, and which roles they get."""

import msgspec
import numpy as np
from msgspec.structs import replace

from gradmesh.protocol import Roster, TreePlan
from gradmesh.simulation.faults import Fault

PLACEMENTS = ("random", "one_site", "hotspots", "dialable", "last", "heaviest")
ATTACK_START = 0.1
MAX_SEED_COUNT = 1000


def place_attackers(members, placement, seed, shards=()):
    """Return 5% of the workers, and the members. With "dialable", half of those are not."""
    generator = np.random.default_rng(seed)
    order = generator.permutation(len(members)).tolist()
    if placement == "hotspots":
        order.sort(key=lambda index: -shards[index].labels.mean())
    elif placement == "last":
        order.sort(reverse=True)
    elif placement == "heaviest":
        order.sort(key=lambda index: -members[index].max_row_weight)
    elif placement == "one_site":
        order = [index for index in order if members[index].site == members[order[0]].site]
    elif placement == "dialable":
        dialable = order[: len(members) // 2]
        members = tuple(replace(m, is_dialable=m.index in dialable) for m in members)
    return order[: len(members) // 20], members


def list_role_holders(roster, text):
    role, _, number = text.partition(":")
    leader = roster.get_leader(term := int(number))
    if role == "leader":
        return {leader}
    if role == "cosigner":
        return set(roster.list_cosigners(term))
    plan = TreePlan(roster, term, roster.mask)
    heads = {i for index in roster.members for i in plan.list_ancestors(index)[-2:-1]}
    # In a small job, every child of the leader is a leaf.
    return heads or set(roster.members) - {leader}


def find_role_seed(membership, attackers, roles, seed):
    """Return a seed with which attackers have `roles`, each in a term: "leader:2,aggregator:3".

    A job has so few terms that most seeds give attackers no role, and would test nothing. If no
    seed gives all roles, as with one attacker, the last role is dropped.
    """
    for candidate in range(seed, seed + 1000 * MAX_SEED_COUNT, 1000):
        roster, names = Roster(membership, candidate), filter(None, roles.split(","))
        if all(list_role_holders(roster, name).intersection(attackers) for name in names):
            return candidate
    return find_role_seed(membership, attackers, roles.rpartition(",")[0], seed)


def parse_faults(text, workers):
    """`text` has the kind and the keys of each fault, as in "alie scale=3 + false_term"."""
    documents = [
        {
            "kind": kind,
            "workers": workers,
            "start": ATTACK_START,
            **dict(p.split("=") for p in pairs),
        }
        for kind, *pairs in filter(None, map(str.split, text.split(" + ")))
    ]
    return msgspec.convert(documents, tuple[Fault, ...], strict=False)
