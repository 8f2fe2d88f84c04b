"""The types that cross a boundary of the core: messages, records, actions and settings."""
