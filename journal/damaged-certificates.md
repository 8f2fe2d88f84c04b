# A damaged certificate was loaded, or ended the worker

An independent test of the operator's tools flipped one bit of a renewed certificate. In the signature, the
worker loaded it, and every handshake failed. In other fields, or in the state directory's copy of the
authority, the worker ended with a traceback.

The check compared only the issuer's name and the dates, and the library raises several exception types when
it parses. The check now verifies the signature, and one function turns those types into `ValueError`. It
costs one verification. `tests/transport/test_damaged_certificates.py` flips every bit.
