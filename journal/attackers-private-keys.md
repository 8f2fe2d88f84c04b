# An attacker controls the scores of keys that only its shard has

**Found by** an independent test of the core, on 20 real workers with four private merchants each.

**How it showed.** Flipped labels at one worker raised the held-out loss of all shards' rows by 17.5%, and the result did not name it. Gradients times -10 raised it by 76%,
and that worker was named. The loss on the honest workers' rows rose by under 1%.

**Cause.** No honest gradient has the attacker's keys. The clip only scales its push, and the optimizer divides each value by its own scale.

**Open: no defence can bound this loss.** An honest shard with those labels sends the same bytes, and must count in full. The statistics do not tell them apart either.
In a simulation, an honest shard whose positives were moved to other merchants kept its row count and label rate, and raised the loss on the original holdout by 16%.
Ignoring the keys that few workers have would discard every honest site's own merchants. Nothing was tried to lower the 76% to what false labels alone can cost.

**Test.** `tests/protocol/test_private_keys.py` passes for the honest rows, and is expected to fail for all rows.
