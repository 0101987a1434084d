"""Turns rules of the screening off. As a pytest plugin, it reads their names from RULES_OFF.

`hidden` keeps the rules for single detectors, but shows the network what they mask.
"""

import os
from types import SimpleNamespace

import numpy as np

from splitcast.history.screening import rules
from splitcast.history.screening.causes import Cause
from splitcast.history.screening.reliability import checker, features, judge


def wrap_function(owner, name, transform):
    function = getattr(owner, name)
    setattr(owner, name, lambda *arguments: transform(function(*arguments)))


def show_causes(*causes):
    read_bins = checker.ReliabilityChecker._read_bins

    def read_all_bins(self, numbers, ring):
        def read_rows(rows):
            values = ring.read_rows(rows)
            return values * ~np.isin(values, causes)

        return read_bins(self, numbers, SimpleNamespace(read_rows=read_rows))

    checker.ReliabilityChecker._read_bins = read_all_bins


def disable_rule(name):
    match name:
        case "spike":  # except for error codes
            wrap_function(rules.DetectorRules, "find_spikes", lambda x: (x[1].copy(), *x[1:]))
        case "excess":
            wrap_function(rules.DetectorRules, "find_excess", np.zeros_like)
        case "stuck":
            wrap_function(
                rules.DetectorRules, "sum_repeat_evidence", lambda x: (x[0] & False, x[1])
            )
        case "dead":  # and closures, which rest on the same evidence
            wrap_function(rules.DetectorRules, "sum_zero_evidence", lambda x: (x[0] & False, x[1]))
        case "hidden":
            show_causes(Cause.SPIKE, Cause.EXCESS, Cause.STUCK, Cause.DEAD)
        case "queue":
            features.QUEUE_SPEED_RATIO = 1e-9
        case "small":
            features.MIN_VEHICLE_COUNT = 0
        case "site":
            judge.MAX_SITE_SHARE = 1
        case "recurrence":
            features.MAX_RECURRENCE_ERROR = 0


for rule_name in os.environ.get("RULES_OFF", "").split():
    disable_rule(rule_name)
