"""What an operator sees of a job: its history, its metrics and its HTML report."""
