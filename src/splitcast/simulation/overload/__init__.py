"""Production engines on machines whose CPU time is limited."""
