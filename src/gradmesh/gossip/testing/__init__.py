"""The simulator, fault injection and the history checker."""
