# Setting the default rounds on a resume was ignored

An independent test of the operator's tools added `rounds = 2000` to a default job, which should end early
stopping. The run resumed, and stopped early.

Only the keys in the file were compared. `early_stopping` is now compared too if `rounds` was added or
removed. The test is `test_setting_the_default_rounds_is_a_change`.
