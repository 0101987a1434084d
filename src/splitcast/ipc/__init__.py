"""What a site's server and its worker share, so that neither imports the other.

The worker writes a `publication` to shared memory after each step, and each server process reads it
without a lock (`shared_publication`). Everything else is a method call over a `channel`.
`interfaces` declares the calls, except those of the package `replica`.
"""
