# The Compose example lost the commit counter

An independent review of the libraries' contracts noted that Docker gives each start of a container a new `/dev/shm`. Every automatic restart was then unverified,
so one crash stopped a job of three that had a member down. The example now mounts the machine's `/dev/shm`. `ipc: host` would share more.

`test_the_commit_counter_outlasts_a_container_of_the_compose_example` checks the file. Docker was not available, so the example was not run.
