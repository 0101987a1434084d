"""Region and site provisioning, the supervisor, the feeder, diagnosis and the demo."""
