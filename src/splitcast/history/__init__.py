"""The in-memory window of readings, its screening and its time-of-day profiles. No I/O."""
