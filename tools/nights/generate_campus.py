#!/usr/bin/env python3
"""Write a campus: three arenas on one road, with a command post on its own LAN at each end.

All devices boot together. Roll call and routes are checked after the warm-up. The main job then
runs beside each post and midway, one incident after the other.
"""

import argparse
import json
import math
import random
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from scenario_files import write_csv
from venue import Point

SPACING_M = 7.0
ROAD_HALF_WIDTH_M = 13
ZONE_SIZE = 60
SCREEN_OFFSETS_M = ((0, -5), (18, -5), (0, 5), (18, 5))
IDLE_S = 4
INCIDENT_S = 5

Event = dict[str, Any]


@dataclass(frozen=True)
class Campus:
    guard_count: int = 10_000
    length_m: float = 2000
    wired_radio_count: int = 8
    warmup_s: float = 60
    is_linked: bool = True
    has_incidents: bool = True


def draw_posts(rng: random.Random, campus: Campus) -> list[Point]:
    """Return a jittered hexagonal grid: the road, and the points nearest to the arenas' centers."""
    centers_m = (0, campus.length_m / 2, campus.length_m)
    reach = 1 + int(math.sqrt(campus.guard_count))

    def get_rank(point: Point) -> float:
        if 0 <= point[0] <= campus.length_m and abs(point[1]) <= ROAD_HALF_WIDTH_M:
            return 0
        return min(math.dist(point, (center_m, 0)) for center_m in centers_m)

    grid = [
        ((column + row % 2 / 2) * SPACING_M, row * SPACING_M * 0.866)
        for column in range(-reach, int(campus.length_m / SPACING_M) + reach)
        for row in range(-reach, reach + 1)
    ]
    grid.sort(key=get_rank)
    if get_rank(grid[campus.guard_count]) == 0:
        raise ValueError(f"{campus.guard_count} guards do not fill a road of {campus.length_m} m")
    return sorted(
        (round(x + rng.uniform(-2, 2), 1), round(y + rng.uniform(-2, 2), 1))
        for x, y in grid[: campus.guard_count]
    )


def find_nearest_guard(posts: list[Point], point: Point) -> int:
    return 1 + min(range(len(posts)), key=lambda index: math.dist(posts[index], point))


def create_incident(start_s: float, source: int) -> list[Event]:
    common = {"at_s": start_s, "devices": source}
    viewers = [{"nearest": 150, "to": source, "role": "guard"}, {"role": "screen"}]
    return [
        {**common, "action": "alert", "text": "Fight, need backup"},
        {**common, "action": "publish", "duration_s": INCIDENT_S},
        {
            **common,
            "action": "watch",
            "devices": viewers,
            "source": source,
            "duration_s": INCIDENT_S,
            "spread_s": 0.5,
        },
        {**common, "action": "talk", "at_s": start_s + 1, "talkgroup": "help", "duration_s": 3},
    ]


def write_campus(seed: int, directory: Path, campus: Campus) -> Path:
    rng = random.Random(seed)
    posts = draw_posts(rng, campus)
    rows: list[tuple[object, ...]] = [("id", "name", "role", "x_m", "y_m", "radio", "talkgroups")]
    east_ids = []

    def add_device(role: str, post: Point, talkgroups: str) -> int:
        device = len(rows)
        rows.append((device, f"{role}-{device}", role, *post, "true", talkgroups))
        if role != "guard" and post[0] > campus.length_m / 2:
            east_ids.append(device)
        return device

    for index, post in enumerate(posts):
        add_device("guard", post, f"zone-{1 + index // ZONE_SIZE} all")
    screens = [
        add_device("screen", (post_m + dx, dy), "all help")
        for post_m in (0, campus.length_m)
        for dx, dy in SCREEN_OFFSETS_M
    ]
    for index in range(campus.wired_radio_count):
        x_m = round(campus.length_m * (index + 1) / (campus.wired_radio_count + 1), 1)
        add_device("wired_radio", (x_m, 0), "")
    directory.mkdir(parents=True, exist_ok=True)
    write_csv(directory / "devices.csv", rows)

    first_screens = screens[:: len(SCREEN_OFFSETS_M)]
    tracers = first_screens + rng.sample(range(1, len(posts) + 1), 2)
    events: list[Event] = [
        {"at_s": 0, "action": "roll_call", "devices": ",".join(map(str, first_screens))},
        {"at_s": 0, "action": "trace_routes", "devices": ",".join(map(str, tracers)), "count": 500},
    ]
    limits = {name: {"min": 0.99} for name in ("roll_call_share", "route_share", "connected_share")}
    if campus.has_incidents:
        for index, x_m in enumerate((-100, campus.length_m / 2, campus.length_m + 100)):
            source = find_nearest_guard(posts, (x_m, rng.uniform(-100, 100)))
            events += create_incident(IDLE_S + index * INCIDENT_S, source)
        limits |= {"video_join_max_ms": {"max": 1000}, "video_worst_feed_share": {"min": 0.93}}
    else:
        limits["airtime_busy_mean"] = {"max": 0.03}
    settings = {
        "name": f"campus-{seed}",
        "seed": seed,
        "warmup_s": campus.warmup_s,
        "duration_s": IDLE_S + (3 * INCIDENT_S if campus.has_incidents else 0),
        "devices": "devices.csv",
        "profile": "field",
        "patrol": {"speed_mps": 1.0, "radius_m": 3},
        "lans": [
            {"name": "east", "devices": ",".join(map(str, east_ids)), "linked": campus.is_linked}
        ],
        "require": limits,
    }
    lines = [f"{key}: {json.dumps(value)}" for key, value in settings.items()]
    lines += ["events:", *(f"  - {json.dumps(event)}" for event in events)]
    path = directory / "campus.yaml"
    path.write_text("\n".join(lines) + "\n")
    return path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--guards", type=int, default=Campus.guard_count)
    parser.add_argument("--length-m", type=float, default=Campus.length_m, help="from post to post")
    parser.add_argument("--wired-radios", type=int, default=Campus.wired_radio_count)
    parser.add_argument("--warmup-s", type=float, default=Campus.warmup_s)
    parser.add_argument("--unlinked", action="store_true", help="no link joins the two LANs")
    parser.add_argument("--idle", action="store_true", help="no incidents; limits the airtime")
    arguments = parser.parse_args()
    if arguments.guards < 1 or arguments.length_m < 100:
        parser.error("--guards must be at least 1, and --length-m at least 100")
    campus = Campus(
        arguments.guards,
        arguments.length_m,
        arguments.wired_radios,
        arguments.warmup_s,
        not arguments.unlinked,
        not arguments.idle,
    )
    try:
        print(write_campus(arguments.seed, arguments.output_directory, campus))
    except ValueError as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
