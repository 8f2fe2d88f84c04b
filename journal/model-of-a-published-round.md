# Only the leader had synced the model of a published round

An independent test of client histories killed five workers at round 97, and restarted all but the leader. The job resumed from round 78.

Followers synced the round's number with each push, but the version only at a term's start, a checkpoint or a proposal. They now sync the
version in the same record as the push. That adds no sync, but a follower writes the step as well as its total, which about doubles its bytes.

The test is `test_a_published_round_survives_the_loss_of_the_leader`. The history checker now also requires that every acknowledged version is
durable, and that the result descends from every committed one.
