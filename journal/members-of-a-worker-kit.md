# `check` with a worker's kit tested the provisioned members

An independent test of the operator's tools found that it passed with an added member unreachable, and failed
after a removal.

The kit had no amendments. Workers now write them there, and `check` also fetches them from the workers, for a
read-only kit. The test is `test_check_with_an_old_kit_tests_the_present_members`.
