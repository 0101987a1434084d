"""The national load on several machines, with the promise check and the time of each phase."""
