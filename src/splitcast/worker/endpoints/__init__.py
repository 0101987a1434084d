"""The endpoints that need the history or a store. `routes` lists them.

The server has already authorized a request. Its handler gets a `call.Call`, and may block.
"""
