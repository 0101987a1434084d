"""The command line of verification.load_generator, and nginx as its control."""
