# Replacing the members lost retained checkpoints

An independent test of the recovery fixes added a successor to a job of one worker, and removed the old one. The successor had 6 of 10 checkpoints,
and a later `restore` stopped the job. The download in the background, which lets a returned worker catch up on a narrow link, had caused this:
it assumed that enough other copies exist.

Neighbors now tell each other which checkpoints they lack. One that half of the members lack is fetched at full speed, and a removed worker stays until a member has each
of its own, or nobody has asked for a start timeout. The first rule also covers a quick replacement of one disk after another, and a revoked worker, which cannot stay.

**Cost.** In a job of two, a worker with an empty disk fetches all checkpoints at once, as in 0.6.0.
The test is `test_a_removed_worker_stays_until_its_successor_has_the_retained_checkpoints`.
