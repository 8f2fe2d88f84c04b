# Copies of group items broke custom optimizers

- **Finder:** an independent test of the PyTorch fixes.
- **Symptom:** since f7585a1, a list that two groups share and `step` changes in place gave a wrong model, a NaN tensor in a group was reported as a hook's change, and a dict with parameter keys raised `TypeError`.
- **Cause:** each group was copied and serialized separately, and NaN compared unequal to its copy.
- **Fix:** the optimizer state records which groups share each written item, and every step restores that. NaN equals NaN. Unsupported keys raise `InputError`.
- **Tests:** `test_items_that_groups_share_survive_every_handover`, `test_group_item_with_parameter_keys_is_refused`.
- **Open:** `test_loop_reloads_the_state_dict_of_the_current_round`. The loop's optimizer has no state, so a current snapshot looks like an earlier one, whose restoration would be silently ignored. Both are refused.
- **Added groups:** an independent test of the fix found that their own lists were merged, and that an item of `defaults` was not shared. The loop now records which items are the objects of `defaults`, and the state records which of those a step has replaced: `test_added_groups_share_an_item_only_if_pytorchs_do`.
