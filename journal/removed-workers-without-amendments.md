# Members waited for removed workers that trained on

An independent test of the membership rules moved every worker of a stopped job to a new address. The new
members waited for the old ones, which knew none of them.

Nobody dialed a removed worker. Members now take turns to probe those that they wait for, and `members`
updates their kits too. A restarted one listens, and stays while a member waits. The tests are
`test_a_removed_worker_that_can_dial_nobody_gives_its_rounds` and `test_members_dial_a_removed_worker_that_knows_none_of_them`.
