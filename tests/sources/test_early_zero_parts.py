"""A message that waits for the clock is stored whole, although the clock passes its rows singly."""

from tests.sources.test_http_source import create_mapping
from tests.support.feed_servers import needs_mosquitto, run_broker
from tests.support.readings import START


@needs_mosquitto
def test_both_early_parts_of_an_empty_minute_are_stored(site, tmp_path, wall_clock):
    wall_clock.now = START - 60
    with run_broker(tmp_path) as broker:
        site.start_source(create_mapping(period=30), mqtt=broker.url)
        site.run_poll()
        for detector_id, flow in (("a", 0), ("b", 3)):
            rows = (f'{{"id": "{detector_id}", "t": {START + x}, "n": {flow}}}' for x in (0, 30))
            broker.publish_messages(f'{{"rows": [{", ".join(rows)}]}}')
            site.run_polls(lambda poll: poll.results)
        wall_clock.now = START + 1
        for _ in range(4):
            site.run_poll()
        wall_clock.now = START + 60
        site.wait_for_flows({(0, "b"): 6})
    assert site.get_flows() == {(0, "a"): 0, (0, "b"): 6}
