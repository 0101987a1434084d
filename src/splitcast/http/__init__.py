"""The parts of an HTTP server that know nothing about forecasts.

It has the parser, responses, tokens, TLS, the listener, and the limits that keep an overloaded
server answering. An `endpoint.Endpoint` declares a path once, for routing, authorization and the
OpenAPI document. Both of a site's processes use these types.
"""
