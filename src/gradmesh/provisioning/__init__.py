"""From a job file and its shards to a signed manifest and kits."""
