"""Prints the trees of `sitecustomize.py`: total and own microseconds, and calls, per step.

Usage: print_tree.py PROFILE_DIRECTORY MIN_MICROSECONDS
"""

import pickle
import sys
from pathlib import Path

TIMER_NS = 1500  # the assumed cost of one timer, which is subtracted


def add_tree(total, node):
    total[0] += node[0]
    total[1] += node[1]
    for name, child in node[2].items():
        add_tree(total[2].setdefault(name, [0, 0, {}]), child)


def count_calls(node):
    return sum(child[1] + count_calls(child) for child in node[2].values())


def compute_time_us(node):
    if not node[1]:  # a thread's loop, which has not returned
        return sum(map(compute_time_us, node[2].values()))
    return (node[0] - TIMER_NS * (count_calls(node) + 0.3 * node[1])) / step_count / 1e3


def print_children(node, depth):
    for name, child in sorted(node[2].items(), key=lambda item: -compute_time_us(item[1])):
        if (time_us := compute_time_us(child)) >= float(sys.argv[2]):
            own_us = time_us - sum(map(compute_time_us, child[2].values()))
            print(f"{' ' * depth}{time_us:.0f} {own_us:.0f} x{child[1] / step_count:.3g} {name}")
            print_children(child, depth + 1)


root, step_count = [0, 0, {}], 0
for path in Path(sys.argv[1]).iterdir():
    duration_s, tree = pickle.loads(path.read_bytes())
    step_count += 2 * duration_s
    add_tree(root, tree)
print_children(root, 0)
