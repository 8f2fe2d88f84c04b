"""A whole cluster in one process, on simulated time, network and disks."""
