# A migrated job accepts unsigned models after a disk loss

A review of the journal suspected this, and the simulator confirmed it. A worker of a migrated job that loses
its disk accepts an unsigned import until it has a signed version. The intact quorum never votes for that
import, and any signed version replaces it. But the worker kept the import's round, and published it at the
end.

A worker now takes no round from another worker's import. The test is
`test_a_forged_import_leaves_no_trace_at_a_worker_that_has_lost_its_disk`.

Refusing imports at a worker without one of its own was rejected: as a relay, it would withhold the first
model from its subtree. So the first start still trusts every stored model, and below 20 members, where no
attacker is tolerated, such a worker accepts an unsigned final model.
