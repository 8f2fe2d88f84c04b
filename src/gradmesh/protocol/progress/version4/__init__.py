"""The ledger of rules version 4, which release 0.6.0 has. It replays that release's entries.

Its results must keep their bits, including those of known faults: the logged plans and certified
checkpoints depend on them. journal/ledger-versions.md compares the alternatives.
"""
