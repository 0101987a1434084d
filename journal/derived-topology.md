# Deriving detectors and links

Operators had to write `detectors.csv` and `links.csv` by hand. `region list-detectors` and `region propose-links` print them for review.

Both kinds of network become one graph of directed edges, on which Dijkstra's algorithm finds the next detectors. It continues past a detector, and marks those paths. A search that stopped there would
reach the detectors behind it by a detour, and link them too.

SUMO detectors come from the additional file, by lane and position. Coordinates would need the network's projection, and so a further dependency.

On SUMO's Andrea Costa scenario (Bologna, 66 loops), 363 of the 369 proposed links have the length of sumolib's shortest path, to the meter. The other 6 start at one loop and are longer. In the one that was traced, sumolib
makes a U-turn. The OpenStreetMap reader was tried only on one small real extract, and the DATEX II reader only on invented tables.
