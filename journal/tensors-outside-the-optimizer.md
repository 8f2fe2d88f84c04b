# A step used values that other leaders lacked

- **Finder:** an independent test of the clients.
- **Symptom:** a hook that kept a moving average in an attribute of each parameter ended 20% off, without an error. An optimizer's own `step` had the same fault.
- **Cause:** only writes in place were refused, and no handover had the attributes of parameters.
- **Fix:** attributes that `step` adds are state, and a change of the program's is refused. A hook shares its objects with the loop, so those cannot be restored. It is refused if a tensor from an earlier step, or an outdated view of a parameter, reaches a parameter, a gradient or the state. Refusing every stored tensor would also refuse logs and cached constants.
- **Tests:** `tests/pytorch/test_parameter_attributes.py`.
- **Open:** no dispatcher sees a Python number: `test_hook_counts_the_steps_in_a_python_number`.
- **Cost:** an independent test of the fix found two correct programs that are now refused, which are the last expected failures of that file. Both look like programs that had silently wrong models, so the refusals stay.
- **Also open:** an outdated view that a hook uses through `item()` or NumPy. A refusal of `item()` would hit logs: `test_post_hook_uses_an_earlier_view_outside_the_dispatcher`.
