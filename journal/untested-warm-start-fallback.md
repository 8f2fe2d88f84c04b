# A warm start that had failed its test was accepted

An independent test of the clients found it. A module added the logit of `encoding.positive_rate` to its output. On shards with a higher rate, the warm start began with a mean score of 0.143, where the old model had 0.077.

If the extended tensors changed the scores, the job kept the old encoding with the new label rate, and did not test that. Now it does, and refuses such a module with the remedy.
Keeping the old rate too would have preserved the scores, but the clip and the default `l2` need the present one.

The test is `test_a_model_whose_scores_depend_on_the_label_rate_is_refused`.
