"""Pretrains the shipped weights on public data. docs/model.md has the command and the credits."""
