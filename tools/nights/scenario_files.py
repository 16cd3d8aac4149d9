"""Writes a night as a scenario, with its device and wall files."""

import csv
import json
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from venue import Wall
from workload import DURATION_S, SCREEN_OFFSETS_M, Event, Workload, get_zone

CHOKED_CELL = {
    "radius_m": 2000,
    "up_kbps": 1500,
    "down_kbps": 4500,
    "delay_ms": 250,
    "jitter_ms": 300,
    "buffer_ms": 3000,
    "loss": 0.1,
}


def write_csv(path: Path, rows: Sequence[Sequence[object]]) -> None:
    with open(path, "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(rows)


def write_devices(path: Path, workload: Workload) -> None:
    rows: list[Sequence[object]] = [("id", "name", "role", "x_m", "y_m", "radio", "talkgroups")]

    def add_row(name: str, role: str, post: tuple[float, float], talkgroups: list[str]) -> None:
        device = len(rows)
        has_radio = str(role != "relay").lower()
        all_talkgroups = " ".join(talkgroups + workload.added_talkgroups[device])
        rows.append(
            (device, name, role, round(post[0], 1), round(post[1], 1), has_radio, all_talkgroups)
        )

    for guard, post in zip(workload.guards, workload.posts, strict=True):
        add_row(f"guard-{guard}", "guard", post, [get_zone(guard), "all"])
    zones = sorted({get_zone(guard) for guard in workload.guards})
    screens_per_post = len(SCREEN_OFFSETS_M)
    for index, post in enumerate(workload.screen_posts):
        talkgroups = [*zones[index % screens_per_post :: screens_per_post], "all"]
        add_row(f"screen-{index + 1}", "screen", post, talkgroups)
    add_row("relay-1", "relay", workload.command, [])
    write_csv(path, rows)


def write_scenario(
    directory: Path,
    name: str,
    seed: int,
    workload: Workload,
    walls: list[Wall],
    events: list[Event],
) -> Path:
    """Draw the radio and the cell. Write YAML whose values are JSON, with one event on a line."""
    rng = workload.rng
    directory.mkdir(parents=True, exist_ok=True)
    write_devices(directory / "devices.csv", workload)
    write_csv(
        directory / "walls.csv",
        [("x1_m", "y1_m", "x2_m", "y2_m"), *((*start, *end) for start, end in walls)],
    )
    settings: dict[str, Any] = {
        "name": name,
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
    lines = [f"{key}: {json.dumps(value)}" for key, value in settings.items()]
    lines.append("events:")
    lines += [f"  - {json.dumps(event)}" for event in sorted(events, key=lambda each: each["at_s"])]
    path = directory / "night.yaml"
    path.write_text("\n".join(lines) + "\n")
    return path
