"""The promises on roster changes, private speech and revocation."""

from collections.abc import Iterator

from record import Record
from roster import RECORDER_ID, is_private
from timeline import RosterTimeline


class RosterChecks:
    def __init__(self, record: Record, timeline: RosterTimeline) -> None:
        self.record = record
        self.timeline = timeline

    def check_roster_event(self) -> Iterator[str]:
        """Applies to each device that ran from the publication until the change was due."""
        change = self.timeline.roster_change
        events = list(self.record.select_events("roster_changed"))
        for device, due_time in self.timeline.roster_due_times.items():
            is_running = self.timeline.is_connected(device, device, change["start_time"], due_time)
            versions = {e["version"] for e in events if e["device"] == device and e["t"] < due_time}
            if is_running and change["version"] not in versions:
                yield f"device {device} had no event for the new roster by {due_time:.2f} s"

    def check_private_stored(self) -> Iterator[str]:
        """The recorder is not a member, so only its own calls may be on any disk."""
        talks = self.record.select_events("talk")
        own_calls = {talk["talkgroup"] for talk in talks if talk["device"] == RECORDER_ID}
        own_calls.add(f"call-{RECORDER_ID}")
        for event in self.record.select_events("stored_speech"):
            for name in event["talkgroups"]:
                if is_private(name) and not (event["device"] == RECORDER_ID and name in own_calls):
                    yield f"the disk of device {event['device']} has plaintext speech of {name}"

    def check_revocation_leak(self) -> Iterator[str]:
        """An alert's readers include its sender, so this covers both directions."""
        for event in self.record.select_events("revocation_alert"):
            if event["revoked"] in event["readers"] and len(event["readers"]) > 1:
                yield str(event)

    def check_revocation_recovery(self) -> Iterator[str]:
        events = self.record.select_events("revocation_recovery")
        return (str(event) for event in events if event["missing"])
