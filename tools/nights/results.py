"""One night's results, which are stored as SEED.json."""

import json
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any

from generate_night import NightScenario

SERVED_SHARE = 0.93


class InputError(Exception):
    """The arguments or the results cannot be used."""


@dataclass
class Night:
    """The shares are in the cameras' start order. viewers has those of the scored cameras."""

    seed: int
    load: str
    wall_s: int
    metrics: dict[str, float]
    violations: dict[str, Any]
    feed_shares: list[float]
    visible_shares: list[float]
    viewers: list[dict[str, Any]]


def read_night(seed: int, scenario: NightScenario, directory: Path, wall_s: int) -> Night:
    """Read the output directory of sim or check, where an endless wait is the string Infinity."""
    verdict = json.loads((directory / "metrics.json").read_text())
    feeds = {feed["source"]: feed for feed in json.loads((directory / "feeds.json").read_text())}
    ordered_feeds = [feeds.get(source, {}) for source in scenario.sources]
    night = Night(
        seed,
        scenario.load,
        wall_s,
        {name: float(value) for name, value in verdict["metrics"].items()},
        verdict["violations"],
        [feed.get("live_share", 0) for feed in ordered_feeds],
        [feed.get("visible_share", 0) for feed in ordered_feeds],
        [
            {
                "source": source,
                "device": viewer["device"],
                "is_screen": viewer["is_screen"],
                "watch_ms": viewer["watch_ms"],
                "join_ms": float(viewer["join_ms"]),
                "freeze_ms": float(viewer["freeze_ms"]),
            }
            for source in scenario.scored_sources
            for viewer in feeds.get(source, {}).get("viewers", [])
        ],
    )
    if scenario.has_join_limits:
        limits_ms = {
            (feed["source"], join["device"], join["watch_ms"]): join["limit_ms"]
            for feed in json.loads((directory / "timing.json").read_text())
            for join in feed["viewers"]
        }
        for viewer in night.viewers:
            viewer["limit_ms"] = limits_ms[viewer["source"], viewer["device"], viewer["watch_ms"]]
            viewer["join_over_limit"] = viewer["join_ms"] / viewer["limit_ms"]
    return night


def load_nights(directory: Path) -> dict[int, Night]:
    nights = {}
    for path in directory.glob("*.json"):
        try:
            record = json.loads(path.read_text())
            night = Night(**{field.name: record[field.name] for field in fields(Night)})
        except (ValueError, TypeError, KeyError) as error:
            raise InputError(f"{path} is not the result of a night: {error!r}") from error
        nights[night.seed] = night
    if not nights:
        raise InputError(f"{directory} has no results")
    return nights
