# `export` of a 0.4.0 state named no absent or removed worker

**Found by** an independent test of the operator's tools.

**How it showed.** A worker's coefficient was 0.21 against 0.57, but the file had its weight as 1.0 and no missing worker. After a resumption, it was named.

**Cause.** Only a running job [estimated the rate columns](upgrade-forgot-absences.md) that the old tally lacks.

**Fix.** `export` estimates them for an unfinished job, with the job file's schedule. As in the upgrade, a slow worker can count as absent.

**Test:** `test_an_export_before_the_upgrade_names_an_earlier_absence`.
