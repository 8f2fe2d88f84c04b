"""Directories whose log, and not their listing, defines the rows. See journal/table-rows.md."""
