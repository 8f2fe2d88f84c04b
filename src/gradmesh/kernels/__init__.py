"""Vector operations on fixed-point ledgers."""
