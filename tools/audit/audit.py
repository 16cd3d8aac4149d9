#!/usr/bin/env python3
"""Checks guardmesh's promises on 20 real node processes under faults. See docs/internals/audit.md.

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
from dataclasses import dataclass
from pathlib import Path

from alert_checks import AlertChecks
from corruptions import CORRUPTIONS
from evidence_checks import EvidenceChecks
from footage_checks import FootageChecks
from media_checks import LONG_OUTAGE_S, MediaChecks
from media_client import VIDEO, VOICE
from pin_checks import PinChecks
from preview_checks import PreviewChecks
from record import Record
from refusal_checks import RefusalChecks
from roster_checks import RosterChecks
from schedule import Schedule
from shift_model import ShiftTimeline
from shift_schedule import ShiftSchedule
from staff_checks import StaffChecks
from timeline import RosterTimeline, Timeline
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


def list_checks(*groups: type) -> dict[str, type]:
    """Maps each check's name to its group."""
    return {
        name.removeprefix("check_"): group
        for group in groups
        for name in vars(group)
        if name.startswith("check_")
    }


FAULT_CHECKS = list_checks(
    AlertChecks,
    UrgentChecks,
    MediaChecks,
    RefusalChecks,
    PinChecks,
    RosterChecks,
    EvidenceChecks,
    NodeChecks,
)
SHIFT_CHECKS = list_checks(StaffChecks, FootageChecks, PreviewChecks)
GROUPS_BY_CHECK = FAULT_CHECKS | SHIFT_CHECKS
# The checks of the fault run whose events the shift run has too.
SHARED_CHECKS = """
    alert_saved_early alert_not_saved alert_missed alert_lost alert_durable alert_holder
    alert_duplicate alert_id alert_content alert_order video_stale voice_stale media_corrupt
    video_undecodable media_order media_leak video_silent_refusal talk_silent_refusal
    video_outage viewer_progress request_refusal private_stored footage_lost footage_corrupt
    export_incomplete node_error clock_step
""".split()


@dataclass
class Run:
    schedule: type[Schedule | ShiftSchedule]
    timeline: type[RosterTimeline | ShiftTimeline]
    checks: list[str]


RUNS = {
    "faults": Run(Schedule, RosterTimeline, [*FAULT_CHECKS]),
    "shift": Run(ShiftSchedule, ShiftTimeline, [*SHARED_CHECKS, *SHIFT_CHECKS]),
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


def print_shift_summary(record: Record, timeline: Timeline) -> None:
    requests = Counter(event["operation"] for event in record.select_events("staff_request"))
    wait_s = max(event["wait_s"] for event in record.select_events("staff_settled"))
    print(f"staff: {dict(requests)}; all devices agreed within {wait_s:.1f} s")
    print(f"speech: {len(FootageChecks(record, timeline).list_due_speech())} frames due")
    checks = PreviewChecks(record, timeline)
    periods = checks.list_refused_periods()
    print(
        f"previews: {len(checks.captures)} captured, {len(checks.previews)} received;"
        f" {sum(has_preview for _, has_preview in periods)} of {len(periods)} long refusals had one"
    )


def check_record(record: Record) -> int:
    """Runs each check on the record, and on a corrupted copy, in which it must find more."""
    run = RUNS[next(record.select_events("run"))["name"]]
    timeline = run.timeline(record)
    print_summary(record, timeline)
    if run is RUNS["shift"]:
        print_shift_summary(record, timeline)
    exit_code = 0
    # Forked workers share the record, which is too large to send to them.
    context = multiprocessing.get_context("fork")
    with context.Pool(WORKER_COUNT, worker_inputs.append, [(record, timeline)]) as pool:
        results = pool.map(evaluate_check, run.checks, chunksize=1)
    for name, (violations, is_detected) in zip(run.checks, results, strict=True):
        result = f"FAIL ({len(violations)})" if violations else "pass"
        print(f"{name:22}{result:12}corruption {'detected' if is_detected else 'NOT DETECTED'}")
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print("   ", violation)
        exit_code = max(exit_code, 1 if violations else 0 if is_detected else 2)
    return exit_code


def record_run(name: str, launcher: Path, output_directory: Path, seed: int) -> Record:
    output_directory.mkdir(parents=True)
    record = Record([])
    record.add_event("run", name=name)
    # The record only grows, and a full collection of it would stall the clients.
    gc.disable()
    try:
        venue = Venue(launcher, output_directory, record, seed)
        asyncio.run(RUNS[name].schedule(venue, seed).run())
    finally:
        record.save(output_directory / "record.jsonl")
    return record


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--output", type=Path, help="a new directory for the record, disks and logs")
    mode.add_argument("--check", type=Path, help="check this record.jsonl, and start nothing")
    parser.add_argument("--seed", type=int, default=1, help="selects links, workload and faults")
    parser.add_argument("--run", choices=RUNS, help="only this run, instead of both")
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
    launcher = arguments.launcher.resolve()
    return max(
        check_record(record_run(name, launcher, arguments.output / name, arguments.seed))
        for name in ([arguments.run] if arguments.run else RUNS)
    )


if __name__ == "__main__":
    sys.exit(main())
