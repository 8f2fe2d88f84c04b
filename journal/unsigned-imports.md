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

Three rules for that first start were rejected on paper, and none was built. `test_one_member_cannot_choose_the_model_of_an_upgrade` stays an expected failure.

| Rule | Why not |
|---|---|
| Refuse a round far above the worker's own | A forger needs only one more than the highest true round |
| Refuse a model far from the worker's own | So does every stale worker, and all of them early in a job. Without a quorum that accepts one import, an honest upgrade would wait for ever |
| A defended job trains again from its initial model | Every such upgrade loses all its training, and a forged final model still ends the job |
