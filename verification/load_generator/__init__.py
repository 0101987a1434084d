"""An open-loop HTTP load generator that checks and records every forecast response."""
