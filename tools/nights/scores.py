"""The scores of a set of nights, and their confidence intervals. docs/nights.md defines them."""

import json
import math
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from statistics import fmean
from typing import Any

from generate_night import INCIDENT_COUNTS, get_load
from workload import FIRST_FEED_COUNT

# A feed that is live for less than this share counts as refused, not as broken.
REFUSED_SHARE = 0.1
RESAMPLE_COUNT = 400
ALL_LOADS = tuple(INCIDENT_COUNTS)


@dataclass
class Night:
    """One night's results. feeds has the entries of feeds.json, in order of the cameras' start."""

    seed: int
    wall_s: int
    violations: dict[str, int]
    metrics: dict[str, float | str]
    feeds: list[dict[str, Any]]

    @cached_property
    def viewers(self) -> list[dict[str, Any]]:
        return [viewer for feed in self.feeds[:FIRST_FEED_COUNT] for viewer in feed["viewers"]]


Nights = Sequence[Night]


@dataclass
class Score:
    name: str
    loads: tuple[str, ...]
    compute_value: Callable[[Nights], float]
    is_upper_limit: bool
    goal: float

    def misses_goal(self, value: float) -> bool:
        return value > self.goal if self.is_upper_limit else value < self.goal


def compute_p99(nights: Nights, field: str) -> float:
    samples = sorted(float(viewer[field]) for night in nights for viewer in night.viewers)
    return samples[math.ceil(0.99 * len(samples)) - 1]


def compute_failed_percent(nights: Nights, screens_only: bool = False) -> float:
    viewers = (viewer for night in nights for viewer in night.viewers)
    return 100 * fmean(
        each["has_failed"] for each in viewers if each["is_screen"] or not screens_only
    )


def compute_broken_percent(nights: Nights) -> float:
    admitted = [
        feed for night in nights for feed in night.feeds if feed["live_share"] >= REFUSED_SHARE
    ]
    return 100 * fmean([not feed["served"] for feed in admitted] or [True])


def count_violating_nights(nights: Nights) -> float:
    return sum(bool(night.violations) for night in nights)


def create_mean(metric: str) -> Callable[[Nights], float]:
    return lambda nights: fmean(float(night.metrics.get(metric, 0)) for night in nights)


SCORES = (
    Score("promise_violation_nights", ALL_LOADS, count_violating_nights, True, 0),
    Score("join_p99_ms", ALL_LOADS, lambda nights: compute_p99(nights, "join_ms"), True, 250),
    Score("freeze_p99_ms", ALL_LOADS, lambda nights: compute_p99(nights, "freeze_ms"), True, 700),
    Score("failed_viewer_percent", ALL_LOADS, compute_failed_percent, True, 0.1),
    Score(
        "failed_screen_percent",
        ALL_LOADS,
        lambda nights: compute_failed_percent(nights, screens_only=True),
        True,
        0.5,
    ),
    Score("served_of_3", ("usual",), create_mean("video_served_feed_count"), False, 3),
    Score("served_of_6", ("busy",), create_mean("video_served_feed_count"), False, 5.9),
    Score("served_of_14", ("overload",), create_mean("video_served_feed_count"), False, 11),
    Score("visible_of_14", ("overload",), create_mean("video_visible_feed_count"), False, 13.5),
    Score("broken_feed_percent", ALL_LOADS, compute_broken_percent, True, 2),
    Score("enhancement_share", ("usual",), create_mean("video_enhancement_share"), False, 0.6),
    Score("worst_talker_share", ALL_LOADS, create_mean("voice_worst_talker_share"), False, 0.98),
    Score("talk_floor_share", ALL_LOADS, create_mean("talk_floor_share"), False, 0.99),
    Score("alert_reach_p99_ms", ALL_LOADS, create_mean("alert_reach_p99_ms"), True, 200),
)


class InputError(Exception):
    """The results cannot be scored."""


def load_nights(directory: Path) -> dict[int, Night]:
    nights = {}
    for path in directory.glob("*.json"):
        try:
            night = Night(**json.loads(path.read_text()))
        except (ValueError, TypeError) as error:
            raise InputError(f"{path} is not the result of a night: {error}") from error
        nights[night.seed] = night
    if not nights:
        raise InputError(f"{directory} has no results")
    return nights


def compute_interval(
    score: Score, builds: list[dict[int, Night]], seeds: list[int], rng: random.Random
) -> tuple[float, float]:
    """Return a 95% bootstrap interval of one build's score, or of two builds' paired difference."""
    samples = []
    for _ in range(RESAMPLE_COUNT):
        resampled = rng.choices(seeds, k=len(seeds))
        values = [score.compute_value([build[seed] for seed in resampled]) for build in builds]
        sample = values[0] - sum(values[1:])
        samples.append(0 if math.isnan(sample) else sample)  # Two infinite waits do not differ.
    samples.sort()
    return samples[len(samples) // 40], samples[-1 - len(samples) // 40]


def format_report(builds: list[dict[int, Night]]) -> tuple[list[str], list[str]]:
    """Return the report's lines and the missed goals. A second build is the baseline."""
    all_seeds = sorted(set.intersection(*map(set, builds)))
    if {get_load(seed) for seed in all_seeds} != set(ALL_LOADS):
        raise InputError(f"the {len(all_seeds)} common nights lack one of the loads {ALL_LOADS}")
    baseline_title, suffix = ("baseline", " of the change") if len(builds) > 1 else ("", "")
    lines = [f"{'score':26}{'value':>9}{baseline_title:>10}{'goal':>7}  95% interval{suffix}"]
    rng, missed = random.Random(0), []
    for score in SCORES:
        seeds = [seed for seed in all_seeds if get_load(seed) in score.loads]
        value, *baselines = (
            score.compute_value([build[seed] for seed in seeds]) for build in builds
        )
        baseline = "".join(f"{each:.4g}" for each in baselines)
        low, high = compute_interval(score, builds, seeds, rng)
        lines.append(
            f"{score.name:26}{value:9.4g}{baseline:>10}{score.goal:7g}  {low:.3g} to {high:.3g}"
        )
        if score.misses_goal(value):
            missed.append(score.name)
    nights = [builds[0][seed] for seed in all_seeds]
    lines += [f"seed {each.seed} breaks {each.violations}" for each in nights if each.violations]
    worst = sorted(nights, key=lambda night: -compute_failed_percent([night]))[:8]
    lines.append("worst seeds: " + " ".join(str(night.seed) for night in worst))
    wall_s = fmean(night.wall_s for night in nights)
    lines.append(
        f"{len(nights)} nights, {wall_s:.0f} s of wall time for each;"
        f" {len(SCORES) - len(missed)} of {len(SCORES)} goals met"
    )
    return lines, missed
