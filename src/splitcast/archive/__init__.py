"""The forecast archive, and the errors and gain report that are computed from it."""
