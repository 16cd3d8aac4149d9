"""Run with: python3 -m unittest discover tools/nights"""

import csv
import json
import tempfile
import unittest
from collections import Counter
from pathlib import Path

from generate_campus import Campus, write_campus


class CampusTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def test_each_post_has_its_own_lan_with_the_nearer_wired_radios(self) -> None:
        lines = write_campus(1, self.directory, Campus(guard_count=2000)).read_text().splitlines()
        with open(self.directory / "devices.csv") as file:
            devices = list(csv.DictReader(file))

        roles = Counter(device["role"] for device in devices)
        self.assertEqual(roles, {"guard": 2000, "screen": 8, "wired_radio": 8})
        (lan,) = json.loads(next(line for line in lines if line.startswith("lans:"))[5:])
        self.assertEqual(lan["devices"], "2005,2006,2007,2008,2013,2014,2015,2016")

    def test_refuses_too_few_guards_for_the_road(self) -> None:
        with self.assertRaisesRegex(ValueError, "500 guards do not fill a road of 2000 m"):
            write_campus(1, self.directory, Campus(guard_count=500))
