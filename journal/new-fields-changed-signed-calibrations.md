# New fields changed the bytes of signed calibrations

**Found by** an independent test of the upgrade from 0.6.0, before any release. A worker that had to catch up refused every earlier entry with a calibration, and a job that needed it stalled.

**Cause.** I appended fields to `Calibration`, and assumed that `omit_defaults` leaves them out. msgspec ignores that option for an array-like struct, and a vector is encoded again for its digests.
The tests of the upgrade resumed all workers from equal logs, so nobody verified an old entry.

**Fix.** The two encodings that are hashed, a vector's first stripe and the clip's state, omit those fields while all have their defaults.

**Test:** `test_the_calibrations_of_the_release_encode_to_their_signed_bytes`.
