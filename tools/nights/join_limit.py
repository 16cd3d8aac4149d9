"""The least time in which a keyframe can reach each viewer on the field profile.

The limit is that of the best fixed route between the posts, with mean link delivery, cut-through
forwarding of each datagram, and an idle channel. docs/reference/nights.md has the formula.
"""

import heapq
import itertools
import json
import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

from venue import Point, Wall, do_segments_cross

SYMBOL_BYTES = 1344
SYMBOL_SLOT_MS = 0.63  # 528 us of airtime, AIFS and the mean backoff.
REQUEST_SLOT_MS = 0.2
HOST_MS = 1.5
LAN_MS = 0.2 + HOST_MS
CAMERA_DELAY_MS = 60  # From a keyframe request to the first capture that can serve it.
KEY_CHECK_MS = 150  # The least that a restarted node waits for its keys.
REUSE_M = 57  # A 20 m hop, plus the 37 m at which an interferer is 9.3 dB weaker.
MAX_LINK_M = 70
MIN_DELIVERY = 0.02
POWER_AT_1_M_DBM = 13.606 - 46.6777
PATH_LOSS_EXPONENT = 3.5
WALL_LOSS_DB = 20
DETECTION_DBM = -82
POWER_STEP_DB = 0.1
# A request within this time after the camera's start is served by its first keyframe.
START_WINDOW_MS = 501
RESTART_WINDOW_MS = 500


@dataclass
class RadioVenue:
    """posts has each radio by device ID. The screens' radios share a LAN."""

    posts: dict[int, Point]
    screens: list[int]
    walls: list[Wall]
    shadow_sigma_db: float
    nakagami_m: int


@dataclass
class Route:
    """transmission_counts has the expected count of each hop, whose sender is in sender_posts."""

    transmission_counts: list[float]
    sender_posts: list[Point]
    ends_on_lan: bool

    def compute_transfer_ms(self, slot_ms: float, symbol_count: int = 1) -> float:
        """Senders within REUSE_M take turns, so the busiest such group paces later symbols."""
        hops = list(zip(self.transmission_counts, self.sender_posts, strict=True))
        bottleneck_count = max(
            sum(count for count, post in hops[index:] if math.dist(first_post, post) < REUSE_M)
            for index, first_post in enumerate(self.sender_posts)
        )
        slot_count = sum(self.transmission_counts) + (symbol_count - 1) * bottleneck_count
        return HOST_MS * len(hops) + LAN_MS * self.ends_on_lan + slot_ms * slot_count


@cache
def compute_delivery(power_steps: int, shadow_sigma_db: float, nakagami_m: int) -> float:
    """Return the probability of DETECTION_DBM at the mean power power_steps * POWER_STEP_DB."""
    total = weight_total = 0.0
    for deviation in (index / 4 for index in range(-20, 21)):
        deficit_db = DETECTION_DBM - power_steps * POWER_STEP_DB - shadow_sigma_db * deviation
        threshold = nakagami_m * 10 ** (deficit_db / 10)
        weight = math.exp(-deviation * deviation / 2)
        # The survival function of a gamma distribution with an integer shape.
        terms = (threshold**power / math.factorial(power) for power in range(nakagami_m))
        total += weight * math.exp(-threshold) * sum(terms)
        weight_total += weight
    return total / weight_total


class RouteFinder:
    """Finds the routes with the fewest expected transmissions."""

    def __init__(self, venue: RadioVenue):
        self.venue = venue
        self.links: dict[int, list[tuple[int, float]]] = defaultdict(list)
        self.trees: dict[int, dict[int, tuple[float, int]]] = {}
        for (first, start), (second, end) in itertools.combinations(venue.posts.items(), 2):
            if math.dist(start, end) < MAX_LINK_M:
                delivery = self.compute_link_delivery(start, end)
                if delivery > MIN_DELIVERY:
                    self.links[first].append((second, 1 / delivery))
                    self.links[second].append((first, 1 / delivery))

    def compute_link_delivery(self, start: Point, end: Point) -> float:
        path_loss_db = 10 * PATH_LOSS_EXPONENT * math.log10(max(math.dist(start, end), 1))
        wall_count = sum(do_segments_cross((start, end), wall) for wall in self.venue.walls)
        power_dbm = POWER_AT_1_M_DBM - path_loss_db - WALL_LOSS_DB * wall_count
        return compute_delivery(
            round(power_dbm / POWER_STEP_DB), self.venue.shadow_sigma_db, self.venue.nakagami_m
        )

    def get_tree(self, source: int) -> dict[int, tuple[float, int]]:
        """Return each radio's cost from source, and its parent."""
        if source not in self.trees:
            tree: dict[int, tuple[float, int]] = {}
            heap = [(0.0, source, source)]
            while heap:
                cost, radio, parent = heapq.heappop(heap)
                if radio not in tree:
                    tree[radio] = (cost, parent)
                    for other, link_cost in self.links[radio]:
                        if other not in tree:
                            heapq.heappush(heap, (cost + link_cost, other, radio))
            self.trees[source] = tree
        return self.trees[source]

    def find_route(self, source: int, viewer: int) -> Route:
        tree, is_screen = self.get_tree(source), viewer in self.venue.screens
        radio = min(self.venue.screens, key=tree.__getitem__) if is_screen else viewer
        route = Route([], [], is_screen)
        while radio != source:
            cost, radio = tree[radio]
            route.transmission_counts.insert(0, cost - tree[radio][0])
            route.sender_posts.insert(0, self.venue.posts[radio])
        return route


class JoinLimits:
    """The limits of one night's joins. Its cameras start once."""

    def __init__(self, venue: RadioVenue, history_path: Path):
        self.routes = RouteFinder(venue)
        self.events: dict[tuple[str, int], list[dict[str, Any]]] = defaultdict(list)
        with open(history_path) as history:
            for line in history:
                # Parsing the other lines, which are 99% of the history, would take seconds.
                if '"video_capture"' in line or '"restart"' in line:
                    event = json.loads(line)
                    self.events[event["event"], event["device"]].append(event)

    def compute_limit_ms(self, source: int, viewer: int, watch_ms: float, join_ms: float) -> float:
        route = self.routes.find_route(source, viewer)
        captures = self.events["video_capture", source]
        if watch_ms - captures[0]["t"] <= START_WINDOW_MS:
            return route.compute_transfer_ms(SYMBOL_SLOT_MS, count_symbols(captures[0]))
        times_ms: list[float] = [capture["t"] for capture in captures]
        earlier_captures = captures[: bisect_right(times_ms, watch_ms + join_ms)]
        keyframe = next(each for each in reversed(earlier_captures) if each.get("ref") is None)
        ready_ms = watch_ms + route.compute_transfer_ms(REQUEST_SLOT_MS) + CAMERA_DELAY_MS
        capture_ms = times_ms[min(bisect_left(times_ms, ready_ms), len(times_ms) - 1)]
        transfer_ms = route.compute_transfer_ms(SYMBOL_SLOT_MS, count_symbols(keyframe))
        is_restart = any(
            0 <= watch_ms - restart["t"] < RESTART_WINDOW_MS
            for restart in self.events["restart", viewer]
        )
        return max(max(capture_ms - watch_ms, 0) + transfer_ms, KEY_CHECK_MS * is_restart)


def count_symbols(capture: dict[str, Any]) -> int:
    return math.ceil(int(capture["bytes"]) / SYMBOL_BYTES)
