#!/usr/bin/env python3
"""Runs 16 node processes under load, and checks the promises and that their memory is flat."""

import argparse
import csv
import itertools
import json
import math
import random
import re
import shutil
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Literal, NamedTuple

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
DEVICE_FILE = ROOT_DIRECTORY / "scenarios/gate/devices.csv"
SAMPLE_INTERVAL_S = 5
PERIOD_COUNT = 6
# The limits on a node's growth from the last period of the first half to the last of the second.
# Only resident memory shows a native leak, and only the live heap is unaffected by heap resizing.
MAX_RESIDENT_GROWTH_PERCENT = 5
MAX_LIVE_HEAP_GROWTH_MB = 2


class Sample(NamedTuple):
    time_s: float
    device: int
    pid: int
    resident_mb: float
    live_heap_mb: float | None = None


def read_device_ids(role: str) -> list[int]:
    with DEVICE_FILE.open() as lines:
        return [int(row["id"]) for row in csv.DictReader(lines) if row["role"] == role]


def list_stable_ids() -> list[int]:
    """Returns the devices that never restart."""
    return read_device_ids("guard")[1:] + read_device_ids("screen") + read_device_ids("relay")


def create_events(minute: int, generator: random.Random) -> Iterator[dict[str, object]]:
    """Yields one minute of uneven load and faults. Only the first guard ever restarts."""

    def create_event(at_s: float, action: str, ids: list[int], **keys: object) -> dict[str, object]:
        devices = ",".join(map(str, ids))
        return {"at_s": 60 * minute + at_s, "action": action, "devices": devices, **keys}

    restarting_id, *guard_ids = read_device_ids("guard")
    screen_ids = read_device_ids("screen")
    weights = [(index + 1) ** 2 for index in range(len(guard_ids))]
    feeds = ((guard_ids[-1], 1, 58, 8), (generator.choice(guard_ids[:-1]), 20, 25, 3))
    for source, at_s, duration_s, viewer_count in feeds:
        viewer_ids = generator.sample([x for x in guard_ids if x != source], viewer_count)
        yield create_event(at_s, "publish", [source], duration_s=duration_s)
        yield create_event(
            at_s, "watch", viewer_ids + screen_ids, source=source, duration_s=duration_s, spread_s=5
        )
        yield create_event(at_s + 8, "pin", screen_ids[:1], source=source, duration_s=10)
    for at_s in range(0, 60, 10):
        talker_ids = generator.choices(guard_ids, weights)
        yield create_event(at_s, "talk", talker_ids, talkgroup="all", duration_s=6)
    for at_s in range(0, 54, 2):
        sender_ids = generator.choices(guard_ids, weights)
        yield create_event(at_s, "alert", sender_ids, text="Need backup", emergency=at_s == 0)
    yield create_event(10, "crash", [restarting_id], down_s=5)
    yield create_event(36, "pause", [generator.choice(guard_ids)], duration_s=3)
    yield create_event(46, "partition", [generator.choice(guard_ids)], duration_s=4)


def write_scenario(output_directory: Path, minute_count: int, seed: int) -> Path:
    generator = random.Random(seed)
    scenario = {
        "name": "soak",
        "seed": seed,
        "duration_s": 60 * minute_count,
        "devices": str(DEVICE_FILE),
        "patrol": {"speed_mps": 1, "radius_m": 3},
        "recorders": read_device_ids("screen")[-1],
        "events": [x for minute in range(minute_count) for x in create_events(minute, generator)],
        "require": {name: {"min": 0.9} for name in ("video_live_share", "voice_share")},
    }
    # JSON is valid YAML.
    path = output_directory / "soak.yaml"
    path.write_text(json.dumps(scenario, indent=1))
    return path


def sample_nodes(run_pid: int, time_s: float) -> Iterator[Sample]:
    """Yields the resident anonymous memory of each node, which leaves out the shared JDK files."""
    for directory in Path("/proc").glob("[0-9]*"):
        try:
            status = (directory / "status").read_text(errors="replace")
            if f"\nPPid:\t{run_pid}\n" not in status:
                continue
            device = re.search(r"/(\d+)/node\.conf", (directory / "cmdline").read_text())
        except OSError:
            continue  # The process has exited.
        memory_kb = re.search(r"RssAnon:\s*(\d+)", status)
        if device and memory_kb:
            yield Sample(time_s, int(device[1]), int(directory.name), int(memory_kb[1]) / 1024)


