# Co-signers verified only after the round had closed

## Problem

In a trace of 900 small workers on 48 three-core machines, the last sum reached the leader after 491 ms of a median round, and the entry was certified after 699 ms.
Two WAN hops explain 50 of those 208 ms. A co-signer got all inputs at the close, and then needed 87 ms (38 ms on its thread, the rest for signatures) to decode and verify 900 votes and to create the entry.
Most of those inputs had waited at the leader for over 200 ms. With 1,000 local processes, the leader spent 48 ms on the same votes, and the co-signers then 105 ms.

## Options

| Option | Path from the last sum to the certificate | Verdict |
|---|---|---|
| Inputs at the close | The leader verifies that sum, a hop, each co-signer verifies all, the entry, a hop | Before |
| **The leader forwards each push on arrival** | All roots verify that sum together, a hop, the entry, a hop | Built |
| Heads send their pushes to the co-signers | The same, because the close still needs its hop | It needs 36 more links, and the leader's copy as a fallback |
| The leader closes first, and verifies during the round trip | Each co-signer still verifies all votes | A false vote would need a second proposal for one index |
| An aggregator sends first, and verifies later | It saves 1 to 3 ms a level | One child could get a whole site rejected |
| Batch verification | | libsodium and OpenSSL have none. A batch also accepts signatures with a small-order component by chance, so roots could disagree |
| Co-signers verify a sample | | Rejected in many-workers.md |

## Rules

- An input has an ordinal in its round. The leader's own push closes the round, and lists the ordinals in use. A co-signer keeps the first push of each ordinal, so a verdict cannot pass to another push.
- A child is forwarded at most twice in an open round, and not at all after an invalid push. So it cannot make the leader send without limit.
- Single small totals wait for the next sum, or for the close. Waking three to six co-signers costs more than verifying one.
- A co-signer verifies one input at a time, because it is usually a head, and its own sum uses the same thread.
- The signer remembers each worker's latest valid statement. So the votes of a partial sum, and those of a co-signer's own site, are verified once.
- The leader decoded all votes three times, because each copy of a `Push` lost its cache. It now does that once.

**Wrong guess:** I expected large vectors to need no change. But a forwarded input can overtake the announcement of its vector, and the co-signer then asked the leader for a second copy.
`test_each_site_sends_one_sum_to_each_root_and_no_total_crosses` showed 14.5 vectors a round from the leader's site, where 12 are needed. A co-signer now requests only the vectors of inputs that the close has selected.

round-of-many-workers.md has the measured gain. The tests are in `tests/protocol/test_forwarded_inputs.py`.
