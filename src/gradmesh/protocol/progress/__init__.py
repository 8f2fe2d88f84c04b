"""What follows from the log: cursors, debts, the schedule and the replica of the model."""
