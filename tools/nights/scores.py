"""The scores of a set of nights, and their confidence intervals: see docs/reference/nights.md."""

import math
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from statistics import fmean
from typing import Any, Literal

from crisis import CRISIS_KINDS
from generate_night import ORDINARY_LOADS
from results import SERVED_SHARE, InputError, Night

MAX_JOIN_MS = 1000
MAX_FREEZE_MS = 1500
# A feed that is live for less than this share counts as refused, not as broken.
REFUSED_SHARE = 0.1
RESAMPLE_COUNT = 400

Nights = Sequence[Night]
ScoreFunction = Callable[[Nights], float]


@dataclass
class Score:
    """limit is what a release must meet, if anything. bound says in which direction."""

    name: str
    compute_value: ScoreFunction
    bound: Literal["min", "max"]
    limit: float | None
    goal: float
    load: str | None = None  # None covers all nights.

    def is_worse(self, value: float, reference: float) -> bool:
        return value > reference if self.bound == "max" else value < reference


@dataclass
class Report:
    lines: list[str]
    missed_limits: list[str] = field(default_factory=list)
    missed_goals: list[str] = field(default_factory=list)


def list_viewers(nights: Nights, screens_only: bool) -> list[dict[str, Any]]:
    return [
        viewer
        for night in nights
        for viewer in night.viewers
        if viewer["is_screen"] or not screens_only
    ]


def compute_p99(key: str, nights: Nights, screens_only: bool = False) -> float:
    samples: list[float] = sorted(viewer[key] for viewer in list_viewers(nights, screens_only))
    return samples[math.ceil(0.99 * len(samples)) - 1] if samples else math.inf


def compute_percent(outcomes: list[bool]) -> float:
    """Return the percentage of bad outcomes, which is 100 without a sample."""
    return 100 * fmean(outcomes or [True])


def compute_failed_percent(nights: Nights, screens_only: bool = False) -> float:
    return compute_percent(
        [
            viewer["join_ms"] > MAX_JOIN_MS or viewer["freeze_ms"] > MAX_FREEZE_MS
            for viewer in list_viewers(nights, screens_only)
        ]
    )


def compute_broken_percent(nights: Nights) -> float:
    shares = [share for night in nights for share in night.feed_shares]
    return compute_percent([share < SERVED_SHARE for share in shares if share >= REFUSED_SHARE])


def compute_served_percent(nights: Nights) -> float:
    return 100 * fmean(share >= SERVED_SHARE for night in nights for share in night.feed_shares)


def compute_visible_percent(nights: Nights) -> float:
    return 100 * fmean(share >= SERVED_SHARE for night in nights for share in night.visible_shares)


def count_violating_nights(nights: Nights) -> float:
    return sum(bool(night.violations) for night in nights)


def create_mean(metric: str) -> ScoreFunction:
    return lambda nights: fmean(night.metrics.get(metric, 0) for night in nights)


def create_crisis_scores(
    kind: str, failed: float, served: float, visible: float, voice: float, served_goal: float
) -> list[Score]:
    """Return one kind's scores, with the given limits."""
    return [
        Score(f"{kind}_failed_percent", compute_failed_percent, "max", failed, 1, kind),
        Score(f"{kind}_served_percent", compute_served_percent, "min", served, served_goal, kind),
        Score(f"{kind}_visible_percent", compute_visible_percent, "min", visible, 99, kind),
        Score(
            f"{kind}_emergency_voice",
            create_mean("voice_emergency_share"),
            "min",
            voice,
            0.97,
            kind,
        ),
    ]


compute_join_p99 = partial(compute_p99, "join_ms")
compute_failed_screen_percent = partial(compute_failed_percent, screens_only=True)
compute_served_count = create_mean("video_served_feed_count")

