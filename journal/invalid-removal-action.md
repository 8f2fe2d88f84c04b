# An invalid action damaged the kit

An independent test of the Python interface passed `action="delete"` to `remove_member`. The amendment was
signed and stored, and no command could read the kit afterwards.

The argument is now validated, and every amendment is decoded before it is stored. The test is
`test_an_invalid_action_changes_nothing`.
