#!/usr/bin/env python3
"""Checks guardmesh's promises on 20 real node processes under faults. See docs/audit.md.

Exits 0 if every promise holds, 1 if one does not, and 2 if the check itself is invalid.
"""

import argparse
import asyncio
import gc
import math
import multiprocessing
import os
import shutil
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from alert_checks import AlertChecks
from corruptions import CORRUPTIONS
from evidence_checks import EvidenceChecks
from media_checks import LONG_OUTAGE_S, MediaChecks
from media_client import VIDEO, VOICE
from pin_checks import PinChecks
from record import Record
from refusal_checks import RefusalChecks
from roster_checks import RosterChecks
from schedule import Schedule
from timeline import Timeline
from urgent_checks import UrgentChecks
from venue import Venue

DEFAULT_LAUNCHER = Path(__file__).resolve().parents[2] / "guardmesh"
MAX_PRINTED_VIOLATIONS = 4
WORKER_COUNT = 6

worker_inputs: list[tuple[Record, Timeline]] = []


class NodeChecks:
    def __init__(self, record: Record, timeline: Timeline) -> None:
        self.record = record

    def check_node_error(self) -> Iterator[str]:
        return map(str, self.record.select_events("error"))

    def check_clock_step(self) -> Iterator[str]:
        """The documented clock mapping, and so each deadline, needs a clock that never steps."""
        samples = self.record.select_events("clock")
        return map(str, {e["session"]: e for e in samples if e["step_s"] > 0}.values())

    def check_api_access(self) -> Iterator[str]:
        events = self.record.select_events("access")
        return (str(event) for event in events if event["status"] != event["expected_status"])


CHECK_GROUPS = (
    AlertChecks,
    UrgentChecks,
    MediaChecks,
    RefusalChecks,
    PinChecks,
    RosterChecks,
    EvidenceChecks,
    NodeChecks,
)
GROUPS_BY_CHECK = {
    name.removeprefix("check_"): group
    for group in CHECK_GROUPS
    for name in vars(group)
    if name.startswith("check_")
}


def run_check(name: str, record: Record, timeline: Timeline) -> list[str]:
    return list(getattr(GROUPS_BY_CHECK[name](record, timeline), f"check_{name}")())


def evaluate_check(name: str) -> tuple[list[str], bool]:
    """Returns the violations, and whether the check detects its corruption."""
    [(record, timeline)] = worker_inputs
    violations = run_check(name, record, timeline)
    corrupted = Record(CORRUPTIONS[name](record.events))
    return violations, len(run_check(name, corrupted, timeline)) > len(violations)


def print_summary(record: Record, timeline: Timeline) -> None:
    alerts, media = AlertChecks(record, timeline), MediaChecks(record, timeline)
    faults = Counter(event["fault"] for event in record.select_events("fault"))
    shows = list(record.select_events("alert_show"))
    print(f"faults: {faults.total()} {dict(sorted(faults.items()))}")
    print(
        f"alerts: {len(alerts.submits)} submitted, {len(alerts.saves)} saved, {len(shows)} shown,"
        f" {sum(show['late'] for show in shows)} of them marked late"
        f" and {sum(not show['durable'] for show in shows)} not durable"
    )
    for event in record.select_events("backlog_urgent"):
        print(f"{event['text']} behind the backlog: {event['delay_s'] * 1000:.0f} ms")
    due_count = len(EvidenceChecks(record, timeline).list_due_captures())
    print(f"footage: {due_count} video frames due in the export")
    for name, media_type in (("video", VIDEO), ("voice", VOICE)):
        frames = list(media.get_ages(media_type, "t"))
        ages = sorted(age_s * 1000 for age_s, frame in frames if frame["shown"]) or [0]
        print(
            f"{name}: {len(frames)} frames received, {len(ages)} shown;"
            f" age p50 {ages[len(ages) // 2]:.0f} ms, max {ages[-1]:.0f} ms"
        )
    rate_kbps = next(record.select_events("shortage_end"))["rate_kbps"]
    for period, shares in (
        ("while connected", media.get_shown_shares(0, math.inf)),
        (f"at {rate_kbps} kbps", media.get_shortage_shares()),
    ):
        print(f"shown {period}:", ", ".join(f"{name} {x:.3f}" for name, x in shares.items()))
    for name in ("base", "voice"):
        viewer_shares = [x for flow, x in media.get_viewer_shares().items() if flow[0] == name]
        print(f"worst viewer's share of one source's {name}: {min(viewer_shares, default=0):.3f}")
    outages = list(media.find_long_outages())
    print(
        f"video outages of {LONG_OUTAGE_S} s or more while connected: {len(outages)},"
        f" {sum(outages)} of them in the shortage"
    )
    lag_s = max((event["lag_s"] for event in record.select_events("lag")), default=0.05)
    print(f"longest stall of the clients' process: at most {lag_s * 1000:.0f} ms")


def check_record(record: Record) -> int:
    """Runs each check on the record, and on a corrupted copy, in which it must find more."""
    timeline = Timeline(record)
    print_summary(record, timeline)
    exit_code = 0
    # Forked workers share the record, which is too large to send to them.
    context = multiprocessing.get_context("fork")
    with context.Pool(WORKER_COUNT, worker_inputs.append, [(record, timeline)]) as pool:
        results = pool.map(evaluate_check, GROUPS_BY_CHECK, chunksize=1)
    for name, (violations, is_detected) in zip(GROUPS_BY_CHECK, results, strict=True):
        result = f"FAIL ({len(violations)})" if violations else "pass"
        print(f"{name:22}{result:12}corruption {'detected' if is_detected else 'NOT DETECTED'}")
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print("   ", violation)
        exit_code = max(exit_code, 1 if violations else 0 if is_detected else 2)
    return exit_code


def record_run(launcher: Path, output_directory: Path, seed: int) -> Record:
    record = Record([])
    # The record only grows, and a full collection of it would stall the clients.
    gc.disable()
    try:
        asyncio.run(Schedule(Venue(launcher, output_directory, record, seed), seed).run())
    finally:
        record.save(output_directory / "record.jsonl")
    return record


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--output", type=Path, help="a new directory for the record, disks and logs")
    mode.add_argument("--check", type=Path, help="check this record.jsonl, and start nothing")
    parser.add_argument("--seed", type=int, default=1, help="selects links, workload and faults")
    parser.add_argument("--launcher", type=Path, default=DEFAULT_LAUNCHER, help="guardmesh's path")
    arguments = parser.parse_args()
    if arguments.check:
        if not arguments.check.is_file():
            parser.error(f"--check {arguments.check} is not a file")
        return check_record(Record.load(arguments.check))
    if os.geteuid() != 0 or not all(map(shutil.which, ("ip", "tc", "nft", "setpriv"))):
        parser.error("a run needs Linux, root and 'apt install iproute2 nftables util-linux'")
    if arguments.output.exists():
        parser.error(f"--output {arguments.output} already exists")
    arguments.output.mkdir(parents=True)
    return check_record(record_run(arguments.launcher.resolve(), arguments.output, arguments.seed))


if __name__ == "__main__":
    sys.exit(main())
