"""Run with: python3 -m unittest discover tools/nights"""

import hashlib
import json
import math
import sys
import tempfile
import unittest
from collections.abc import Callable, Iterable
from contextlib import closing
from dataclasses import replace
from pathlib import Path

from generate_night import ORDINARY_LOADS, NightScenario, write_crisis, write_night
from results import InputError, Night, read_night
from scores import format_report
from simulator import CommandError, Simulator

# Writes its process ID to each command's second argument, and exits if the command is "crash".
MOCK_LAUNCHER = """
import json, os, pathlib, sys
for line in sys.stdin:
    name, path = json.loads(line)
    if name == "crash":
        sys.exit(134)
    if name == "sim":
        pathlib.Path(path).write_text(str(os.getpid()))
    print("a JVM log line")
    print(json.dumps({"exit_code": 1, "stdout": "", "stderr": "a stack trace"}), flush=True)
"""


def create_night(seed: int, join_ms: float) -> Night:
    """Return a night with one screen, one served feed, two refused feeds and a broken feed."""
    viewer = {"is_screen": True, "join_ms": join_ms, "freeze_ms": 100}
    metrics = {"video_served_feed_count": float(seed)}
    load = ORDINARY_LOADS[seed % len(ORDINARY_LOADS)]
    return Night(seed, load, 1, metrics, {}, [1, 0.05, 0, 0.5], [1, 1, 1, 0.5], [viewer])


def parse_rows(*builds: list[Night]) -> dict[str, list[str]]:
    report = format_report([{night.seed: night for night in build} for build in builds])
    return {line.split()[0]: line.split()[1:] for line in report.lines}


def compute_digest(write_files: Callable[[int, Path], object], seeds: Iterable[int]) -> str:
    digest = hashlib.sha256()
    with tempfile.TemporaryDirectory() as directory:
        for seed in seeds:
            write_files(seed, Path(directory))
            for path in sorted(Path(directory).iterdir()):
                digest.update(path.read_bytes())
    return digest.hexdigest()[:16]


class NightsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def test_seeds_keep_their_nights(self) -> None:
        seeds = (0, 4, 8)  # Each load and each layout.
        self.assertEqual(compute_digest(write_night, seeds), "c730192396ac3c3a")
        self.assertEqual(compute_digest(write_crisis, seeds), "c13465c2e7fa01e0")

    def test_result_has_only_the_scored_viewers_and_every_watched_feed(self) -> None:
        waits = {"watch_ms": 0, "join_ms": "Infinity", "freeze_ms": "Infinity"}
        viewer = {"device": 9, "is_screen": True, **waits}
        feeds = [
            {"source": source, "live_share": source / 10, "visible_share": 1, "viewers": [viewer]}
            for source in (1, 2)
        ]
        (self.directory / "feeds.json").write_text(json.dumps(feeds))
        (self.directory / "metrics.json").write_text('{"metrics": {}, "violations": {}}')

        night = read_night(0, NightScenario(Path(), "usual", [2, 3, 1], [2, 3]), self.directory, 1)

        self.assertEqual(night.feed_shares, [0.2, 0, 0.1])
        self.assertEqual(
            [(each["source"], each["join_ms"]) for each in night.viewers], [(2, math.inf)]
        )

    def test_scores_cover_their_loads(self) -> None:
        rows = parse_rows([create_night(seed, 100 + seed) for seed in range(6)])

        self.assertEqual(rows["join_p99_ms"][0], "105")
        self.assertEqual(rows["failed_viewer_percent"][0], "0")
        self.assertEqual(rows["served_of_14"][0], "3.5")
        self.assertEqual(rows["served_of_14"][-1], "MISSED")
        self.assertEqual(rows["broken_feed_percent"][0], "50")

    def test_crisis_scores_cover_their_kinds(self) -> None:
        rows = parse_rows(
            [
                replace(create_night(0, 1001), load="panic"),
                replace(create_night(1, 1000), load="takeover"),
            ]
        )

        self.assertEqual(rows["failed_screen_percent"][0], "50")
        self.assertEqual(rows["panic_failed_percent"][0], "100")
        self.assertEqual(rows["takeover_failed_percent"][0], "0")
        self.assertEqual(rows["panic_served_percent"][0], "25")
        self.assertEqual(rows["panic_visible_percent"][0], "75")

    def test_baseline_is_paired_on_common_seeds(self) -> None:
        new = [create_night(seed, 100 * seed) for seed in range(9)]
        old = [create_night(seed, 100 * seed + 30) for seed in range(6)]

        self.assertEqual(
            " ".join(parse_rows(new, old)["join_p99_ms"]),
            "500 530 220 170 -30 to -30 better MISSED",
        )

    def test_two_endless_joins_do_not_differ(self) -> None:
        nights = [create_night(seed, math.inf) for seed in range(3)]

        self.assertEqual(
            " ".join(parse_rows(nights, nights)["join_p99_ms"]), "inf inf 220 170 0 to 0 MISSED"
        )

    def test_score_without_nights_is_missed(self) -> None:
        self.assertIn("served_of_6", format_report([{0: create_night(0, 100)}]).missed_limits)

    def test_report_rejects_a_crisis_baseline_for_ordinary_nights(self) -> None:
        night = create_night(0, 100)
        with self.assertRaisesRegex(InputError, "only ordinary or only crisis"):
            parse_rows([night], [replace(night, load="panic")])

    def test_result_relates_each_join_to_its_limit(self) -> None:
        join = {"device": 9, "is_screen": True, "watch_ms": 5, "join_ms": 90, "freeze_ms": 0}
        feed = {"source": 1, "viewers": [join, {**join, "watch_ms": 7}]}
        limits = [{**join, "limit_ms": 30}, {**join, "watch_ms": 7, "limit_ms": 45}]
        (self.directory / "feeds.json").write_text(json.dumps([feed]))
        (self.directory / "timing.json").write_text(json.dumps([{**feed, "viewers": limits}]))
        (self.directory / "metrics.json").write_text('{"metrics": {}, "violations": {}}')

        night = read_night(0, NightScenario(Path(), "usual", [1], [1], True), self.directory, 1)

        self.assertEqual([each["join_over_limit"] for each in night.viewers], [3, 2])

    def test_simulator_reuses_its_process_and_replaces_it_after_a_crash(self) -> None:
        launcher, result_path = self.directory / "launcher", self.directory / "result"
        launcher.write_text(f"#!{sys.executable}{MOCK_LAUNCHER}")
        launcher.chmod(0o755)
        with closing(Simulator(launcher, has_batch_command=True)) as simulator:

            def get_process_id(command_name: str) -> str:
                simulator.run_command([command_name, str(result_path)], result_path)
                return result_path.read_text()

            first_id = get_process_id("sim")
            with self.assertRaisesRegex(CommandError, "a stack trace"):
                get_process_id("throw")
            self.assertEqual(get_process_id("sim"), first_id)
            with self.assertRaisesRegex(CommandError, "exited with 134"):
                get_process_id("crash")
            self.assertNotEqual(get_process_id("sim"), first_id)
