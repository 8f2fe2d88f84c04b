# Outbound-only workers never learned that their relay was replaced

Independent tests of the operator's tools and of client histories revoked the only dialable worker, and added
another at its address. The job never trained again. A worker that lost its disk after a move kept dialing the
old relay.

The handshake refused the successor before it could send the amendments. A worker that meets another kit of
its job now asks that one for its amendments, which the authority has signed. The second case ended when [kits
began to keep amendments](membership-after-disk-loss.md). A successor at a new address cannot be discovered,
so it must be added while the old relay runs. The test is
`test_workers_follow_the_successor_of_their_only_relay`.
