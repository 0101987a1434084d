# What a small site costs without requests

In progress: the prefetching of a step's objects, and the heap's release.
