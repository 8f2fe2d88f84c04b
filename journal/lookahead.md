# Waiting workers read more rows for the sparse tables

## Problem

Without overlap, a worker of the reference task idles for half of each round. With overlap, the whole gradient is one step old, the dense layers oscillate, and the job needs twice the rounds.
