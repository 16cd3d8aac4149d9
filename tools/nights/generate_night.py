#!/usr/bin/env python3
"""Write one random match night: about 750 guards, skewed traffic, and two faults at the peak.

A seed determines its night, so the order of the random draws here is part of every score.
"""

import argparse
import csv
import json
import random
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from venue import Point, draw_venue
from workload import (
    DURATION_S,
    FAULT_ACTIONS,
    FAULT_KINDS,
    FIRST_FEED_COUNT,
    SCREEN_OFFSETS_M,
    Event,
    Workload,
    get_zone,
)

INCIDENT_COUNTS = {"usual": FIRST_FEED_COUNT, "busy": 6, "overload": 14}
CHOKED_CELL = {
    "radius_m": 2000,
    "up_kbps": 1500,
    "down_kbps": 4500,
    "delay_ms": 250,
    "jitter_ms": 300,
    "buffer_ms": 3000,
    "loss": 0.1,
}


def get_load(seed: int) -> str:
    return list(INCIDENT_COUNTS)[seed % len(INCIDENT_COUNTS)]


def write_csv(path: Path, rows: Sequence[Sequence[object]]) -> None:
    with open(path, "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(rows)


def write_devices(path: Path, workload: Workload, command: Point) -> None:
    zones = sorted({get_zone(guard) for guard in workload.guards})
    rows: list[Sequence[object]] = [
        (
            guard,
            f"guard-{guard}",
            "guard",
            *workload.posts[guard - 1],
            "true",
            f"{get_zone(guard)} all",
        )
        for guard in workload.guards
    ]
    for index, (screen, (dx, dy)) in enumerate(
        zip(workload.screens, SCREEN_OFFSETS_M, strict=True)
    ):
        talkgroups = " ".join([*zones[index :: len(workload.screens)], "all"])
        rows.append(
            (
                screen,
                f"screen-{index + 1}",
                "screen",
                round(command[0] + dx, 1),
                round(command[1] + dy, 1),
                "true",
                talkgroups,
            )
        )
    rows.append(
        (len(rows) + 1, "relay-1", "relay", round(command[0], 1), round(command[1], 1), "false", "")
    )
    write_csv(path, [("id", "name", "role", "x_m", "y_m", "radio", "talkgroups"), *rows])


def write_scenario(path: Path, settings: dict[str, Any], events: list[Event]) -> None:
    """Write YAML whose values are JSON, with one event on each line."""
    lines = [f"{key}: {json.dumps(value)}" for key, value in settings.items()]
    lines.append("events:")
    lines += [f"  - {json.dumps(event)}" for event in sorted(events, key=lambda each: each["at_s"])]
    path.write_text("\n".join(lines) + "\n")


def write_night(
    seed: int, directory: Path, max_incidents: int | None = None, with_faults: bool = True
) -> tuple[Path, list[int]]:
    """Write the scenario and its venue. Return its path, and the cameras in order of their start.

    max_incidents and with_faults only remove events, so that the rest of the night stays the same.
    """
    rng = random.Random(seed)
    posts, walls, command = draw_venue(rng, seed // len(INCIDENT_COUNTS))
    workload = Workload(rng, posts, command)
    workload.add_incidents(INCIDENT_COUNTS[get_load(seed)])
    workload.add_talk_and_alerts()
    for kind in rng.sample(FAULT_KINDS, 2):
        workload.add_fault(kind)
    sources = workload.sources[:max_incidents]
    events = [
        event
        for event in workload.events
        if event.get("source", sources[0]) in sources
        and (event["action"] != "publish" or int(event["devices"]) in sources)
        and (with_faults or event["action"] not in FAULT_ACTIONS)
    ]

    directory.mkdir(parents=True, exist_ok=True)
    write_devices(directory / "devices.csv", workload, command)
    write_csv(
        directory / "walls.csv",
        [("x1_m", "y1_m", "x2_m", "y2_m"), *((*start, *end) for start, end in walls)],
    )

    settings: dict[str, Any] = {
        "name": f"night-{seed}",
        "seed": seed,
        "duration_s": DURATION_S,
        "devices": "devices.csv",
        "walls": "walls.csv",
        "profile": "field",
        "radio": {
            "shadow_sigma_db": round(rng.uniform(4, 6), 1),
            "nakagami_m": rng.choice((1, 2, 2, 3)),
            "signals": rng.random() > 0.15,
        },
        "patrol": {"speed_mps": 1.0, "radius_m": 3},
    }
    if rng.random() < 0.7:
        settings["cells"] = [{"name": "venue", "x_m": 0, "y_m": 0, **CHOKED_CELL}]
    path = directory / "night.yaml"
    write_scenario(path, settings, events)
    return path, sources


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    print(write_night(arguments.seed, arguments.output_directory)[0])


if __name__ == "__main__":
    main()
