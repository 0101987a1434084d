"""Runs a region of real processes on one machine, injects faults under load and checks P1-P9."""
