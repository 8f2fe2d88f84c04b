# A disk loss froze the best version

An independent test of the core found this. A worker's shard got a file with a far higher fraud rate, and the worker then lost
its state directory. The job returned a model from before that fault, with 8% more loss, and the audit passed.

The worker selected new validation rows, whose loss was higher for any model. The leader compared it with the best version's
loss on the old rows, so no later version could win. Rows with a lower loss would have replaced the best version with any later one.

At its first validation, a process now also validates the best version. It adds the difference from the recorded loss to all that it
reports. That costs one minibatch and one validation after a restart, and changes no format. Forgetting the worker's recorded loss
instead would leave a job of one worker without any comparison.

`tests/protocol/test_changed_validation_rows.py` shows the bug.
