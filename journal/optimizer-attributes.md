# A handover dropped part of the optimizer's state

An independent test of the PyTorch clients used MADGRAD's `state["k"]`, and the result was 61% off. The
handover read only the entries of `state` whose key is a parameter.

`state_dict` would fix that case, but it omits counters in attributes and wrapped optimizers, and loading it
turns integer tensors into floats. The handover now has every attribute that consists of tensors, numbers and
containers, with their types, and what a subclass adds to `state_dict`. The state is never stored, so only the
protocol changes. Other objects in attributes still restart from their initial value in each term.

Fused Adagrad had a related fault: its initial state kept the strides of `channels_last` parameters, while
the leader's parameters are contiguous. `tests/pytorch/test_handover_state.py` has both.

A later test of the clients found that the leader's copies lost parameters' attributes and `id(parameter)` keys, so tagged parameters moved at 100 times their rate.
Both are now carried over. A step hook that clipped `model.parameters()` acted on the original module, and steps were 11 times too long. A function's
variables cannot be redirected to the copies, so such a hook is refused. One that reached the module through another function was not recognized,
because the check read only the hook's own variables. [step-hooks.md](step-hooks.md) has the current rule.
