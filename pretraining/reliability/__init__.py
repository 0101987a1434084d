"""Pretrains the network of `splitcast.history.screening.reliability`."""
