"""Run with: python3 -m unittest discover tools/nights"""

import hashlib
import math
import tempfile
import unittest
from pathlib import Path

from generate_night import write_night
from scores import InputError, Night, format_report


def create_night(seed: int, join_ms: float | str) -> Night:
    """Return a night whose first feed has one screen, and whose fourth feed is broken."""
    viewer = {
        "is_screen": True,
        "join_ms": join_ms,
        "freeze_ms": 100,
        "has_failed": math.isinf(float(join_ms)),
    }
    failed_viewer = {**viewer, "join_ms": 5000, "has_failed": True}
    feeds = [
        {"served": True, "live_share": 1, "viewers": [viewer]},
        {"served": False, "live_share": 0.05, "viewers": []},
        {"served": False, "live_share": 0, "viewers": []},
        {"served": False, "live_share": 0.5, "viewers": [failed_viewer]},
    ]
    return Night(seed, 1, {}, {"video_served_feed_count": seed}, feeds)


def parse_rows(*builds: list[Night]) -> dict[str, list[str]]:
    lines, _ = format_report([{night.seed: night for night in build} for build in builds])
    return {line.split()[0]: line.split()[1:] for line in lines}


class NightsTest(unittest.TestCase):
    def test_seeds_keep_their_nights(self) -> None:
        digest = hashlib.sha256()
        with tempfile.TemporaryDirectory() as directory:
            for seed in (0, 4, 8):  # Each load and each layout.
                write_night(seed, Path(directory))
                for path in sorted(Path(directory).iterdir()):
                    digest.update(path.read_bytes())
        self.assertEqual(digest.hexdigest()[:16], "c730192396ac3c3a")

    def test_scores_cover_their_loads_and_the_first_feeds(self) -> None:
        rows = parse_rows([create_night(seed, 100 + seed) for seed in range(6)])

        self.assertEqual(rows["join_p99_ms"][0], "105")
        self.assertEqual(rows["failed_viewer_percent"][0], "0")
        self.assertEqual(rows["served_of_14"][0], "3.5")
        self.assertEqual(rows["broken_feed_percent"][0], "50")

    def test_baseline_is_paired_on_common_seeds(self) -> None:
        new = [create_night(seed, 100 * seed) for seed in range(9)]
        old = [create_night(seed, 100 * seed + 30) for seed in range(6)]

        self.assertEqual(
            parse_rows(new, old)["join_p99_ms"], ["500", "530", "250", "-30", "to", "-30"]
        )

    def test_two_endless_joins_do_not_differ(self) -> None:
        nights = [create_night(seed, "Infinity") for seed in range(3)]

        self.assertEqual(
            parse_rows(nights, nights)["join_p99_ms"], ["inf", "inf", "250", "0", "to", "0"]
        )

    def test_report_needs_every_load(self) -> None:
        with self.assertRaisesRegex(InputError, "lack one of the loads"):
            parse_rows([create_night(0, 100)])
