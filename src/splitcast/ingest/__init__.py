"""Reading file formats and validation."""
