#!/usr/bin/env python3
"""Score a build on random match nights, or compare two builds on the same nights."""

import argparse
import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from functools import partial
from pathlib import Path

from generate_night import write_night
from scores import InputError, Night, format_report, load_nights

# Every build's histories go through this checkout's checker, so that their scores are comparable.
OWN_LAUNCHER = Path(__file__).resolve().parents[2] / "guardmesh"
UNWATCHED_FEED = {"served": False, "live_share": 0, "viewers": []}


def run_launcher(*command: str | Path) -> None:
    """Run a command for which exit code 1 is a verdict, and not an error."""
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode not in (0, 1):
        raise InputError(
            f"{command[0]} {command[1]} exited with {result.returncode}: {result.stderr[-500:]}"
        )


def check_night(seed: int, scenario_path: Path, sources: list[int], wall_s: int) -> Night:
    history_path = scenario_path.with_name("history.jsonl")
    with tempfile.TemporaryDirectory() as directory:
        run_launcher(OWN_LAUNCHER, "check", scenario_path, history_path, "--output", directory)
        verdict = json.loads(Path(directory, "metrics.json").read_text())
        feeds = json.loads(Path(directory, "feeds.json").read_text())
    feeds_by_source = {feed["source"]: {key: feed[key] for key in UNWATCHED_FEED} for feed in feeds}
    ordered_feeds = [feeds_by_source.get(source, UNWATCHED_FEED) for source in sources]
    return Night(seed, wall_s, verdict["violations"], verdict["metrics"], ordered_feeds)


def run_night(arguments: argparse.Namespace, seed: int) -> None:
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = (
            arguments.output / f"night-{seed}" if arguments.keep else Path(temporary_directory)
        )
        scenario_path, sources = write_night(
            seed, directory, arguments.max_incidents, not arguments.without_faults
        )
        options = ["--output", directory, "--threads", "1", *shlex.split(arguments.sim_options)]
        start_s = time.monotonic()
        run_launcher(arguments.launcher, "sim", scenario_path, *options)
        night = check_night(seed, scenario_path, sources, round(time.monotonic() - start_s))
    (arguments.output / f"{seed}.json").write_text(json.dumps(asdict(night)))
    served_count = sum(feed["served"] for feed in night.feeds)
    print(f"night {seed}: {served_count} of {len(sources)} feeds served", file=sys.stderr)


def run_nights(arguments: argparse.Namespace) -> int:
    shard_index, shard_count = arguments.shard
    if not 0 <= shard_index < shard_count:
        raise InputError(f"--shard INDEX is {shard_index}; it must be 0 to {shard_count - 1}")
    for launcher in (OWN_LAUNCHER, arguments.launcher):
        run_launcher(launcher, "--version")  # A launcher builds on first use, which is not timed.
    arguments.output.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with ThreadPoolExecutor(arguments.workers) as pool:
        list(pool.map(partial(run_night, arguments), seeds[shard_index::shard_count]))
    return 0


def print_report(arguments: argparse.Namespace) -> int:
    directories = [each for each in (arguments.directory, arguments.baseline) if each]
    lines, missed_goals = format_report([load_nights(directory) for directory in directories])
    print(*lines, sep="\n")
    return int(arguments.goal and bool(missed_goals))


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"expected a positive integer, found {text!r}")
    return int(text)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", help="simulate nights, and write one JSON file for each")
    run.set_defaults(handler=run_nights)
    run.add_argument("output", type=Path)
    run.add_argument("--launcher", default=OWN_LAUNCHER, help="the build to score")
    run.add_argument("--first-seed", type=int, default=0)
    run.add_argument(
        "--count", type=parse_count, default=90, help="a multiple of 9 balances loads and layouts"
    )
    run.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    run.add_argument("--workers", type=parse_count, default=os.cpu_count())
    run.add_argument("--keep", action="store_true", help="keep each scenario, history and report")
    run.add_argument("--max-incidents", type=parse_count, help="offer only the first feeds")
    run.add_argument("--without-faults", action="store_true")
    run.add_argument("--sim-options", default="", help="such as --sim-options='--protocol odmrp'")
    report = commands.add_parser("report", help="print the scores")
    report.set_defaults(handler=print_report)
    report.add_argument("directory", type=Path)
    report.add_argument("--baseline", type=Path, help="another build's results; common seeds count")
    report.add_argument("--goal", action="store_true", help="exit with 1 if a goal is missed")
    return parser


def main() -> int:
    arguments = create_parser().parse_args()
    try:
        return int(arguments.handler(arguments))
    except (InputError, OSError) as error:
        print(f"score_nights: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
