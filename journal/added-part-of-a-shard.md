# `members add` accepted a part of a member's shard

**Found by** an independent test of the operator's tools.

**How it showed.** A member's directory was added again after one of its four files had been replaced, and so was one file of a member's directory.
Those rows had twice their weight, and nobody was named.

**Cause.** The command required all of a member's signed digests, or an equal path.

**Fix.** Most of them suffice. A run also refuses nested paths, as `data.shards` does.
A first fix refused any common digest. A second independent test showed that a shard could then not be split, because signed digests outlast a move.
A split that moves three of the four is still refused. Omitting the moved files in a run was undone: if all four had moved, the new worker refused its shard and ended the run.
After an accepted split, `train` refuses to resume, as it does after any removal of a provisioned file.

**Open.** A deployment has digests of only four files for each shard, so it can miss a partial overlap, as `provision` does.

**Test:** `test_a_part_of_a_members_directory_is_refused`.
