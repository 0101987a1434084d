"""Why a reading is not learned from. Only a suspect one is also not followed."""

from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

Causes = NDArray[np.uint8]


class Cause(IntEnum):
    NONE = 0
    CLOSED = 1  # a true reading of a closed road; hidden once the road reopens
    PLANNED = 2  # a true reading in a declared closure or event, or the speed of an empty interval
    SHIFTED = 3  # followed while the whole site's shift lasts, and hidden afterwards
    SPIKE = 4  # far above the preceding readings
    EXCESS = 5  # a multiple of the detector's highest level
    WRONG_SCALE = 6  # the whole site is off by one factor
    STUCK = 7  # an improbable run of one value
    DEAD = 8  # an improbable run of zeros, while linked detectors count traffic
    IMPROBABLE = 9  # plausible by itself, but not beside its earlier days and its peers


FIRST_SUSPECT = Cause.SPIKE  # this cause and all later ones mean that the reading is wrong
