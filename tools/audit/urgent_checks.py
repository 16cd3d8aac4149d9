"""The promises of the urgent_alerts event, for each subscriber."""

import math
from collections import defaultdict
from collections.abc import Iterator

from alert_checks import DEADLINE_S, AlertChecks
from record import Record
from timeline import Timeline

URGENT_DEADLINE_S = 1


class UrgentChecks:
    def __init__(self, record: Record, timeline: Timeline) -> None:
        self.record = record
        self.timeline = timeline
        self.alerts = AlertChecks(record, timeline)
        self.arrival_times: dict[tuple[int, tuple[int, int]], float] = {}
        for event in record.select_events("alert_urgent"):
            disk = timeline.get_disk(event["device"], event["t"])
            self.arrival_times.setdefault((event["key"], disk), event["t"])

    def check_urgent_missed(self) -> Iterator[str]:
        """The run resolves nothing, so each emergency in a log is also urgent."""
        for disk, shows in self.alerts.shows.items():
            for show in shows:
                device, key, time = disk[0], show["key"], show["t"]
                if (
                    show["emergency"]
                    and (key, disk) not in self.arrival_times
                    and self.timeline.is_connected(device, device, time, time + URGENT_DEADLINE_S)
                ):
                    yield f"device {device} showed emergency {key} at {time:.2f} s, never as urgent"

    def check_urgent_late(self) -> Iterator[str]:
        """Applies where the sender had been connected for DEADLINE_S, and stays connected."""
        for key, submit in self.alerts.submits.items():
            sender, start = submit["device"], submit["t"]
            for device in self.timeline.devices if submit["emergency"] else []:
                ends = self.timeline.find_window_ends(device, sender, start, URGENT_DEADLINE_S)
                if ends and self.timeline.is_connected(device, sender, start - DEADLINE_S, ends[0]):
                    disk = self.timeline.get_disk(device, start)
                    if (time := self.arrival_times.get((key, disk), math.inf)) > ends[0]:
                        yield (
                            f"emergency {key} of device {sender} at {start:.2f} s"
                            f" took {time - start:.2f} s to device {device}"
                        )

    def check_urgent_duplicate(self) -> Iterator[str]:
        keys: dict[int, set[int]] = defaultdict(set)
        for event in self.record.select_events("subscribe", "alert_urgent"):
            if event["event"] == "subscribe":
                keys[event["device"]].clear()
            elif event["key"] in keys[event["device"]] or not event["emergency"]:
                yield f"repeated in one subscription, or not an emergency: {event}"
            else:
                keys[event["device"]].add(event["key"])

    def check_urgent_backlog(self) -> Iterator[str]:
        events = self.record.select_events("backlog_urgent")
        return (str(event) for event in events if event["delay_s"] > URGENT_DEADLINE_S)
