"""The forecasting model, in NumPy. No I/O besides loading weights.

`network` defines the split network once, as pure functions that pretraining and the site both run.
A site keeps the pretrained trunk frozen and trains a small part, through `site_model.SiteModel`.
`forecaster` serves from an immutable copy of the weights. `disclosure` decides which detectors may
contribute to what leaves the site. docs/model.md describes the network.
"""
