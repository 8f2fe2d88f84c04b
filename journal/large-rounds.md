# The path of a large round

## The problem

At 40M parameters, a defended round took 23 to 46 s on 48 machines, where PyTorch needs 2.2 s. Whole vectors in 16 bits went to one
leader, which copied all of its inputs to each of six co-signers, and sent the total back across every site link.

## The question for 48 machines

One machine with 32 cores cannot run the reference task: 48 workers need 144 cores and about 80 GiB. With 24 workers and a sixteenth of
the model on shared cores, a round takes 1.0 s, of which 0.12 s is the gradient, and waiting for a core hides everything else. So:
where does the time of a round go when each worker has its own three cores, and how does it compare with the peers' there? The smallest
cluster that answers that is the goal's own: six sites of eight three-core machines, 50 ms and 1 Gbit/s apart.
