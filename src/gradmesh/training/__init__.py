"""Models, their files and their metrics."""
