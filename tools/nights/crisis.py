"""The events of a crisis night: a mass emergency, an evacuation, or the loss of the command post.

Only actions that every build has are used, so that any two builds can be compared.
"""

import math
import random

from venue import Point
from workload import DURATION_S, SCREEN_OFFSETS_M, Workload, get_zone

CRISIS_KINDS = ("panic", "evacuation", "takeover")
END_S = DURATION_S - 1
LATE_FIGHT_S = 25
# What the pages do by themselves: see docs/operating/console.md.
WALL_TILE_COUNT = 12
WALL_CHANNEL_COUNT = 16
HANDHELD_CHANNEL_COUNT = 3
HANDHELD_CHANNEL_RANGE_M = 75
OPEN_MICROPHONE_S = 10
MUSTER_RANGE_M = (60, 90)
MIN_MUSTER_DISTANCE_M = 110


class CrisisWorkload(Workload):
    """Each night has a fight before the crisis, and one in the middle of it, which command pins."""

    def __init__(self, rng: random.Random, posts: list[Point], command: Point):
        super().__init__(rng, posts, command)
        self.scored_sources: list[int] = []

    def add_camera(self, start_s: float, source: int, viewers: list[int]) -> None:
        self.sources.append(source)
        self.add_event(start_s, "alert", [source], text="Emergency", emergency=True)
        self.add_event(
            start_s,
            "publish",
            [source],
            duration_s=round(END_S - round(start_s, 2), 2),
            keyframe_scale=self.rng.choice((1, 1, 1, 2)),
        )
        if viewers:
            self.add_watch(start_s, viewers, source)

    def add_fight(self, start_s: float, viewer_count: int) -> int:
        source = self.rng.choice([guard for guard in self.guards if guard not in self.sources])
        self.add_camera(
            start_s,
            source,
            self.find_nearest_guards(self.posts[source - 1], viewer_count + 1)[1:] + self.screens,
        )
        return source

    def pin_late_fight(self, source: int) -> None:
        self.add_event(
            LATE_FIGHT_S, "pin", [self.screens[-1]], source=source, duration_s=END_S - LATE_FIGHT_S
        )
        self.scored_sources.append(source)

    def add_presses(
        self, guards: list[int], start_s: float, span_s: float, positions: dict[int, Point]
    ) -> None:
        """A press is an alert, a camera and an open microphone on the guard's own channel.

        The wall keeps one tile for the late fight.
        """
        for guard, at_s in zip(
            guards, sorted(start_s + self.rng.uniform(0, span_s) for _ in guards), strict=True
        ):
            self.add_camera(
                at_s, guard, self.screens if len(self.sources) < WALL_TILE_COUNT - 1 else []
            )
            self.add_event(
                at_s,
                "talk",
                [guard],
                talkgroup=f"panic-{guard}",
                duration_s=OPEN_MICROPHONE_S,
                emergency=True,
            )
        for index, guard in enumerate(guards[-WALL_CHANNEL_COUNT:]):
            self.added_talkgroups[self.screens[index % len(self.screens)]].append(f"panic-{guard}")
        for listener in self.guards:
            nearby = [
                guard
                for guard in guards
                if guard != listener
                and math.dist(positions[guard], positions[listener]) <= HANDHELD_CHANNEL_RANGE_M
            ]
            self.added_talkgroups[listener] += [
                f"panic-{guard}" for guard in nearby[-HANDHELD_CHANNEL_COUNT:]
            ]

    def add_panic(self) -> None:
        """10, 25 or 60 guards at one to four gates press the button within 10 s."""
        press_count, gates = (
            self.rng.choice((10, 25, 60)),
            self.rng.sample(self.posts, self.rng.randint(1, 4)),
        )
        candidates = sorted(
            {
                guard
                for gate in gates
                for guard in self.find_nearest_guards(gate, max(40, 2 * press_count // len(gates)))
            }
        )
        self.add_presses(
            self.rng.sample(candidates, press_count),
            8,
            10,
            dict(zip(self.guards, self.posts, strict=True)),
        )
        self.pin_late_fight(self.add_fight(LATE_FIGHT_S, 100))

    def add_evacuation(self) -> None:
        """Seven in ten guards near two muster points hurry there, during two all-calls.

        All guards confirm an order. A crush follows at the larger muster point.
        """
        self.add_fight(4, 60)
        positions, range_m = (
            dict(zip(self.guards, self.posts, strict=True)),
            self.rng.uniform(*MUSTER_RANGE_M),
        )
        first_point = max(
            self.rng.sample(self.posts, 5),
            key=lambda point: sum(math.dist(post, point) < range_m for post in self.posts),
        )
        points = [
            first_point,
            self.rng.choice(
                [
                    post
                    for post in self.posts
                    if math.dist(post, first_point) > MIN_MUSTER_DISTANCE_M
                ]
            ),
        ]
        crowds: list[list[int]] = [[], []]
        for guard, post in positions.items():
            distance_m, index = min(
                (math.dist(post, point), index) for index, point in enumerate(points)
            )
            if distance_m < range_m and self.rng.random() < 0.7:
                crowds[index].append(guard)
        for point, crowd in zip(points, crowds, strict=True):
            self.add_event(
                5,
                "move",
                crowd,
                toward_m=list(point),
                fraction=1.0,
                scatter_m=self.rng.randint(8, 14),
                duration_s=16,
            )
            positions.update(dict.fromkeys(crowd, point))
        self.add_event(
            5, "alert", self.screens[:1], text="Evacuate to your muster point", emergency=True
        )
        for at_s in (5, 16):
            self.add_event(
                at_s, "talk", self.screens[:1], talkgroup="all", duration_s=6, emergency=True
            )
        for guard in self.guards:  # A probe stands for the routed confirmation of the order.
            self.add_event(
                self.rng.uniform(17, 27),
                "ping",
                [guard],
                targets=self.screens[0],
                interval_s=1,
                duration_s=0.5,
            )
        crowd = [guard for guard in max(crowds, key=len) if guard not in self.sources]
        self.rng.shuffle(crowd)
        self.add_presses(crowd[1:4], 21, 3, positions)
        self.add_camera(LATE_FIGHT_S, crowd[0], crowd[4:104] + self.screens)
        self.pin_late_fight(crowd[0])

    def add_second_post(self) -> None:
        x, y = self.rng.choice([post for post in self.posts if math.dist(post, self.command) > 120])
        self.screens += [self.screens[-1] + 1 + index for index in range(len(SCREEN_OFFSETS_M))]
        self.screen_posts += [(x + dx / 2, y + dy / 2) for dx, dy in SCREEN_OFFSETS_M]

    def add_takeover(self) -> None:
        """The first post and its relay lose power during four feeds and an emergency call."""
        for start_s in (4, 6, 8):
            self.add_fight(start_s + self.rng.uniform(0, 1), 40)
        talker = self.sources[0]
        self.add_event(
            10, "talk", [talker], talkgroup=f"panic-{talker}", duration_s=20, emergency=True
        )
        for listener in self.screens + [
            guard for guard in self.guards if get_zone(guard) == get_zone(talker)
        ]:
            self.added_talkgroups[listener].append(f"panic-{talker}")
        relay = self.screens[-1] + 1
        self.add_event(
            self.rng.uniform(13, 18), "crash", [*self.screens[: len(SCREEN_OFFSETS_M)], relay]
        )
        x, y = self.rng.choice(self.posts)
        self.add_event(
            self.rng.uniform(19, 23),
            "jam",
            x_m=x,
            y_m=y,
            radius_m=60,
            share=round(self.rng.uniform(0.3, 0.5), 2),
            duration_s=8,
        )
        self.pin_late_fight(self.add_fight(LATE_FIGHT_S, 100))

    def add_crisis(self, kind: str) -> None:
        if kind == "takeover":
            self.add_second_post()
        self.scored_sources.append(self.add_fight(2, 150))
        {"panic": self.add_panic, "evacuation": self.add_evacuation, "takeover": self.add_takeover}[
            kind
        ]()
        # The all-call preempts routine speech, and the scores would count that as a loss.
        if kind != "evacuation":
            self.add_talk_and_alerts()
        # A guard has one microphone.
        callers = {
            event["devices"]
            for event in self.events
            if event["action"] == "talk" and event.get("emergency")
        }
        self.events = [
            event
            for event in self.events
            if event["action"] != "talk"
            or event.get("emergency")
            or event["devices"] not in callers
        ]
