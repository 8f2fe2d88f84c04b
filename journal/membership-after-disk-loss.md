# A lost disk reverted a worker to the provisioned membership

An independent test of client histories grew a job from one worker to five, and erased the first one's disk during a partition. That worker
certified a model of its own shard, and the intact four adopted it.

Amendments were only in the commit log, and a final certificate of any membership was accepted.

A worker now writes amendments to its kit before it logs them, and `members` writes them to the operator's copy of each member's kit.
A worker refuses a final model from before the membership of its own version. The example services make the kit writable.

A process without any record of an amendment cannot tell its start from the job's first. So with a read-only kit that nobody updates, it
can still train alone while it is cut off. It logs `kit_outdated` at the change, the others refuse its result, and the audit reports it.

The tests are `test_members_refuse_the_final_model_of_a_superseded_membership` and
`test_a_revocation_survives_the_loss_of_all_logs_or_else_commands_fail`.
