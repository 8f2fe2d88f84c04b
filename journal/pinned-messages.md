# Messages that one member could keep in a peer's memory

## How it showed

A review of the fuzzer's results found that a parent retains a push's whole message: up to 2.8 GB at 40 million parameters. It also
measured 71 model sizes at a defended leader with 24 children.

## Cause

A decoded share is a view of its message, and a sender can pad that. The same held for a co-signer's copies and for the inputs of a
spot check. Neither had a check of its size, and a check collected one input for each entry that the sum claimed. Signatures, paths and
the lists in a link's state had no maximum length.

## Fix

- `detach_pushes` refuses a push that is larger than an honest one. It copies the shares out of a message of more than twice their length.
- A spot check collects one input for the sender and one for each of its children. It ends when the sender is found faulty.
- Every other field that a parent retains has a maximum length.

A child thus occupies at most twice the memory that an honest child with the same subtree does, beside the message that is in transit.

## The leader's 71 model sizes

They are no multiple of the model. The backlog for co-signers holds 32 MiB or two rounds, and 32 MiB are 40 models of 200,000 parameters.
These are the objects that a simulated leader with 24 children retains, with 8-bit pushes and the default optimizer:

| Parameters | Model sizes | Of which the backlog | A co-signer |
|---|---|---|---|
| 200,000 | 49 | 40 | 20 |
| 2,000,000 | 17 | 7 | 20 |

## Cost

A push that shares its message with a much larger attachment is copied once.

## Left open

Each connection can hold one incomplete message of the largest size, and a child retains its pull parent's latest one. A faulty leader
can pad the decisions in a co-signer's backlog.

## Tests

`tests/protocol/test_retained_messages.py`.
