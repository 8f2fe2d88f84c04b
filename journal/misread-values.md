# Small inputs were misread with exit code 0

Independent tests of the connectors and the clients found these. `tests/data/test_misread_values.py` has each.

| Input | Result | Fix |
|---|---|---|
| A CSV row `,,` in `predict` | Later scores shifted | Only final blank rows are dropped |
| An empty column at one site | `KeyError` | It is skipped like other empty columns |
| `Gießen` and `GIESSEN` | Two keys | Case folding, in encoding version 3. Stored models keep their version |
| Card numbers that a spreadsheet has cut, in `predict` | Unseen keys | Rejected as in training, from encoding version 3 |
| `12,50` in a column `payment` | A key | Rejected as a decimal comma |
| `--copy` of `account=007` | `7` | The text is kept |
| `--copy` of a column that a table added | Strings | The type comes from the first of 256 chunks that has one |
| A CSV copy of a float32 shard | Not named as a duplicate | Five digits are compared instead of nine |
| Two stray quotes in an unquoted file | 1,890 rows became one value | Rejected if every line of the value is a whole row |
| `--by` a boolean in two spellings | Four groups | Two |
| Close scores | Recall was off by up to 0.077 | The histogram's bins adapt to the scores |

Finer bins make a histogram file of few rows show more single labels, and `evaluate` now sorts each batch.
