"""Checks of a record against the promises."""
