# The model files of one job had different checksums

**Found by** an independent test of the core, which compared the files' hashes. The parameters and the metadata were equal.

**Cause.** safetensors writes the metadata in the order of a randomly seeded hash table.

**Fix.** `save_model` sorts the header's keys. The kill campaign now compares whole files.

**Test.** `test_equal_models_have_equal_files`.
