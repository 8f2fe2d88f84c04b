# What proves a first start

**Problem.** A worker with an empty disk may be new, or may replace a machine that had voted. A file in the kit, deleted at the first
start, told them apart only while nobody kept a copy of the kit. Operators always keep one. A quorum of replaced machines then began the job
again at round 0 while the workers with the log were absent. `test_lost_machines_do_not_start_the_job_again` shows that with an unused copy.

No rule in the worker can decide this: both starts have the same files. The options differ only in what else they take as evidence.
They were compared by reasoning, since no measurement bears on it.

| Evidence | Why not |
|---|---|
| A flag or a command on each machine | It ends up in the unit file or the image, and so runs on the replacement too |
| A marker that expires | It bounds the loss by the expiry time, and depends on two machines' clocks |
| A marker that is bound to its inode | A disk image keeps the inode, and the operator's original stays valid after the copies have trained |
| None: always wait for all members or a waiver | Safe, but `train` with a fault at round 0 would need an operator |
| **A marker in the issuing machine's tmpfs** | Chosen. No copy, backup or image has it, and a read-only kit works too |

**Cost.** On several machines, a new job with a member that is down waits until the operator waives that member. An added worker counts as unverified
until it has caught up, so a job that is barely a quorum with it waits for the absent members too. An earlier decision had avoided both waits, at the price of the lost rounds.

The issuing machine kept the markers of workers that started elsewhere. starts-that-looked-new-or-intact.md has the fix.
