"""Checks that a response equals what the saved weights, the readings and its tags give.

Unlike the other checks, this one imports the product's stores and model. It uses none of the code
between them and a client: the engine, the transport, replication, the caches and the API.
"""
