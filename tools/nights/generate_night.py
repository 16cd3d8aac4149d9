#!/usr/bin/env python3
"""Write one random night of about 750 guards: an ordinary match night, or a crisis.

A seed determines its night, so the order of the random draws here is part of every score.
"""

import argparse
import random
from dataclasses import dataclass
from pathlib import Path

from crisis import CRISIS_KINDS, CrisisWorkload
from scenario_files import write_scenario
from venue import draw_venue
from workload import FAULT_ACTIONS, FAULT_KINDS, FIRST_FEED_COUNT, Workload

INCIDENT_COUNTS = {"usual": FIRST_FEED_COUNT, "busy": 6, "overload": 14}
ORDINARY_LOADS = tuple(INCIDENT_COUNTS)


@dataclass
class NightScenario:
    """sources are the watched cameras in start order. Viewer scores cover scored_sources."""

    path: Path
    load: str
    sources: list[int]
    scored_sources: list[int]
    has_join_limits: bool = False  # The limits assume posts, which a crisis's guards leave.


def write_night(
    seed: int, directory: Path, max_incidents: int | None = None, with_faults: bool = True
) -> NightScenario:
    """max_incidents and with_faults only remove events, so the rest of the night stays the same."""
    rng = random.Random(seed)
    layout_index, load_index = divmod(seed, len(ORDINARY_LOADS))
    load = ORDINARY_LOADS[load_index]
    posts, walls, command = draw_venue(rng, layout_index)
    workload = Workload(rng, posts, command)
    workload.add_incidents(INCIDENT_COUNTS[load])
    workload.add_talk_and_alerts()
    for kind in rng.sample(FAULT_KINDS, 2):
        workload.add_fault(kind)
    sources = workload.sources[:max_incidents]
    events = [
        event
        for event in workload.events
        if event.get("source", sources[0]) in sources
        and (event["action"] != "publish" or int(event["devices"]) in sources)
        and (with_faults or event["action"] not in FAULT_ACTIONS)
    ]
    path = write_scenario(directory, f"night-{seed}", seed, workload, walls, events)
    return NightScenario(path, load, sources, sources[:FIRST_FEED_COUNT], has_join_limits=True)


def write_crisis(seed: int, directory: Path) -> NightScenario:
    rng = random.Random(seed)
    layout_index, kind_index = divmod(seed, len(CRISIS_KINDS))
    kind = CRISIS_KINDS[kind_index]
    posts, walls, command = draw_venue(rng, layout_index)
    workload = CrisisWorkload(rng, posts, command)
    workload.add_crisis(kind)
    watched = {event["source"] for event in workload.events if event["action"] == "watch"}
    sources = [source for source in workload.sources if source in watched]
    path = write_scenario(directory, f"{kind}-{seed}", seed, workload, walls, workload.events)
    return NightScenario(path, kind, sources, workload.scored_sources)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--crisis", action="store_true")
    arguments = parser.parse_args()
    write_files = write_crisis if arguments.crisis else write_night
    print(write_files(arguments.seed, arguments.output_directory).path)


if __name__ == "__main__":
    main()
