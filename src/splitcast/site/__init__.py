"""One site process: connects the engine to storage, transport and the API."""
