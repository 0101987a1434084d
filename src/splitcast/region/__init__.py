"""What is public in a region: the manifest, the topology files, members' cards and certificates.

The manifest lists the sites, their detectors, neighbors and keys, and the parameters on which they
agree. It is a file that each operator reviews; no service holds it. A site keeps only its excerpt.
The topology files may also have `detector_details`, which stay private to their site.
"""
