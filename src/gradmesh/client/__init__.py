"""The commands that inspect or control a job, through a kit or a run directory."""
