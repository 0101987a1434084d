"""Gives the posts of one server their stamps in the order of arrival.

Posts are parsed concurrently, so a large one may reach the store after a correction that its client
sent upon a timeout. It then gets a stamp just below that of the correction.
"""

import math
import threading
from bisect import insort
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from splitcast.errors import ReplicaUnavailableError, StorageError
from splitcast.schema.readings import ReadingParts
from splitcast.storage.readings.changes import OperationWriter
from splitcast.storage.readings.operations import OperationResult
from splitcast.storage.readings.posts import RequestKey, plan_request
from splitcast.storage.readings.stamps import POST_BIT, STAMP_STEP
from splitcast.system.clocks import read_monotonic

MAX_RECORDED_POST_COUNT = 16_384
MAX_RECORDED_ID_COUNT = 2_000_000  # of detectors in all of those
MAX_RECORDED_AGE_S = 600
UNKNOWN_STAMP = 1 << 63  # above any other
OVERTAKEN_MESSAGE = "later posts were stored first; repeat the request"
MAX_STAMP_INCREMENT = 256  # a STAMP_STEP has room for all posts that the queues admit


class PostTimeoutError(ReplicaUnavailableError):
    def __init__(self, result: OperationResult) -> None:
        super().__init__(
            "the post was not completed in time, because it writes many intervals or has waited "
            "for other large ones; repeat it with the same key, or use `site import`"
        )
        self.result = result  # of the part that was stored


class StoredPost(NamedTuple):
    """Like a `Post`, in less memory."""

    arrival_time: float
    start: int
    end: int
    detector_ids: tuple[str, ...]
    stamp: int


class Post(NamedTuple):
    arrival_time: float  # monotonic, at the server
    start: int  # the span of its readings
    end: int
    detector_ids: frozenset[str]

    def overlaps_post(self, other: "Post | StoredPost") -> bool:
        has_common_time = self.start < other.end and other.start < self.end
        return has_common_time and not self.detector_ids.isdisjoint(other.detector_ids)


class PostWriter:
    """Stores posts through `writer`, with stamps in the order of their arrival. It is thread-safe.

    The first operations of two posts that may have a common reading are never written concurrently.
    """

    def __init__(self, writer: OperationWriter, interval_s: int) -> None:
        self._writer, self._interval_s = writer, interval_s
        self._condition = threading.Condition()
        self._committing_posts: list[Post] = []
        self._stored_posts: deque[StoredPost] = deque()  # in the order of arrival
        self._stored_id_count = 0
        self._forgotten_time = -float("inf")  # of the last arrival whose stamp is not recorded

    def store_post(
        self,
        contents: list[ReadingParts],
        key: RequestKey | None,
        arrival_time: float,
        deadline: float = math.inf,
    ) -> OperationResult:
        """No operation begins after the monotonic time `deadline`."""
        blocks = [item.block for item in contents]
        post = Post(
            arrival_time,
            min((block.timestamps.item(0) for block in blocks), default=0),
            max((block.timestamps.item(-1) for block in blocks), default=0) + self._interval_s,
            frozenset().union(*(block.detector_ids for block in blocks)),
        )
        if read_monotonic() > deadline:
            raise PostTimeoutError(OperationResult())
        first, *others = plan_request(contents, key)
        with self._exclude_overlapping_posts(post) as stamp:
            try:
                result = self._writer(replace(first, stamp=stamp))
            except StorageError:  # it may be stored all the same, with an unknown stamp
                with self._condition:
                    self._forgotten_time = max(self._forgotten_time, arrival_time)
                    self._record_stamp(post, UNKNOWN_STAMP)
                raise
            if result.stamp:
                with self._condition:
                    self._record_stamp(post, result.stamp)
        if result.is_conflict:
            return result
        # The others get the same stamp, and the sum of all results.
        results = [result]
        for operation in others:
            if read_monotonic() > deadline:
                raise PostTimeoutError(results[-1])
            results.append(self._writer(operation))
        return replace(results[-1], is_superseded=any(item.is_superseded for item in results))

    @contextmanager
    def _exclude_overlapping_posts(self, post: Post) -> Iterator[int]:
        with self._condition:
            self._condition.wait_for(
                lambda: not any(map(post.overlaps_post, self._committing_posts))
            )
            stamp = self._select_stamp(post)
            self._committing_posts.append(post)
        try:
            yield stamp
        finally:
            with self._condition:
                self._committing_posts.remove(post)
                self._condition.notify_all()

    def _select_stamp(self, post: Post) -> int:
        """Return 0 unless a post that arrived later has been stored."""
        if post.arrival_time < self._forgotten_time:
            raise ReplicaUnavailableError(OVERTAKEN_MESSAGE)
        if not self._stored_posts or self._stored_posts[-1].arrival_time <= post.arrival_time:
            return 0
        if (upper := self._find_upper_stamp(post)) == UNKNOWN_STAMP:
            return 0
        previous_step = (upper - POST_BIT - 1) // STAMP_STEP * STAMP_STEP + POST_BIT
        lower = max([previous_step, *(x.stamp for x in self._stored_posts if x.stamp < upper)])
        return lower + min((upper - lower) // 2, MAX_STAMP_INCREMENT)

    def _find_upper_stamp(self, post: Post) -> int:
        """Return the lowest stamp of a later post that is above those which `post` may correct.

        Posts without a common reading commit in any order, so their stamps can be inverted.
        """
        later = [x for x in self._stored_posts if x.arrival_time > post.arrival_time]
        upper = min(x.stamp for x in later)
        earlier = (x for x in self._stored_posts if x.arrival_time <= post.arrival_time)
        lower = max(
            (x.stamp for x in earlier if x.stamp >= upper and post.overlaps_post(x)), default=0
        )
        if any(x.stamp <= lower and post.overlaps_post(x) for x in later):
            raise ReplicaUnavailableError(OVERTAKEN_MESSAGE)
        return min((x.stamp for x in later if x.stamp > lower), default=UNKNOWN_STAMP)

    def _record_stamp(self, post: Post, stamp: int) -> None:
        posts, recorded = (
            self._stored_posts,
            StoredPost(post.arrival_time, post.start, post.end, tuple(post.detector_ids), stamp),
        )
        insort(posts, recorded, key=attrgetter("arrival_time"))
        self._stored_id_count += len(recorded.detector_ids)
        oldest_time = post.arrival_time - MAX_RECORDED_AGE_S
        while posts and (
            len(posts) > MAX_RECORDED_POST_COUNT
            or self._stored_id_count > MAX_RECORDED_ID_COUNT
            or posts[0].arrival_time < oldest_time
        ):
            oldest = posts.popleft()
            self._stored_id_count -= len(oldest.detector_ids)
            self._forgotten_time = max(self._forgotten_time, oldest.arrival_time)
