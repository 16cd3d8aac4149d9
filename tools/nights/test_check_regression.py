"""Run with: python3 -m unittest discover tools/nights"""

import unittest
from dataclasses import replace

from check_regression import list_regressions
from crisis import CRISIS_KINDS
from generate_night import ORDINARY_LOADS
from results import InputError, Night

METRICS = {
    "video_served_feed_count": 6.0,
    "video_enhancement_share": 0.5,
    "voice_worst_talker_share": 1.0,
    "voice_emergency_share": 1.0,
}
VIEWER = {"is_screen": True, "join_ms": 100, "freeze_ms": 100}
NIGHT = Night(0, "usual", 1, METRICS, {}, [1], [1], [VIEWER])


class CheckRegressionTest(unittest.TestCase):
    def test_good_nights_pass(self) -> None:
        for loads in (ORDINARY_LOADS, CRISIS_KINDS):
            self.assertEqual(list_regressions([replace(NIGHT, load=load) for load in loads]), [])

    def test_score_covers_only_its_load(self) -> None:
        nights = [replace(NIGHT, load=load) for load in ORDINARY_LOADS]
        nights[0] = replace(NIGHT, metrics={**METRICS, "video_served_feed_count": 2.0})

        self.assertEqual(list_regressions(nights), ["regression: served_of_3 is 2; its min is 2.5"])

    def test_missing_load_is_an_error(self) -> None:
        with self.assertRaisesRegex(InputError, "served_of_6 needs a busy night"):
            list_regressions([NIGHT])
