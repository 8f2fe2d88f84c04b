# Waived workers that return out of reach cannot be stopped

An independent test of clients' requests killed three of five workers, waived them, and then started them again behind a partition. They trained as a quorum.
The removal of the three then let the other two continue, without those rounds. This stays open, because no rule can prevent it.

The three were dead when the waiver was signed, so they have the same files as after any crash, and must train. The other two, and the operator, see the same
silence whether the three are dead or cut off. These options were considered, and none was built:

| Option | Why not |
|---|---|
| A quorum that was waived does not train | Only a worker that has received its waiver knows it |
| A waiver expires after a start timeout, for which a restarted quorum waits anyway | `members waive` itself can take longer than that without a quorum, so the removal could never follow in time |
| A removal needs a second waiver after it | The operator knows no more than at the first, and would sign it too |

A waiver is the operator's statement that those workers stay stopped, like the fencing of any failover. `test_a_waiver_ends_if_its_workers_train_out_of_reach` is the expected failure.
