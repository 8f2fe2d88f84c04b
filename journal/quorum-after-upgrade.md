# An upgraded job waited for a quorum of its provisioned members

An independent test of the operator's tools upgraded a job that had grown from two workers to five. With worker 0 down, the other four never trained.

An import has term 0, which belongs to the provisioned membership. Its header now records the amendments of its log, in the otherwise unused parent,
and the first term needs quorums only from that membership on. It costs nothing.

The test is `test_an_import_needs_no_quorum_of_the_provisioned_members`.
