"""Finds wrong readings that look plausible, with a pretrained recurrent network.

Once per bin, the network reads how each detector of a block differs from its earlier days, from its
peers and from its other quantities. It sees only the readings that the other rules have accepted.
A result depends only on the rows up to it, and each bin is computed with the same array shapes, so
it is the same for any order and any block size in which the readings arrive.

profile     what earlier days say about each hour of this day, and each detector's peers
features    the network's inputs
network     the network, which `python -m pretraining train-reliability` runs too
doubts      what is carried from one bin to the next
judge       which of the doubted readings to mask
checker     applies them to screened rows
"""
