# Another module shadowed the job's factory

**Found by** an independent test of the Python API.

**How it showed.** A script called `train_job` for a job with its own `model.py`. The script's directory had a `model.py` too, and the job trained that one.

**Cause.** The job's directory is last on `sys.path`, so that its files cannot replace installed packages.

**Fix.** If that directory has the factory's module, and Python would import a file with other content, the job is refused. Preferring the job's file would
replace a module that the caller has imported. Modules that the factory itself imports are not compared.

**Test:** `test_module_that_shadows_the_jobs_is_refused` in `tests/provisioning/test_factory_directories.py`.