JOIN_RATIO_SCORE = Score(
    "join_over_limit_p99", partial(compute_p99, "join_over_limit"), "max", 3.5, 2
)
ORDINARY_SCORES = [
    Score("promise_violation_nights", count_violating_nights, "max", 0, 0),
    Score("join_p99_ms", compute_join_p99, "max", 220, 170),
    Score("screen_join_p99_ms", partial(compute_join_p99, screens_only=True), "max", 300, 200),
    Score("freeze_p99_ms", partial(compute_p99, "freeze_ms"), "max", 1200, 700),
    Score("failed_viewer_percent", compute_failed_percent, "max", 0.7, 0.1),
    Score("failed_screen_percent", compute_failed_screen_percent, "max", 1.5, 0.5),
    Score("served_of_3", compute_served_count, "min", 3, 3, "usual"),
    Score("served_of_6", compute_served_count, "min", 5.7, 5.9, "busy"),
    Score("served_of_14", compute_served_count, "min", 9, 11, "overload"),
    Score("visible_of_14", create_mean("video_visible_feed_count"), "min", 13.5, 13.5, "overload"),
    Score("broken_feed_percent", compute_broken_percent, "max", 6, 2),
    Score("enhancement_share", create_mean("video_enhancement_share"), "min", 0.35, 0.6, "usual"),
    Score("worst_talker_share", create_mean("voice_worst_talker_share"), "min", 0.995, 0.998),
    Score("talk_floor_share", create_mean("talk_floor_share"), "min", None, 0.99),
    Score("alert_reach_p99_ms", create_mean("alert_reach_p99_ms"), "max", None, 200),
]
CRISIS_SCORES = [
    Score("promise_violation_nights", count_violating_nights, "max", 0, 0),
    Score("join_p99_ms", compute_join_p99, "max", 1000, 500),
    Score("failed_screen_percent", compute_failed_screen_percent, "max", 15, 2),
    Score("alert_reach_p99_ms", create_mean("alert_reach_p99_ms"), "max", None, 300),
    *create_crisis_scores("panic", failed=4, served=60, visible=92, voice=0.93, served_goal=80),
    *create_crisis_scores(
        "evacuation", failed=8, served=35, visible=80, voice=0.95, served_goal=80
    ),
    *create_crisis_scores(
        "takeover", failed=1.5, served=88, visible=92, voice=0.96, served_goal=95
    ),
]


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


def select_scores(loads: set[str]) -> list[Score]:
    if not loads:
        raise InputError("the two directories have no seed in common")
    if loads <= set(ORDINARY_LOADS):
        return ORDINARY_SCORES
    if loads <= set(CRISIS_KINDS):
        return CRISIS_SCORES
    raise InputError(
        f"the nights have the loads {sorted(loads)}; expected only ordinary or only crisis nights"
    )


def add_row(
    report: Report,
    score: Score,
    builds: list[dict[int, Night]],
    seeds: list[int],
    rng: random.Random,
) -> None:
    value, *baselines = (score.compute_value([build[seed] for seed in seeds]) for build in builds)
    low, high = compute_interval(score, builds, seeds, rng)
    notes = [f"{low:.3g} to {high:.3g}"]
    if baselines and len(seeds) > 1 and (low > 0 or high < 0):
        notes.append("worse" if score.is_worse(low, 0) else "better")
    if score.limit is not None and score.is_worse(value, score.limit):
        report.missed_limits.append(score.name)
        notes.append("MISSED")
    if score.is_worse(value, score.goal):
        report.missed_goals.append(score.name)
    baseline = "".join(f"{each:.4g}" for each in baselines)
    limit = "-" if score.limit is None else f"{score.limit:g}"
    report.lines.append(
        f"{score.name:28}{value:9.4g}{baseline:>10}{limit:>7}{score.goal:7g}  {'  '.join(notes)}"
    )


def format_report(builds: list[dict[int, Night]]) -> Report:
    """A second build is the baseline. The scores of a load without nights count as missed."""
    all_seeds = sorted(set.intersection(*map(set, builds)))
    loads = {build[seed].load for build in builds for seed in all_seeds}
    scores = select_scores(loads)
    viewers = list_viewers([build[seed] for build in builds for seed in all_seeds], False)
    if all("join_over_limit" in viewer for viewer in viewers):
        scores = [*scores, JOIN_RATIO_SCORE]
    baseline_title, suffix = ("baseline", " of the change") if len(builds) > 1 else ("", "")
    titles = f"{'score':28}{'value':>9}{baseline_title:>10}{'limit':>7}{'goal':>7}"
    report = Report([f"{titles}  95% interval{suffix}"])
    rng = random.Random(0)
    for score in scores:
        seeds = [seed for seed in all_seeds if score.load in (None, builds[0][seed].load)]
        if seeds:
            add_row(report, score, builds, seeds, rng)
        else:
            report.lines.append(f"{score.name:28} no {score.load} night")
            report.missed_limits.append(score.name)
            report.missed_goals.append(score.name)
    nights = [builds[0][seed] for seed in all_seeds]
    report.lines += [
        f"seed {each.seed} breaks {each.violations}" for each in nights if each.violations
    ]
    worst = sorted(nights, key=lambda night: -compute_failed_percent([night]))[:8]
    report.lines.append("worst seeds: " + " ".join(str(night.seed) for night in worst))
    report.lines.append(
        f"{len(nights)} nights, {fmean(night.wall_s for night in nights):.0f} s of wall time for"
        f" each; {len(report.missed_limits)} limits missed;"
        f" {len(scores) - len(report.missed_goals)} of {len(scores)} goals met"
    )
    return report
