# The start timeout gave a vote to an empty or restored disk

The fuzzer had exempted this, and an independent test of client histories showed it on real processes. Of three workers, one was stale, one
had lost its disk and one was down. After the start timeout, round 817 fell to 95, or the job ended a second time.

The timeout trusted every process that had reported. Now the reporters must remain a quorum without those whose log was empty or corrupt,
and without `max(1, f)` other restarted ones. The first property is logged until a version lists the process, so a second restart keeps it.
It travels as the top bit of the nonce, because a new field would change the signatures of stored entries.

Distrusting only empty logs was rejected. A stale worker, a restored one and an absent one send the same messages as two intact workers and
an absent stale one. Likewise, a first start looks like a lost disk beside a worker that never started. Tolerating any number of restored
disks would make every start wait for all 900 members. So the fuzzer still exempts a loss if more than `max(1, f)` disks were restored and a
start timeout passed, if damaged and removed workers are a quorum, or after a waiver.

The cost is availability. A job of up to four workers starts and restarts only with all of them, or with `members waive`. One of three also
waits if a worker restarts while another is down. A job of 900 starts with 382 absent, instead of 427.

The fuzzer then found leaders with a quorum but too few reporters, which held their terms although another leader could reach more. Such a
leader now resigns if a required member runs outside its tree, and its neighbors share its start timeout.

The tests are `test_damaged_disks_complete_no_quorum` and `test_a_job_starts_and_restarts_with_members_absent`.
