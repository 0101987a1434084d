"""One large site with a few neighbors, at several sizes.

docs/performance.md defines the figures.
"""
