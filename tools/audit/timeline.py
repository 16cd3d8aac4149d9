"""Who was running and connected, and when, derived from the faults in a record."""

import abc
import math
from collections import defaultdict

from record import Record

ROSTER_DEADLINE_S = 5

Interval = tuple[float, float]


def find_components(running: set[int], links: set[tuple[int, int]]) -> list[set[int]]:
    """Only links that work both ways count."""
    components = [{device} for device in running]
    for first, second in links:
        if (second, first) in links:
            joined = [group for group in components if first in group or second in group]
            if len(joined) == 2:
                joined[0] |= joined[1]
                components.remove(joined[1])
    return components


class Timeline(abc.ABC):
    def __init__(self, record: Record) -> None:
        venue = next(record.select_events("venue"))
        self.talkgroups: dict[int, list[str]] = dict(venue["talkgroups"])
        self.devices = list(self.talkgroups)
        self.screens = set(venue["screens"])
        self.neighbors: dict[int, set[int]] = defaultdict(set)
        self.disk_loss_times: dict[int, list[float]] = defaultdict(list)
        for event in record.select_events("disk_lost"):
            self.disk_loss_times[event["device"]].append(event["t"])
        self.full_disk_intervals: dict[int, list[Interval]] = defaultdict(list)
        for event in record.select_events("disk_full", "disk_freed"):
            full = self.full_disk_intervals[event["device"]]
            is_start = event["event"] == "disk_full"
            full.append((event["t"], math.inf) if is_start else (full.pop()[0], event["t"]))
        self.final_log_time = next(record.select_events("final_log"))["t"]
        self.stalls = [(e["t"] - e["lag_s"], e["t"]) for e in record.select_events("lag")]
        # The intervals of a device with itself are those in which it was running.
        self.intervals: dict[tuple[int, int], list[Interval]] = defaultdict(list)
        running: set[int] = set()
        links: set[tuple[int, int]] = set()
        start_times: dict[tuple[int, int], float] = {}
        # A suspended device forwards, but nothing is due at it or from it.
        suspended: set[int] = set()
        kinds = ("links", "up", "resume", "kill", "pause", "suspension_start", "suspension_end")
        for event in record.select_events(*kinds):
            if event["event"] == "links":
                links = {(sender, receiver) for sender, receiver in event["links"]}
                for sender, receiver in links:
                    self.neighbors[receiver].add(sender)
            elif event["event"].startswith("suspension_"):
                suspended ^= {event["device"]}
            elif event["event"] in ("up", "resume"):
                running.add(event["device"])
            else:
                running.discard(event["device"])
            groups = [group - suspended for group in find_components(running, links)]
            pairs = {(first, second) for group in groups for first in group for second in group}
            for pair in start_times.keys() - pairs:
                self.intervals[pair].append((start_times.pop(pair), event["t"]))
            start_times |= {pair: event["t"] for pair in pairs - start_times.keys()}

    @abc.abstractmethod
    def get_memberships(self, device: int, talkgroup: str, time: float) -> list[bool]:
        """For each state that the device may have within 1 s of time, whether it is a member."""

    def is_disk_full(self, device: int, start_time: float, end_time: float) -> bool:
        """Returns whether the disk was full at any time in the range."""
        intervals = self.full_disk_intervals[device]
        return any(start < end_time and start_time < end for start, end in intervals)

    def get_disk(self, device: int, time: float) -> tuple[int, int]:
        """Identifies the disk that the device had at that time."""
        return device, sum(loss_time <= time for loss_time in self.disk_loss_times[device])

    def find_window_ends(
        self, first: int, second: int, earliest_time: float, duration_s: float
    ) -> list[float]:
        """For each connected interval, when it has lasted duration_s after earliest_time.

        Stalls of the clients' process do not count, because it records nothing during them.
        """
        window_ends = []
        for start, end in self.intervals[first, second]:
            start = max(start, earliest_time)
            window_end = start + duration_s
            for stall_start, stall_end in self.stalls if window_end <= end else []:
                if stall_start > window_end:
                    break
                window_end += max(0, stall_end - max(start, stall_start))
            if window_end <= end:
                window_ends.append(window_end)
        return window_ends

    def get_running_time(self, device: int, start_time: float, end_time: float) -> float:
        """Returns the longest run of the device within the range, less its client's stalls."""
        longest_s = 0.0
        for interval in self.intervals[device, device]:
            start, end = max(interval[0], start_time), min(interval[1], end_time)
            if end - start > longest_s:
                stall_s = sum(
                    max(0, min(end, last) - max(start, first)) for first, last in self.stalls
                )
                longest_s = max(longest_s, end - start - stall_s)
        return longest_s

    def is_connected(self, first: int, second: int, start_time: float, end_time: float) -> bool:
        intervals = self.intervals[first, second]
        return any(start <= start_time and end_time <= end for start, end in intervals)

    def get_final_disk(self, device: int) -> tuple[int, int]:
        """Ignores the final stages, which replace disks after the final logs have been read."""
        return self.get_disk(device, self.final_log_time)


class RosterTimeline(Timeline):
    """Talkgroups change once, by a published roster."""

    def __init__(self, record: Record) -> None:
        super().__init__(record)
        self.roster_change = next(record.select_events("roster_published"))
        self.changed_talkgroups: dict[int, list[str]] = dict(self.roster_change["talkgroups"])
        origin, time = self.roster_change["device"], self.roster_change["t"]
        self.roster_due_times = {
            device: min([math.inf, *self.find_window_ends(device, origin, time, ROSTER_DEADLINE_S)])
            for device in self.devices
        }

    def get_memberships(self, device: int, talkgroup: str, time: float) -> list[bool]:
        rosters = []
        if time < self.roster_due_times[device]:
            rosters.append(self.talkgroups)
        if time > self.roster_change["start_time"] - 1:
            rosters.append(self.changed_talkgroups)
        return [talkgroup in roster[device] for roster in rosters]
