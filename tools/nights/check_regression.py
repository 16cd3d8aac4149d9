#!/usr/bin/env python3
"""Fail if the three ordinary and three crisis nights of tools/test/run.sh show a gross regression.

Any change reshuffles each night, so these limits are far wider than those of a release. Tighten
one when the scores improve, to beyond the worst of many samples of three nights.
"""

import argparse
import sys
from pathlib import Path

from results import InputError, Night, load_nights
from scores import ORDINARY_SCORES, select_scores

ORDINARY_LIMITS = {
    "promise_violation_nights": 0,
    "join_p99_ms": 900,
    "failed_viewer_percent": 8,
    "failed_screen_percent": 40,
    "served_of_3": 2.5,
    "served_of_6": 4,
    "served_of_14": 2,
    "enhancement_share": 0.2,
    "worst_talker_share": 0.97,
    "alert_reach_p99_ms": 200,
}
CRISIS_LIMITS = {
    "promise_violation_nights": 0,
    "alert_reach_p99_ms": 500,
    "panic_failed_percent": 40,
    "panic_served_percent": 25,
    "panic_emergency_voice": 0.75,
    "evacuation_emergency_voice": 0.6,
    "takeover_served_percent": 60,
    "takeover_emergency_voice": 0.85,
}


def list_regressions(nights: list[Night]) -> list[str]:
    """Return one line for each score of nights that misses its limit."""
    scores = select_scores({night.load for night in nights})
    limits = ORDINARY_LIMITS if scores is ORDINARY_SCORES else CRISIS_LIMITS
    scores_by_name = {score.name: score for score in scores}
    regressions = []
    for name, limit in limits.items():
        score = scores_by_name[name]
        scored_nights = [night for night in nights if score.load in (None, night.load)]
        if not scored_nights:
            raise InputError(f"{name} needs a {score.load} night")
        value = score.compute_value(scored_nights)
        if score.is_worse(value, limit):
            regressions.append(f"regression: {name} is {value:.4g}; its {score.bound} is {limit}")
    return regressions


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the output of score_nights.py run")
    try:
        regressions = list_regressions(list(load_nights(parser.parse_args().directory).values()))
    except InputError as error:
        print(f"check_regression: {error}", file=sys.stderr)
        return 2
    print(*regressions or ["no regression"], sep="\n")
    return int(bool(regressions))


if __name__ == "__main__":
    sys.exit(main())
