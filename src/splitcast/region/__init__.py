"""Public manifest, topology files, certificates and site configuration."""
