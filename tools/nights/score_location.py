#!/usr/bin/env python3
"""Measure the guards' reported positions on random nights: see docs/operating/location.md."""

import argparse
import csv
import json
import math
import random
import statistics
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

from crisis import CRISIS_KINDS
from generate_night import write_crisis, write_night
from score_nights import OWN_LAUNCHER, count_usable_cores, parse_count
from simulator import CommandError, Simulator, build_launcher
from venue import Point
from workload import DURATION_S, Event

Sample = dict[str, Any]

EXPONENT_RANGE = (3.0, 3.8)
DISPLACED_SHARES = (0.05, 0.15, 0.3)
WALK_START_S = 2
WALK_M = 1.4 * (DURATION_S - WALK_START_S)
EMERGENCY_COUNT = 12


def draw_walk(rng: random.Random, start: Point, posts: list[Point]) -> list[float] | None:
    """Return the offset of a straight walk that stays in the venue, or None if none is found."""
    for _ in range(50):
        angle = rng.uniform(0, math.tau)
        dx, dy = WALK_M * math.cos(angle), WALK_M * math.sin(angle)
        waypoints = [(start[0] + dx * step / 8, start[1] + dy * step / 8) for step in range(9)]
        if all(any(math.dist(point, post) < 6 for post in posts) for point in waypoints):
            return [round(dx, 1), round(dy, 1)]
    return None


def draw_displacements(rng: random.Random, posts_by_id: dict[int, Point]) -> list[Event]:
    """Move some guards 30 to 100 m at the start. A third of them walk on, and a few need help."""
    posts, events = list(posts_by_id.values()), []
    guards = rng.sample(list(posts_by_id), int(rng.choice(DISPLACED_SHARES) * len(posts)))
    for index, guard in enumerate(guards):
        target = rng.choice(
            [post for post in posts if 33 < math.dist(post, posts_by_id[guard]) < 97]
        )
        move: Event = {"action": "move", "devices": guard}
        jump = {"toward_m": target, "fraction": 1, "scatter_m": 3, "duration_s": WALK_START_S}
        events.append({"at_s": 0, **move, **jump})
        if index % 3 == 0 and (offset := draw_walk(rng, target, posts)):
            walk = {"by_m": offset, "duration_s": DURATION_S - WALK_START_S}
            events.append({"at_s": WALK_START_S, **move, **walk})
        if index < EMERGENCY_COUNT:
            alert = {"action": "alert", "devices": guard, "text": "Help", "emergency": True}
            events.append({"at_s": round(rng.uniform(10, DURATION_S - 6), 2), **alert})
    return events


def write_location_night(seed: int, directory: Path) -> tuple[Path, bool]:
    """Write an ordinary night with displaced guards, or for an odd seed an evacuation.

    Return the scenario's path, and whether its radios report signal strength.
    """
    rng, night_seed = random.Random(seed), seed // 2 * len(CRISIS_KINDS)
    if seed % 2:
        path = write_crisis(night_seed + CRISIS_KINDS.index("evacuation"), directory).path
        events = []
    else:
        path = write_night(night_seed, directory).path
        with open(directory / "devices.csv", newline="") as file:
            guards = [row for row in csv.DictReader(file) if row["role"] == "guard"]
        posts_by_id = {int(row["id"]): (float(row["x_m"]), float(row["y_m"])) for row in guards}
        events = draw_displacements(rng, posts_by_id)
    lines = path.read_text().splitlines()
    radio_index = next(index for index, line in enumerate(lines) if line.startswith("radio: "))
    radio = json.loads(lines[radio_index].removeprefix("radio: "))
    radio.update(exponent=round(rng.uniform(*EXPONENT_RANGE), 2), signals=seed // 2 % 4 != 0)
    lines[radio_index] = f"radio: {json.dumps(radio)}"
    path.write_text("\n".join(lines + [f"  - {json.dumps(event)}" for event in events]) + "\n")
    return path, radio["signals"]


def run_nights(seeds: range, output_directory: Path) -> None:
    with closing(Simulator(OWN_LAUNCHER, has_batch_command=True)) as simulator:
        for seed in seeds:
            with tempfile.TemporaryDirectory() as name:
                path, has_signals = write_location_night(seed, Path(name))
                command = ["sim", str(path), "--output", name, "--threads", "1"]
                simulator.run_command(command, Path(name, "metrics.json"))
                with open(Path(name, "history.jsonl")) as history:
                    samples = [json.loads(line) for line in history if '"location"' in line]
            night = {"has_signals": has_signals, "samples": samples}
            (output_directory / f"{seed}.json").write_text(json.dumps(night))


def format_row(name: str, samples: list[Sample]) -> str:
    errors_m = sorted(sample["error_m"] for sample in samples)
    p50_m, p90_m = (errors_m[math.ceil(share * len(samples)) - 1] for share in (0.5, 0.9))
    radius_m = statistics.median(sample["radius_m"] for sample in samples)
    coverage = statistics.fmean(sample["error_m"] <= sample["radius_m"] for sample in samples)
    max_age_ms = max(math.inf if each["age_ms"] is None else each["age_ms"] for each in samples)
    return (
        f"{name:36} {len(samples):7} {p50_m:6.1f} {p90_m:6.1f} {radius_m:8.0f} {coverage:8.0%}"
        f" {max_age_ms:10.0f}"
    )


def format_report(output_directory: Path) -> list[str]:
    samples_by_row: dict[str, list[Sample]] = defaultdict(list)
    for path in output_directory.glob("*.json"):
        night = json.loads(path.read_text())
        for sample in night["samples"]:
            observer = "command" if sample["at_command"] else "device"
            signals = "" if night["has_signals"] else ", no signals"
            samples_by_row[f"{sample['group']}, {observer}{signals}"].append(sample)
    header = f"{'group':36} samples  p50_m  p90_m radius_m coverage max_age_ms"
    return [header, *(format_row(*row) for row in sorted(samples_by_row.items()))]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="the report pools all nights in it")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=24, help="0 only prints the report")
    parser.add_argument("--workers", type=parse_count, default=count_usable_cores())
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    try:
        arguments.output_directory.mkdir(parents=True, exist_ok=True)
        if seeds:
            build_launcher(OWN_LAUNCHER)
        with ThreadPoolExecutor(arguments.workers) as pool:
            parts = [seeds[index :: arguments.workers] for index in range(arguments.workers)]
            for worker in [
                pool.submit(run_nights, part, arguments.output_directory) for part in parts if part
            ]:
                worker.result()
    except (CommandError, OSError) as error:
        print(f"score_location.py: {error}", file=sys.stderr)
        return 2
    print(*format_report(arguments.output_directory), sep="\n")
    return 0


if __name__ == "__main__":
    sys.exit(main())
