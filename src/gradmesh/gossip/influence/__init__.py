"""Bounds how far one worker can move the objective and the models of the others.

A worker's whole influence on the objective is its net outflow, which it declares in each audit
snapshot. The audit fails unless the declarations are true, and link statements then show who lied.
docs/guarantees.md states the resulting bound and what is out of scope.
"""
