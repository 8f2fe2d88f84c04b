# Equal values, identifiers and bucket counts

## Problem

In 0.3.0 a key was hashed as its exporter had spelled it. `t` and `true`, `1.50` and `1.5`, or one
instant in two zones had different buckets, so sites trained separate parameters, and scoring from
another source met unseen keys. Binary columns were refused. An integer `merchant_id` was a
quantity, `4.00000E+15` was one card, and every column had at most 4,096 buckets.

## What each change gains

Simulated data: 1,000,000 rows, one numeric input, and an integer `merchant_id` with 100,000 Zipf
keys whose effects are standard normal. Central logistic regression (scikit-learn's defaults with
liblinear), three seeds, loss on 300,000 other rows.

| `merchant_id` | Held-out loss |
|---|---|
| A quantity (the old default) | 0.2568, 0.2625, 0.2754 |
| A key in 4,096 buckets | 0.2410, 0.2418, 0.2573 |
| A key in 524,288 buckets (the new default) | 0.2343, 0.2348, 0.2500 |

Recognizing the key gains 6% to 8%, and the buckets another 3%. The cost is a table 128 times as
large. Hence the default stops at 2^20 buckets, and with more keys than that the user must choose.
Statistics now carry 20 bits of a frequent key's hash instead of 12.

## Decisions

**A version, not a migration.** A stored model has digests and no keys, so it cannot be converted.
Encodings and statistics have version 2, and version 1 keeps its one rewriting rule.

**`t` and `f` are decided for the whole column.** An alias for each value would merge the codes `F`,
`N` and `0`. A shard in which everyone has the gender `F` looks boolean, so a boolean shard sends
both summaries, and the merge decides.

**Names decide about integers.** No statistic separates the category code 5411 from the amount 5411.
Requiring a declaration of every integer column would break most working jobs. Encoding each both
ways would add a table for every count. Values decide only a refusal: long integers that mostly
repeat. Short keys under an unknown name remain numbers, which is the known gap.

**Scientific notation is not always damage.** R writes 100000 as `1e+05`, and Java writes
`1.2345678E7`. Both are exact, and are expanded. Refused are `E+` with omitted digits, at most six
digits from 1e11 on, and anything beyond the float's exact integers.

**Accepted losses.** The versions `1.1` and `1.10` of different files merge (merged-keys.md), because a decimal column's `1.10` must
equal a float's `1.1`. R's `NA` stays a key, because it is also a country code. Binary keys that
happen to be printable are text, and differ from their hexadecimal export.

## Speed

CPU milliseconds to encode 300,000 rows, for three alternating runs on a loaded machine. Each is the
best of three passes. The key columns have 100,000 keys.

| Input | 0.3.0 | Every rule as a regular expression | Final |
|---|---|---|---|
| Generated transactions, gzip CSV | 573, 526, 640 | 546, 551, 587 | 569, 613, 507 |
| Integer keys | 163, 197, 115 | 46, 56, 66 | 60, 97, 66 |
| Digits as strings | 172, 176, 197 | 129, 173, 216 | 91, 124, 91 |
| Zero-padded digits | 116, 194, 191 | 146, 147, 146 | 153, 168, 160 |
| UUIDs as text | 221, 238, 237 | 253, 346, 286 | 194, 227, 270 |

The middle column is from an earlier series, in which 0.3.0 took 154, 142 and 196 for UUIDs. I had
guessed that one regular expression as a filter would suffice, but digits and UUIDs pass it. Each
rule now first searches the whole buffer for a character that it needs. Integers skip all rules, and
ASCII skips Unicode normalization. The summary of a UUID column is still slower: 338, 291 and 312
against 211, 231 and 296.

## What failed

The property test found that Arrow cannot build a dictionary of 32-bit decimals, and that my first
timestamp rule missed offsets after a space.
