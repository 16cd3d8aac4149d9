"""The promises on sign-ins, sign-outs, moves and suspensions."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from media_checks import UNWATCH_TRAIL_S, MediaChecks
from media_client import VIDEO, VOICE
from record import Event, Record
from shift_model import ShiftTimeline, Table

# No deadline is documented for the next keyframe.
RESUME_TIMEOUT_S = 5


@dataclass
class Suspension:
    """It ends as the reinstatement is requested."""

    device: int
    end_time: float = math.inf
    known_times: dict[int, float] = field(default_factory=dict)

    def is_known(self, device: int, time: float) -> bool:
        return self.known_times.get(device, math.inf) < time < self.end_time


def format_read(read: Event) -> str:
    return str({name: value for name, value in read.items() if name != "table"})


def find_differences(read: Event, table: Table, devices: list[int]) -> Iterator[str]:
    rows = {device: row for device, *row in read["table"]}
    for device in devices:
        if rows[device] != (expected := table[device].format_row()):
            yield f"expected {expected} for {device}, not {rows[device]}: {format_read(read)}"


class StaffChecks:
    def __init__(self, record: Record, timeline: ShiftTimeline) -> None:
        self.record = record
        self.timeline = timeline
        self.suspensions: list[Suspension] = []
        for event in record.select_events("staff_request", "suspension_known"):
            if event["event"] == "suspension_known":
                known_times = self.suspensions[-1].known_times
                for device in event["devices"]:
                    known_times.setdefault(device, event["t"])
            elif event.get("suspended"):
                self.suspensions.append(Suspension(event["target"]))
            elif event["operation"] == "set_suspended":
                self.suspensions[-1].end_time = event["t"]

    def check_assignment_durable(self) -> Iterator[str]:
        requests = self.record.select_events("staff_request")
        return (str(event) for event in requests if event["durable"] == event["is_disk_full"])

    def check_assignment_undone(self) -> Iterator[str]:
        """A restarted device has the latest request at once. One in doubt may have no holder."""
        for read in self.record.select_events("staff_restored"):
            version = self.timeline.get_latest_version(read["t"])
            request = version.request
            # A device that was off at a sign-in on a spare must end its own sign-in.
            device = read["device"] if read["device"] in version.table else request["target"]
            is_in_doubt = (
                read["damage"] in ("full", "both_corrupt") and request["operation"] == "sign_in"
            )
            has_holder = any(row[0] == device and row[1] for row in read["table"])
            if has_holder or not is_in_doubt:
                yield from self.find_restored_differences(read, version.table, device)

    def find_restored_differences(self, read: Event, table: Table, device: int) -> Iterator[str]:
        """Of a suspended device with a damaged table, only the suspension is promised."""
        if table[device].is_suspended and read["damage"] in ("full", "both_corrupt"):
            if not any(row[0] == device and row[3] for row in read["table"]):
                yield f"device {device} lost its suspension at {read['t']:.2f} s: {read['damage']}"
        else:
            yield from find_differences(read, table, [device])

    def check_assignment_awaited(self) -> Iterator[str]:
        """A node reports awaiting_assignments if both copies are lost, and not if one is whole."""
        for read in self.record.select_events("staff_restored"):
            request = self.timeline.get_latest_version(read["t"]).request
            if read["damage"] == "full" and request["device"] != read["device"]:
                # The suspension may have been stored before the disk was full.
                continue
            if read["awaiting"] != (read["damage"] in ("full", "both_corrupt")):
                yield format_read(read)

    def check_assignment_diverged(self) -> Iterator[str]:
        """Within 12 s, every device has the table that the requests lead to."""
        for read in self.record.select_events("staff_read"):
            table = self.timeline.get_latest_version(read["t"]).table
            yield from find_differences(read, table, list(table))

    def check_holder_attribution(self) -> Iterator[str]:
        """Each alert, and each exported frame, names its device's holder at that time."""
        times = {e["key"]: e["t"] for e in reversed([*self.record.select_events("alert_submit")])}
        records = {
            (show["sender"], times[show["key"]], show["sender_staff_id"], "an alert")
            for show in self.record.select_events("alert_show")
            if show["key"] in times
        }
        capture_times = {e["payload_hash"]: e["t"] for e in self.record.select_events("capture")}
        for file in self.record.select_events("export_video", "export_voice"):
            frame_times = (capture_times[h] for h in file["hashes"] if h in capture_times)
            records |= {(file["device"], t, file["staff_id"], file["event"]) for t in frame_times}
        for device, time, staff_id, kind in sorted(records):
            if device not in self.timeline.screens:
                expected = {a.staff_id for a in self.timeline.list_assignments(device, time)}
                if staff_id not in expected:
                    yield f"{kind} of {device} at {time:.2f} s has {staff_id!r}, not {expected}"

    def check_suspension_leak(self) -> Iterator[str]:
        """It shows no alert whose sender knew, and nothing at all once it knows itself."""
        submits = {e["key"]: e for e in reversed([*self.record.select_events("alert_submit")])}
        kinds = ("alert_show", "alert_urgent", "frame", "preview")
        for suspension in self.suspensions:
            for event in self.record.select_events(*kinds):
                if event["device"] != suspension.device or event["t"] > suspension.end_time:
                    continue
                submit = submits.get(event.get("key"))
                if suspension.is_known(event["device"], event["t"] - UNWATCH_TRAIL_S) or (
                    submit and suspension.is_known(submit["device"], submit["t"])
                ):
                    yield str(event)

    def check_suspension_speech(self) -> Iterator[str]:
        """Nobody hears what it says after the listener or the device itself knows."""
        ages = list(MediaChecks(self.record, self.timeline).get_ages(VOICE, "t"))
        for suspension in self.suspensions:
            for age_s, frame in ages:
                if frame["source"] == suspension.device and frame["t"] < suspension.end_time:
                    devices = (frame["device"], suspension.device)
                    if any(suspension.is_known(d, frame["t"] - age_s) for d in devices):
                        yield str(frame)

    def check_suspension_resumed(self) -> Iterator[str]:
        """A watch that lasts through a reinstatement gets video again."""
        media = MediaChecks(self.record, self.timeline)
        watches = media.find_watch_intervals()
        for event in self.record.select_events("suspension_end"):
            device, start, end = event["device"], event["t"], event["t"] + RESUME_TIMEOUT_S
            sources = {
                frame["source"]
                for frame in media.frames
                if frame["device"] == device and frame["type"] == VIDEO and start < frame["t"] < end
            }
            for source in watches.keys() - sources:
                if self.timeline.is_connected(device, source, start, end) and any(
                    d == device and first < start and end < last
                    for d, first, last in watches[source]
                ):
                    yield f"device {device} got no video of {source} after {start:.2f} s"
