"""The parts of an HTTP server that know nothing about forecasts.

It has the parser, responses, tokens, TLS, the listener, and the limits that keep an overloaded
server answering. An `endpoint.Endpoint` declares a path once, for routing, authorization and the
OpenAPI document. `server_table` is what the server processes of one site share.
"""
