"""A leader's false decisions about the end of a round and of its term."""

from typing import Any

from gradmesh.protocol import create_mask
from gradmesh.protocol.reduce.deadlines import Subtree
from gradmesh.protocol.reduce.leader import Leader
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker


def intercept_decisions(attacker: Attacker, leader: Leader) -> None:
    poll, select_next_term = leader.poll, leader._select_next_term
    colluders = attacker.coalition.attacker_indexes

    def poll_false_subtree(subtree: Subtree, *arguments: Any) -> None:
        mask = attacker.context.roster.mask
        for attack in attacker.iterate_attacks(faults.FalseDecision):
            subtree = {
                "no_connections": subtree._replace(connected_mask=1 << attacker.node.index),
                "all_connections": subtree._replace(connected_mask=mask),
                "times": subtree._replace(lagging_mask=mask & ~create_mask(colluders)),
            }.get(attack.field, subtree)
        poll(subtree, *arguments)

    def select_false_term(*arguments: Any) -> int | None:
        term = select_next_term(*arguments)
        for attack in attacker.iterate_attacks(faults.FalseDecision):
            terms = {"no_successor": None, "successor": term and attacker.find_term(colluders)}
            term = terms.get(attack.field, term)
        return term

    vars(leader).update(poll=poll_false_subtree, _select_next_term=select_false_term)
