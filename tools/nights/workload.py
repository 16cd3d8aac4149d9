"""The events of a night: incidents, skewed talk and alerts, and faults."""

import math
import random
from collections import defaultdict
from typing import Any

from venue import Point

Event = dict[str, Any]

DURATION_S = 36
FIRST_FEED_COUNT = 3  # These feeds also get late viewers, and their viewers are scored.
PEAK_S = (22, 28)
SCREEN_OFFSETS_M = ((-9, -5), (9, -5), (-9, 5), (9, 5))
GUARDS_PER_ZONE = 60
FAULT_KINDS = ("scattered_crash", "path_crash", "command_crash", "pause", "surge", "jam")
FAULT_ACTIONS = ("crash", "pause", "move", "jam")


def get_zone(guard: int) -> str:
    return f"zone-{(guard - 1) // GUARDS_PER_ZONE + 1}"


class Workload:
    """Draws events. Guard n is at posts[n - 1], and the screens' IDs follow the guards'."""

    def __init__(self, rng: random.Random, posts: list[Point], command: Point):
        self.rng, self.posts, self.command = rng, posts, command
        self.guards = list(range(1, len(posts) + 1))
        self.screens = [len(posts) + 1 + index for index in range(len(SCREEN_OFFSETS_M))]
        self.screen_posts = [(command[0] + dx, command[1] + dy) for dx, dy in SCREEN_OFFSETS_M]
        self.added_talkgroups: dict[int, list[str]] = defaultdict(list)
        self.sources: list[int] = []
        self.events: list[Event] = []

    def add_event(
        self, at_s: float, action: str, devices: list[int] | None = None, **parameters: object
    ) -> None:
        selection = {"devices": ",".join(map(str, sorted(devices)))} if devices else {}
        self.events.append({"at_s": round(at_s, 2), "action": action, **selection, **parameters})

    def find_nearest_guards(self, point: Point, count: int) -> list[int]:
        return sorted(
            (guard for guard in self.guards if guard not in self.sources),
            key=lambda guard: math.dist(self.posts[guard - 1], point),
        )[:count]

    def add_incidents(self, count: int) -> None:
        """Add incidents with ever fewer viewers. A quarter are further angles on the first."""
        for index in range(count):
            candidates = self.guards
            if index > 0:
                is_angle = self.rng.random() < 0.25
                first_post = self.posts[self.sources[0] - 1]
                candidates = self.find_nearest_guards(
                    first_post, 30 if is_angle else len(self.guards)
                )
            self.sources.append(self.rng.choice(candidates))
        for index, source in enumerate(self.sources):
            start_s = round(2 + index * min(3, 15 / count) + self.rng.uniform(0, 0.8), 2)
            nearby_count = max(20, round(150 / (index + 1) ** 0.7))
            viewers = self.find_nearest_guards(self.posts[source - 1], nearby_count + 100)
            self.add_event(start_s, "alert", [source], text="Fight, need backup")
            self.add_event(
                start_s,
                "publish",
                [source],
                duration_s=round(DURATION_S - 1 - start_s, 2),
                keyframe_scale=self.rng.choice((1, 1, 1, 2)),
            )
            self.add_watch(start_s, viewers[:nearby_count] + self.screens, source)
            if index < FIRST_FEED_COUNT:
                self.add_watch(
                    start_s + self.rng.uniform(4, 12),
                    self.rng.sample(viewers[nearby_count:], 4),
                    source,
                )

    def add_watch(self, start_s: float, viewers: list[int], source: int) -> None:
        self.add_event(
            start_s,
            "watch",
            viewers,
            source=source,
            duration_s=round(DURATION_S - 1 - round(start_s, 2), 2),
            spread_s=0.3,
        )

    def add_talk_and_alerts(self) -> None:
        """Add about two talkers at a time. Zones and senders follow Zipf's law."""
        zones = sorted(
            dict.fromkeys(map(get_zone, self.guards)),
            key=lambda zone: (zone != get_zone(self.sources[0]), self.rng.random()),
        )
        free_at_s, time_s = dict.fromkeys(zones, 0.0), 1.0
        while (time_s := time_s + self.rng.expovariate(0.7)) < DURATION_S - 6:
            zone = self.rng.choices(zones, [1 / rank for rank in range(1, len(zones) + 1)])[0]
            if time_s > free_at_s[zone]:
                duration_s = self.rng.randint(2, 5)
                free_at_s[zone] = time_s + duration_s + 1
                self.add_event(
                    time_s,
                    "talk",
                    [self.rng.choice([guard for guard in self.guards if get_zone(guard) == zone])],
                    talkgroup=zone,
                    duration_s=duration_s,
                )
        senders = self.rng.sample(self.guards, 20)
        for sender in self.rng.choices(senders, [1 / rank for rank in range(1, 21)], k=15):
            self.add_event(
                self.rng.uniform(1, DURATION_S - 7),
                "alert",
                [sender],
                text="Queue building at my post",
            )

    def add_fault(self, kind: str) -> None:
        at_s, source = self.rng.uniform(*PEAK_S), self.posts[self.sources[0] - 1]
        midpoint = ((source[0] + self.command[0]) / 2, (source[1] + self.command[1]) / 2)
        if kind == "scattered_crash":
            self.add_event(
                at_s,
                "crash",
                self.rng.sample(
                    [guard for guard in self.guards if guard not in self.sources],
                    len(self.guards) // 30,
                ),
                down_s=3,
            )
        elif kind == "path_crash":
            self.add_event(
                at_s, "crash", self.rng.sample(self.find_nearest_guards(midpoint, 24), 6)
            )
        elif kind == "command_crash":
            self.add_event(at_s, "crash", self.rng.sample(self.screens, 2))
        elif kind == "pause":
            self.add_event(
                at_s,
                "pause",
                self.rng.sample(self.find_nearest_guards(source, 60), 10),
                duration_s=3,
            )
        elif kind == "surge":
            angle = self.rng.uniform(0, math.tau)
            self.add_event(
                at_s,
                "move",
                self.rng.sample(self.find_nearest_guards(source, 150), 75),
                duration_s=2,
                scatter_m=3,
                by_m=[round(8 * math.cos(angle), 1), round(8 * math.sin(angle), 1)],
            )
        else:
            x, y = self.rng.choice(self.posts)
            self.add_event(
                at_s,
                "jam",
                x_m=x,
                y_m=y,
                radius_m=30,
                share=round(self.rng.uniform(0.2, 0.4), 2),
                duration_s=5,
            )
