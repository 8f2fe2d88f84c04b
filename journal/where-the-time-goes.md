# Where the time goes

## The questions for real machines

One machine holds about 30 workers of the reference task, and the wait for a core then hides everything else.

1. In a round of 900 workers and 40M parameters, how much time is computation, transfer, the disk and waiting, and who is last? That needs 900 cores: 180 machines with five workers each.
2. The same for 48 workers with three cores each, and for 900 small workers on those 48 machines. These runs also rehearse the scripts of the first.
3. After the changes that follow from those tables: what have they gained, and where does a job of full size break?
4. What do [requested sums](requested-sums.md) gain by themselves? The simulator's delays are not those of shared machines. The smallest job with the full size's three levels has 300 workers, on 60 machines.
