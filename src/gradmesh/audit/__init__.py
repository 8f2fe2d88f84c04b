"""Conservation checks on the states that workers logged."""
