# A finished import showed weights that nobody had measured

An independent test of the operator's tools started the workers of a finished gossip job. `audit` showed a
weight of 1 for each, and an error of 0.

Only the offline path omitted the placeholder tally of an import. A worker's status now omits it too. The test
is `test_a_finished_import_has_no_weights_and_no_error`.
