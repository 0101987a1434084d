"""A site's recent readings in memory, as the model may see them. No I/O.

`history.History` holds a window of the readings of one block of detectors, and
`site_history.SiteHistory` all blocks of a site. `screening` masks the implausible readings without
changing the store, and `feed_health` turns its findings into flags. `adjustments` corrects a
forecast where the readings or an annotation show no normal day.
"""
