"""What a worker records and serves for its operator: its history and its metrics."""
