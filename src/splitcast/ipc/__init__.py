"""What a site's server and its worker share, so that neither imports the other.

The worker writes a `publication` to a `shared_record` after each step, and the server reads it
without a lock. Everything else is a method call over a `channel`. `interfaces` declares the calls,
except those of the package `replica`.
"""
