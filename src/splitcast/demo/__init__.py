"""`splitcast demo`: a small synthetic region with scripted events, and a map of it.

It uses the sites only through their public API and their processes.
"""
