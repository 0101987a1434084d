"""Times ways to answer a subset request just after a sleep, in 16 processes that share a CPU."""

import os
import random
import statistics
import time
from multiprocessing import Pool

PREFIX, SUFFIX = b"GET /v1/forecast?detectors=", b" HTTP/1.1\r\n" + b"h" * 80
ENTRIES = {b"s000-d%03d" % index: b'"s000-d%03d":[1.0,2.0,3.0],' % index for index in range(50)}
NUMBERS = [b"%d" % number for number in range(2000)]
DIGITS = b"".join(b"%4d" % number for number in range(2000))


class Head:
    __slots__ = ("after", "before", "end", "entries", "get_entry", "numbers", "suffix")

    def __init__(self):
        self.before, self.after, self.suffix = b"b" * 100, b"a" * 400, SUFFIX
        self.entries, self.get_entry, self.end = ENTRIES, ENTRIES.__getitem__, -len(SUFFIX)
        self.numbers = NUMBERS

    def do_nothing(self, data):
        return data

    def read_boot_time(self, data):
        return time.clock_gettime(7)

    def read_monotonic(self, data):
        return time.monotonic()

    def map_and_format(self, data):
        line = data.removesuffix(self.suffix)
        ids = line.removeprefix(b"GET /v1/forecast?detectors=")
        assert line != data and ids != line and len(line) <= 4096
        text = b"],".join(map(self.get_entry, dict.fromkeys(ids.split(b","))))
        return b"%b%d%b%b]}}" % (self.before, 400 + len(text), self.after, text)

    def split_and_format(self, data):
        assert data[self.end :] == self.suffix and data[:27] == b"GET /v1/forecast?detectors="
        text = b""
        for key in data[27 : self.end].split(b","):
            if (entry := self.entries[key]) not in text:
                text += entry
        return b"%b%d%b%b}}" % (self.before, 400 + len(text), self.after, text[:-1])

    def split_and_concatenate(self, data):
        assert data[self.end :] == self.suffix and data[:27] == b"GET /v1/forecast?detectors="
        text, seen = b"", {}
        for key in data[27 : self.end].split(b","):
            if key not in seen:
                seen[key] = None
                text += self.entries[key]
        return self.before + self.numbers[400 + len(text)] + self.after + text[:-1] + b"}}"

    def split_and_pop(self, data):
        assert data[self.end :] == self.suffix and data[:27] == b"GET /v1/forecast?detectors="
        text, keys = b"", data[27 : self.end].split(b",")
        while keys:
            if (key := keys.pop()) not in keys:
                text = self.entries[key] + text
        return self.before + self.numbers[400 + len(text)] + self.after + text[:-1] + b"}}"

    def partition_and_concatenate(self, data):
        line, suffix, rest = data.partition(self.suffix)
        prefix, separator, ids = line.partition(b"=")
        assert suffix and not rest and prefix == b"GET /v1/forecast?detectors"
        text = b""
        while separator:
            key, separator, ids = ids.partition(b",")
            assert ids.partition(key)[0] is ids
            text += self.entries[key]
        return self.before + self.numbers[400 + len(text)] + self.after + text + b"}}"

    def partition_and_format(self, data):
        line, suffix, rest = data.partition(self.suffix)
        prefix, separator, ids = line.partition(b"=")
        assert suffix and not rest and prefix == b"GET /v1/forecast?detectors"
        text = b""
        while separator:
            key, separator, ids = ids.partition(b",")
            _, repeated, _ = text.partition(entry := self.entries[key])
            assert not repeated
            text += entry + separator
        return b"%b%d%b%b}}" % (self.before, 400 + len(text), self.after, text)

    def partition_and_look_up(self, data):
        line, suffix, rest = data.partition(self.suffix)
        prefix, separator, ids = line.partition(b"=")
        assert suffix and not rest and prefix == b"GET /v1/forecast?detectors"
        text = b""
        while separator:
            key, separator, ids = ids.partition(b",")
            _, repeated, _ = text.partition(entry := self.entries[key])
            assert not repeated
            text += entry + separator
        return self.before + self.numbers[400 + len(text)] + self.after + text + b"}}"


def measure_methods(seed):
    head, generator = Head(), random.Random(seed)
    samples = {name: [] for name, value in vars(Head).items() if callable(value) and name[0] != "_"}
    calls = [
        (name, PREFIX + b",".join(generator.sample(list(ENTRIES), 1 + index % 5)) + SUFFIX)
        for index, name in enumerate(generator.choices(list(samples), k=900))
    ]
    for name, data in calls:
        method = getattr(head, name)
        time.sleep(generator.expovariate(200))
        start = time.perf_counter_ns()
        method(data)
        samples[name].append(time.perf_counter_ns() - start)
    return samples


if __name__ == "__main__":
    with Pool(process_count := 16 * len(os.sched_getaffinity(0))) as pool:
        results = pool.map(measure_methods, range(process_count))
    for name in results[0]:
        times_ns = [min(value, 100_000) for result in results for value in result[name][15:]]
        print(f"{name}: {statistics.mean(times_ns) / 1000:.1f} us")
