# Leads of stalls and of differing models

These came from the [fuzzer](third-fuzz-campaign.md) and from [independent tests](tests-of-0.7.0.md). None led to a change of the protocol. Only the first section is from real processes.

## Different models with overlap: refuted

Four workers trained the generated fraud job without a fault, on a busy machine. In every run, all workers had the same bits.

| Job | Runs | Different models | Minibatches of a worker |
|---|---|---|---|
| Overlap, 2,000 rounds | 4 | 4 | 3,992 to 4,000 |
| No overlap | 3 | 3 | 3,996 to 4,000 |
| Overlap, `local_steps = 1`, 600 rounds | 4 | 1 | 600 |

A worker that is briefly slow uses fewer minibatches with the same weight, as the manual says, and its later rows shift. Overlap is not the cause, and no page promises equal bits in two runs.

## Seed 9200368

It stalls on `7a451744`, from entry 9 on. The 16 workers of one site cannot dial each other, so each pulls every entry over the site's link, and even a fault-free round takes 6 to 10 s.
After the partition, the job went on without that site, whose workers fell up to five entries behind and filled its link. Three terms in a row then had two of their three co-signers there. Each leader closed its round, had two of three signatures, and resigned after 20 s.
In the first two terms those co-signers lacked the head. In the third they had it, but at most one of the round's ten inputs.

On `17db0af9`, that site stays within three entries, and the longest time without an entry is 20 s, before the first one. The job reached its last position after 733 simulated s. Its checks did not end within 15 minutes, so it is no stored case. I did not bisect.
The mechanism remains: a job waits while it needs co-signers in a site that is catching up over a narrow link.

## Seed 8300035

It does not stall. The fuzzer's small limits split each sum into stripes of 64 bytes, which 29 workers exchange. Its first 12 entries took 92,668 events, and over 80% of the packets were stripes or their announcements.
So its 300 rounds need about 2,300,000 events before any repair, and the limit is 2,000,000. It has [passed](second-fuzz-campaign.md) with a higher limit. I left the limit as it is.

## A returned worker on a narrow link stops a small job

Of four workers, one missed 100 entries, and then needed 0.5 s for each. The job stopped for 50 s, and then ran at that link's pace.

| Option | Why not |
|---|---|
| Train on meanwhile | Every further entry must cross that link too, so the worker returns later and with more debt, or never. Its weight ranks above the others' speed |
| One step in each start timeout, as for a [site](narrow-site.md) | It would meet the letter of the goal, and gain nothing |
| Send the newest checkpoint if it is smaller than the entries before it | It would have saved 44 of the 100 entries. Workers that replay today would load checkpoints instead, which needs more tests than I could run |

A site that stops a larger job while it catches up is the same case. Both have expected failures.

## Blocked dials

A worker whose planned ancestors had all left its dials unanswered during a working term took any live path in the next one. Either it had no parent until then (A), or kept the planned one (B).
The cells are the seconds in rounds of over 0.15 s, in four terms of 60 rounds with 20 workers.

| Working dials | Today | A | B |
|---|---|---|---|
| One between two sites | 3.4 | 1.2 | 1.2 |
| A fifth, and those between neighbors | 8.0 | 2.6 | 11.8 |
| A third | 1.9 | 2.3 | 1.3 |

Both remove the timeout from later terms. But with A, each such worker lacks a path when a term begins, which by the code is a request for a view change, and B once gave a term whose rounds took three times as long.
Neither helps the first handover, or terms that are shorter than a link timeout, so the expected failure stayed. Neither is in use.

## A firewall that forgets its connections

I only read the code. Such a connection is silent, so the worker dials again once TCP gives up, after the documented 10 s. That is within a start timeout, and the job repairs the absence.
The same timeout keeps the connection of a paused peer and of a congested link, with their partly sent vectors, so I did not shorten it.
