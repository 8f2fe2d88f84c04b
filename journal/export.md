# Which model a run exports, and which jobs may start

## The exported model

0.1.0 exported the worker whose log claimed the latest round, and `train` the first finished worker that
was not quarantined. Both trust one log. A test that multiplies worker 0's final model by 10 got that
model from both.

| Option | Verdict |
|---|---|
| Skip quarantined workers | Not enough: there is no quarantine below 20 workers, nor before the attacker is caught |
| The coordinate-wise median of all models | Needs every model in memory (144 GB for 900 of 40M), and is no worker's model |
| Distances between the workers' declared projections | The projection is public, so a difference can hide in its null space |
| The model with the smallest ball that holds a majority, on secret sketches | Chosen |

Only the last was built. If most workers are honest, every majority contains an honest model, and the best
radius is at most the honest diameter. The candidates are the workers at least as recent as the median, so a
stale model cannot win by lying between two recent ones. An attacker that claims a late round becomes a
candidate and gains nothing else.

A sketch has 256 sums with random signs and takes 0.32 s for 40M parameters. Its seed is a hash of the
operator's key: a fresh random seed would let two exports of one stopped run differ. Models within the
consensus tolerance tie, and the lowest index wins, so ordinary runs give the same worker as before.

A single state directory has nothing to compare with. Its export is that worker's model.

## Slow topologies

The mixing analysis ran only in `check`. I expected it to be too slow for every start, and planned a
cheaper bound. It takes 25 ms for 8 workers, 85 ms for 900 in six sites and 170 ms for 4,000, so it now runs
as it is, before any shard is read. A topology that never mixes takes 1.9 s to refuse.

`check` accepted any topology that needs at most 300 rounds. Of 400 random connected topologies with up to
six sites, the median needs 96 rounds, and seven need more than 300. Five of those seven let every site dial
every site, with very uneven sizes: 5, 5 and 150 workers need 533. `smoothing = 0.99` needs 452 for 8 workers.
Refusing a 50-round smoke test there helps nobody, as there is no path to shorten. Raising the 300 would
instead let a 500-round job on a chain pass. So a job of at most 100 rounds on a complete site graph is exempt.
