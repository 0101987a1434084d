"""Why a reading is not learned from. Only a suspect one is also not followed."""

import numpy as np
from numpy.typing import NDArray

Causes = NDArray[np.uint8]


class Cause:
    """It is no IntEnum, whose members NumPy compares with `Causes` about 10 times slower."""

    NONE = np.uint8(0)
    CLOSED = np.uint8(1)  # a true reading of a closed road; hidden once the road reopens
    # A true reading in a declared closure or event, or the speed of an empty interval
    PLANNED = np.uint8(2)
    SHIFTED = np.uint8(3)  # followed while the whole site's shift lasts, and hidden afterwards
    SPIKE = np.uint8(4)  # far above the preceding readings
    EXCESS = np.uint8(5)  # a multiple of the detector's highest level
    WRONG_SCALE = np.uint8(6)  # the whole site is off by one factor
    STUCK = np.uint8(7)  # an improbable run of one value
    DEAD = np.uint8(8)  # an improbable run of zeros, while linked detectors count traffic
    IMPROBABLE = np.uint8(9)  # plausible by itself, but not beside its earlier days and its peers


FIRST_SUSPECT = Cause.SPIKE  # this cause and all later ones mean that the reading is wrong
CAUSE_NAMES = {code: name.lower() for name, code in vars(Cause).items() if name.isupper()}
