"""The origins of a replay region on random graphs whose sites stop at random times."""

import random

import pytest

from splitcast.engine.replay_origin import MAX_DISTANCE, Origin, ReplayOrigins

SITE_IDS = "abcdefgh"


class Region:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.sites = {site_id: ReplayOrigins() for site_id in SITE_IDS}
        self.own_times = dict.fromkeys(SITE_IDS, 0)
        self.stopped_ids = set()
        pairs = [(SITE_IDS[index], self.random.choice(SITE_IDS[:index])) for index in range(1, 8)]
        pairs += [tuple(self.random.sample(SITE_IDS, 2)) for _ in range(seed % 5)]
        self.edges = sorted({*pairs, *(pair[::-1] for pair in pairs)})

    def get_origin(self, site_id):
        return self.sites[site_id].select_origin(self.own_times[site_id])

    def list_live_edges(self):
        return [edge for edge in self.edges if self.stopped_ids.isdisjoint(edge)]

    def find_reachable_ids(self, site_id):
        site_ids = {site_id}
        for _ in SITE_IDS:
            site_ids |= {second for first, second in self.list_live_edges() if first in site_ids}
        return site_ids

    def run_steps(self, step_count):
        edges = self.list_live_edges()
        for _ in range(step_count):
            for site_id in set(SITE_IDS) - self.stopped_ids:
                self.sites[site_id].observe_own_time(self.own_times[site_id])
                self.sites[site_id].discard_relayed_origins(self.stopped_ids)
            for sender, receiver in self.random.sample(edges, len(edges)):
                origin = self.get_origin(sender)
                origin = origin._replace(
                    distance=origin.get_distance(receiver) + 1, neighbor_id=sender
                )
                self.sites[receiver].replace_origin(origin, self.sites[sender].removal_count)

    def stop_random_sites(self, site_ids):
        self.stopped_ids = set(self.random.sample(site_ids, self.random.randrange(4)))


@pytest.mark.parametrize("seed", range(40))
def test_only_a_removal_moves_the_origin_back(seed):
    region = Region(seed)
    for time in (300, 200, 100):
        source_id = region.random.choice(SITE_IDS)
        region.own_times[source_id], region.stopped_ids = time, set()
        region.run_steps(2 * MAX_DISTANCE)
        for _ in range(5):
            region.stop_random_sites(SITE_IDS)
            region.run_steps(region.random.randrange(MAX_DISTANCE))
            assert {region.get_origin(site_id).time for site_id in SITE_IDS} == {time}
        region.own_times[source_id] = 0
        for step_count in (region.random.randrange(5), 2 * MAX_DISTANCE):
            region.stop_random_sites(SITE_IDS.replace(source_id, ""))
            region.run_steps(step_count)
        assert set(map(region.get_origin, region.find_reachable_ids(source_id))) == {Origin(0)}
