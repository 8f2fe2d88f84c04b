"""The loss and the time of jobs with 5% attackers, with the defence on and off."""