def measure_live_heap_mb(pid: int) -> float | None:
    """Forces a full collection. Returns None if the process has exited."""
    result = subprocess.run(["jcmd", str(pid), "GC.class_histogram"], capture_output=True)
    total = re.search(rb"^Total +\d+ +(\d+)", result.stdout, re.MULTILINE)
    return int(total[1]) / 2**20 if total else None


def record_samples(run: subprocess.Popen[bytes], path: Path) -> list[Sample]:
    """Samples the nodes until run ends, and writes each sample to path."""
    samples: list[Sample] = []
    start_time = time.monotonic()
    with path.open("w", buffering=1, newline="") as output:
        writer = csv.writer(output)
        writer.writerow(Sample._fields)
        device_ids = itertools.cycle(list_stable_ids())
        while run.poll() is None:
            measured_id = next(device_ids)
            new_samples = list(sample_nodes(run.pid, round(time.monotonic() - start_time)))
            # jcmd's signal would end a JVM that is still starting.
            new_samples = [
                x._replace(live_heap_mb=measure_live_heap_mb(x.pid))
                if x.device == measured_id and any(earlier.pid == x.pid for earlier in samples)
                else x
                for x in new_samples
            ]
            writer.writerows(new_samples)
            samples += new_samples
            time.sleep(SAMPLE_INTERVAL_S)
    return samples


def report_memory(
    samples: list[Sample], field_name: str, max_growth: float, unit: Literal["%", "MB"]
) -> bool:
    """Prints each node's median of field_name by period, and returns whether all are flat."""
    period_s = (samples[-1].time_s + 1) / PERIOD_COUNT
    sizes_mb: dict[tuple[int, int], list[float]] = defaultdict(list)
    for sample in samples:
        if size_mb := getattr(sample, field_name):
            sizes_mb[sample.device, int(sample.time_s / period_s)].append(size_mb)
    print(f"Median {field_name}, in the period that ends at each minute:")
    titles = (f"{(index + 1) * period_s / 60:8.0f}" for index in range(PERIOD_COUNT))
    print(f"device{''.join(titles)}  growth in the second half (limit: {max_growth} {unit})")
    growths = []
    for device in list_stable_ids():
        medians = [
            statistics.median(sizes_mb[device, x] or [math.nan]) for x in range(PERIOD_COUNT)
        ]
        baseline_mb = medians[PERIOD_COUNT // 2 - 1]
        growth_mb = medians[-1] - baseline_mb
        growths.append(100 * growth_mb / baseline_mb if unit == "%" else growth_mb)
        print(f"{device:6}{''.join(f'{x:8.1f}' for x in medians)}  {growths[-1]:+.1f} {unit}")
    return all(growth <= max_growth for growth in growths)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="a directory for the results")
    parser.add_argument("--minutes", type=int, default=60, help="the duration (default: 60)")
    parser.add_argument("--seed", type=int, default=1, help="selects the workload (default: 1)")
    parser.add_argument(
        "--launcher", type=Path, default=ROOT_DIRECTORY / "guardmesh", help="guardmesh's path"
    )
    arguments = parser.parse_args()
    if not 15 <= arguments.minutes <= 120:
        parser.error(f"--minutes is {arguments.minutes}; it must be 15 to 120")
    if not Path("/proc/self/status").exists() or not shutil.which("jcmd"):
        parser.error("reading the nodes' memory needs Linux, and the JDK's jcmd on the path")
    arguments.output.mkdir(parents=True, exist_ok=True)
    scenario_path = write_scenario(arguments.output, arguments.minutes, arguments.seed)
    command = [arguments.launcher.resolve(), "run", scenario_path, "--output", arguments.output]
    with subprocess.Popen(command) as run:
        samples = record_samples(run, arguments.output / "memory.csv")
    if run.returncode not in (0, 1) or not samples:
        return 2
    is_flat = report_memory(samples, "resident_mb", MAX_RESIDENT_GROWTH_PERCENT, "%")
    is_flat &= report_memory(samples, "live_heap_mb", MAX_LIVE_HEAP_GROWTH_MB, "MB")
    print(f"Promises and limits: {'pass' if run.returncode == 0 else 'FAIL'}")
    print(f"Flat memory: {'pass' if is_flat else 'FAIL'}")
    return 0 if run.returncode == 0 and is_flat else 1


if __name__ == "__main__":
    sys.exit(main())
