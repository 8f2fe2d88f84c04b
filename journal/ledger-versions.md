# A restart replayed the log with the installed rules

## The bug

A review of the causes of the open absence bugs found it, in simulation. It disabled restores while six workers were stopped.
They resumed at position 27 where the log had 25, dropped a committed restore, and ended with other weights. The audit passed.

A worker stores a checkpoint and the entries after it. Whether an entry is a step, a restore or an extension is not in the entry:
the ledger decides that again at each start. Each header has the signed plan after its parent, but nothing compared the two.
So every fix of the ledger would have changed the jobs that 0.6.0 had stopped.

## The fix

- Each header names its `rules_version`. One that names none has version 4, that of 0.6.0. The version never falls within a log.
- `advance_job_state` compares the signed plan with its own. A received entry that differs is an invalid message. A stored one ends the worker, which changes no file.
- Entries of version 4 are replayed by `progress/version4/`. Its ledger is converted by field name, and the first new entry continues from that.
- New log segments have format 3, so that 0.6.0 refuses them. It would ignore the new field, and replay them with its own rules.

## Options

I reasoned about these, and built only the last.

| Option | Why not |
|---|---|
| Start from the newest certified checkpoint | It discards up to a checkpoint interval of published rounds |
| Convert each log to a start checkpoint, as for 0.5.0 | A receiver must repeat the conversion, so it needs the entries and a learner, which for a PyTorch loop is the user's program. The checkpoints for `restore` would be lost |
| Follow the signed plans with the new accounts | My first choice, since it needs no old rules. But workers have different bases. One that replays through a checkpoint gets other accounts than one that loads and converts it, and their later decisions differ. The last entry also has no child that signs its effect |
| Branches on the version inside the present rules | Each later fix would have to keep both meanings |
| **Keep the rules of version 4 apart, and convert once** | All workers have equal states at the last old entry, whichever checkpoint they began from |

It costs about 1,400 lines that resemble the present ledger. They must not change, so they share only the schedule and the settings with it, which the recorded logs pin.
The logs of 0.5.0 and earlier are converted to version 4 first. So their start checkpoints have the bytes that 0.6.0 gave them, and workers that 0.6.0 has converted agree with those that it has not.

Unless a job was strict, version 4 recorded few of its absences in the deficits, and they cannot be reconstructed. Such a job has `has_unverified_weights` after an absence.

The comparison covers the round, the position, restores and the end. It does not cover the weight factors or the optimizer, whose differences show in the digest of the next checkpoint.

## What an independent test of this fix found

- The conversion kept the restore points of version 4, which outlasted a `set`. So the first repair after an upgrade could discard 694 rounds, and repeat them at a tenth of the rate.
  A job with any amendment now loses its restore points in the conversion, and is repaired by an extension. `test_no_repair_after_the_upgrade_restores_across_an_earlier_set` shows it.
- A later change added fields to an array-like struct in an entry's vector. msgspec omits no default of such a struct, so stored entries no longer had their signed digests. No field may be added to one that is signed or hashed.

## Tests

`tests/compatibility/test_ledger_versions.py` uses files that 0.6.0 wrote:

- 72 random logs with absences, clips, validations and amendments. The ledger after every entry has the recorded digest.
- Stopped and killed jobs, among them one in a repair, and one in a repayment whose workers have logs of different lengths. Each has the recorded ledger and model, bit for bit, and resumes.
- With restores disabled, the stored repair is refused. Before the fix it opened at another position.

`test_a_signed_entry_of_other_rules_is_refused_and_changes_nothing` covers received entries.
