"""One site on several cores: its throughput, its clients and its event streams."""
