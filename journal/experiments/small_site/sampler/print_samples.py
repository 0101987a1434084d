"""Prints the samples as a tree of total and own microseconds per step, or as lines.

Usage: print_samples.py PROFILE_DIRECTORY tree|lines|own|native MIN_MICROSECONDS [FUNCTION]

PREFIX=server selects the servers. BURST=1 prints the microseconds that the minute's burst adds.
"""

import os
import pickle
import sys
from collections import Counter
from functools import cache
from pathlib import Path

PERIOD_US = 250
directory, mode, minimum = Path(sys.argv[1]), sys.argv[2], float(sys.argv[3])
root_name = sys.argv[4] if len(sys.argv) > 4 else None
codes = pickle.loads((directory / "codes").read_bytes())
start, end = map(float, (directory / "window").read_text().split())


@cache
def get_frame(code, offset):
    module, name, lines = codes.get(code, ("?", "?", []))
    return f"{module}:{name}", next((x[2] for x in lines if x[0] <= offset < x[1]), 0)


stacks, step_count, native = Counter(), 0, Counter()
for path in directory.glob(os.environ.get("PREFIX", "") + "[0-9]*"):
    try:
        words, _, maps = pickle.loads(path.read_bytes())
    except (EOFError, pickle.UnpicklingError):  # it was killed while it wrote
        continue
    words = memoryview(words).cast("q").tolist()
    maps = [
        (
            *(int(x, 16) for x in line.split()[0].split("-")),
            (line.split()[5:] or ["anon"])[0].split("/")[-1],
        )
        for line in maps.splitlines()
        if "x" in line.split()[1]
    ]
    step_count += 2 * (end - start)
    index = 0
    while index < len(words) - 200 and words[index]:
        time_ms, rip, stack = words[index], words[index + 1], []
        index += 2
        while words[index]:
            stack.append(get_frame(words[index], words[index + 1]))
            index += 2
        index += 1
        if start <= time_ms / 1e3 < end:
            stack = stack[::-1] or [("no frame", 0)]
            names = [x[0] for x in stack]
            if root_name:
                first = next((i for i, x in enumerate(names) if root_name in x), None)
                if first is None:
                    continue
                stack = stack[first:]
            weight = (
                1
                if not os.environ.get("BURST")
                else 120
                if (time_ms + 300) % 60000 < 6000
                else -120 / 9
            )
            stacks[tuple(stack)] += weight
            if mode == "native":
                native[next((x[2] for x in maps if x[0] <= rip < x[1]), "?")] += 1
scale = PERIOD_US / step_count
print(f"total {sum(stacks.values()) * scale:.0f}")


def print_tree(items, depth):
    groups = {}
    for stack, count in items:
        if stack:
            groups.setdefault(stack[0][0], []).append((stack[1:], count))
    for name, group in sorted(groups.items(), key=lambda x: -sum(y[1] for y in x[1])):
        if (total := sum(x[1] for x in group) * scale) >= minimum:
            own = sum(x[1] for x in group if not x[0]) * scale
            is_hidden = total > 0 and own < 0.5 and len({x[0][0][0] for x in group if x[0]}) == 1
            if not is_hidden:
                print(f"{' ' * depth}{total:.0f} {own:.0f} {name}")
            print_tree(group, depth + (not is_hidden))


if mode == "tree":
    print_tree(stacks.items(), 0)
else:
    counts = native
    for stack, count in stacks.items() if mode != "native" else ():
        counts[stack[-1][0] if mode == "own" else "{}:{}".format(*stack[-1])] += count
    for name, count in counts.most_common():
        if count * scale >= minimum:
            print(f"{count * scale:.0f} {name}")
