# Members waited for removed workers that trained on

An independent test of the membership rules moved every worker of a stopped job to a new address. The new
members waited for the old ones, which knew none of them.

Nobody dialed a removed worker. Members now take turns to probe those that they wait for, and `members`
updates their kits too. The test is `test_members_dial_a_removed_worker_that_knows_none_of_them`.
