"""Region provisioning, supervisor, feeder and demo."""
