"""Sends concurrent commands to all replicas of one site while they fail, and checks each."""
