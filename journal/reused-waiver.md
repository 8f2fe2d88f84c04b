# A used waiver applied again

An independent test of the membership rules waived a worker, which returned and trained to round 2,008. After
another worker had lost its disk, the job continued from round 60 without it.

A waiver ended with the first later version, which a stale or empty disk does not have. A member's waiver is
now void if a reporting process already had it at its start, which its nonce states. So the operator must
waive while the others run. The test is `test_a_used_waiver_does_not_apply_again_after_a_disk_loss`.

An independent test of the operator's tools found the same mistake in `members remove`. If no remaining member answered, it counted every
waiver ever signed, and signed a removal after which the job waited. Only a member's version shows whether a waiver has expired, so none
counts without an answer. The test is `test_an_expired_waiver_does_not_permit_a_removal_from_a_stopped_job`.
