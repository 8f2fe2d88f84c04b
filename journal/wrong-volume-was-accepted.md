# A wrong volume at a shard's previous path started with a warning

A review of the journal listed this. Unknown files at the previous path were accepted, because an export that replaces the whole directory must not stop an unattended restart.
A volume with other data, mounted at the same path, looks the same.

An export stays on its file system, so the record of a start now has the ID that `statvfs` gives, and the path suffices only if that is unchanged. The shard's own ID or any known file still suffices alone.

Cost: a new volume with only new files needs `--accept-new-data` once. Some file systems have no ID, and XFS derives it from the device number, so another volume on the same device still passes.

Test: `test_unknown_files_at_the_previous_path_need_the_previous_volume`. It replaces the ID, and mounts nothing.
