# Five black-box fault scenarios fail their own limits

An independent set of 29 fault scenarios ran at 3ee7ce0 and at faad08e, on real processes in network namespaces and on overloaded cores. The same 24 passed.
None of the other five had a wrong weight that the result did not name, but each shows a cost of a safety rule.

| Scenario | Result | Cause |
|---|---|---|
| Six workers start in a partition that only an outbound-only worker bridges | No round in 240 s | At most four reach one leader, and a start needs five (vote-after-disk-loss.md) |
| 5 of 8, or 12 of 20, disks are erased, and one more worker is killed | No round until that worker returns. The final weights are equal | The same rule |
| That partition begins in mid-job, and one disk is erased | The result names three workers instead of two | Both sides are a quorum with the bridge, and the job stayed on the smaller one |
| One of six workers is 100 times slower | Equal weights after 443 s, against a limit of 240 s | The job waits for it (stale-totals-count-as-present.md) |

The cause of the third row is inferred from the quorum sizes, not traced. All are open.

In the first scenario, the workers also hold elections for as long as they wait: 112 in 272 s, each logged by all six workers. A leader resigns if a
required member runs outside its tree, because another leader may reach that member. The rate does not grow, and each state directory stayed
within 100 kB, so this is unchanged. `status` shows `recovery`, which names the cause, in only a quarter of the samples, and otherwise `quorum`.
