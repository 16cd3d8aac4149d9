#!/usr/bin/env python3
"""Score a build on random ordinary or crisis nights, or compare two builds on the same nights."""

import argparse
import json
import os
import shlex
import sys
import tempfile
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import asdict
from pathlib import Path

from generate_night import write_crisis, write_night
from results import SERVED_SHARE, InputError, load_nights, read_night
from scores import format_report
from simulator import CommandError, Simulator, build_launcher

# Every build's histories go through this checkout's checker, so that their scores are comparable.
OWN_LAUNCHER = Path(__file__).resolve().parents[2] / "guardmesh"


def run_night(
    arguments: argparse.Namespace, seed: int, simulator: Simulator, checker: Simulator
) -> None:
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = (
            arguments.output / f"night-{seed}" if arguments.keep else Path(temporary_directory)
        )
        scenario = (
            write_crisis(seed, directory)
            if arguments.crisis
            else write_night(seed, directory, arguments.max_incidents, not arguments.without_faults)
        )
        options = ["--output", str(directory), "--threads", "1"]
        start_s = time.monotonic()
        simulator.run_command(
            ["sim", str(scenario.path), *options, *shlex.split(arguments.sim_options)],
            directory / "metrics.json",
        )
        wall_s = round(time.monotonic() - start_s)
        verdict_directory = directory
        if simulator.launcher != checker.launcher:
            history_path, verdict_directory = directory / "history.jsonl", directory / "check"
            checker.run_command(
                ["check", str(scenario.path), str(history_path), f"--output={verdict_directory}"],
                verdict_directory / "metrics.json",
            )
        night = read_night(seed, scenario, verdict_directory, wall_s)
    (arguments.output / f"{seed}.json").write_text(json.dumps(asdict(night)))
    served_count = sum(share >= SERVED_SHARE for share in night.feed_shares)
    sys.stderr.write(
        f"night {seed} ({night.load}): {served_count} of {len(night.feed_shares)} feeds served,"
        f" {wall_s} s\n"
    )


def run_worker(arguments: argparse.Namespace, seeds: deque[int], has_batch_command: bool) -> int:
    """Run nights until seeds is empty. Return the count of those that gave no result."""
    error_count = 0
    with (
        closing(Simulator(arguments.launcher, has_batch_command)) as simulator,
        closing(Simulator(OWN_LAUNCHER, has_batch_command=True)) as checker,
    ):
        while True:
            try:
                seed = seeds.popleft()
            except IndexError:
                return error_count
            try:
                run_night(arguments, seed, simulator, checker)
            except CommandError as error:
                # The result of an earlier run must not count for this build.
                (arguments.output / f"{seed}.json").unlink(missing_ok=True)
                sys.stderr.write(f"night {seed}: {error}\n")
                error_count += 1


def run_nights(arguments: argparse.Namespace) -> int:
    shard_index, shard_count = arguments.shard
    if not 0 <= shard_index < shard_count:
        raise InputError(f"--shard INDEX is {shard_index}; it must be 0 to {shard_count - 1}")
    if arguments.crisis and (arguments.max_incidents or arguments.without_faults):
        raise InputError("--max-incidents and --without-faults do not apply to --crisis")
    has_batch_command = build_launcher(arguments.launcher)
    if arguments.launcher != OWN_LAUNCHER:
        build_launcher(OWN_LAUNCHER)
    arguments.output.mkdir(parents=True, exist_ok=True)
    all_seeds = arguments.seeds or range(
        arguments.first_seed, arguments.first_seed + arguments.count
    )
    seeds = deque(all_seeds[shard_index::shard_count])
    with ThreadPoolExecutor(arguments.workers) as pool:
        workers = [
            pool.submit(run_worker, arguments, seeds, has_batch_command)
            for _ in range(arguments.workers)
        ]
        try:
            error_count = sum(worker.result() for worker in workers)
        finally:
            seeds.clear()  # After an interrupt, the workers must not start further nights.
    if error_count:
        raise CommandError(f"nights without a result: {error_count}")
    return 0


def resolve_launcher(text: str) -> Path:
    return Path(text).resolve()


def count_usable_cores() -> int:
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1


def print_report(arguments: argparse.Namespace) -> int:
    directories = [each for each in (arguments.directory, arguments.baseline) if each]
    report = format_report([load_nights(directory) for directory in directories])
    print(*report.lines, sep="\n")
    is_goal_missed = arguments.goal and report.missed_goals
    return int(bool(is_goal_missed or (arguments.require and report.missed_limits)))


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
    run.add_argument(
        "--launcher", type=resolve_launcher, default=OWN_LAUNCHER, help="the build to score"
    )
    run.add_argument("--crisis", action="store_true", help="crisis nights, not ordinary ones")
    run.add_argument("--seeds", type=int, nargs="+", help="instead of --first-seed and --count")
    run.add_argument("--first-seed", type=int, default=0)
    run.add_argument(
        "--count", type=parse_count, default=90, help="a multiple of 9 balances loads and layouts"
    )
    run.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    run.add_argument("--workers", type=parse_count, default=count_usable_cores())
    run.add_argument("--keep", action="store_true", help="keep each scenario, history and report")
    run.add_argument("--max-incidents", type=parse_count, help="offer only the first feeds")
    run.add_argument("--without-faults", action="store_true")
    run.add_argument("--sim-options", default="", help="such as --sim-options='--protocol odmrp'")
    report = commands.add_parser("report", help="print the scores")
    report.set_defaults(handler=print_report)
    report.add_argument("directory", type=Path)
    report.add_argument("--baseline", type=Path, help="another build's results; common seeds count")
    report.add_argument("--goal", action="store_true", help="exit with 1 if a goal is missed")
    report.add_argument("--require", action="store_true", help="exit with 1 if a limit is missed")
    return parser


def main() -> int:
    arguments = create_parser().parse_args()
    try:
        return int(arguments.handler(arguments))
    except (CommandError, InputError, OSError) as error:
        print(f"score_nights: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
