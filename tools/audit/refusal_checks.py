"""What must be refused, what must never be, and whether each viewer's reason is true."""

import math
from collections.abc import Iterator

from media_checks import MediaChecks
from record import Event, Record
from roster import EMERGENCY_CHANNELS
from timeline import Interval, Timeline

# A reason may lag its cause by this long.
REASON_LAG_S = 5


class RefusalChecks:
    def __init__(self, record: Record, timeline: Timeline) -> None:
        self.record = record
        self.timeline = timeline
        self.shortage = next(record.select_events("shortage_end"))

    def check_request_refusal(self) -> Iterator[str]:
        events = self.record.select_events("refusal")
        return (str(event) for event in events if event["reason"] != event["expected_reason"])

    def check_emergency_refused(self) -> Iterator[str]:
        """On a shared talkgroup, only another emergency may take the floor."""
        presses: dict[str, Event] = {}
        for event in self.record.select_events("talk", "talk_refused"):
            if event["event"] == "talk":
                presses[event["session"]] = event
            elif event["talkgroup"] in EMERGENCY_CHANNELS or (
                presses[event["session"]]["emergency"]
                and event["reason"] not in ("busy", "preempted")
            ):
                yield str(event)

    def check_refusal_reason(self) -> Iterator[str]:
        """A reason is in force until the next frame, the next reason or the end of the watch."""
        for events in MediaChecks(self.record, self.timeline).watches.values():
            is_slow = any(event.get("slow") for event in events)
            refusal: Event | None = None
            for event in events:
                if event["event"] in ("video_refused", "frame", "unwatch_reply", "kill"):
                    if refusal and not self.is_reason_true(refusal, event["t"], is_slow):
                        yield f"in force until {event['t']:.2f} s: {refusal}"
                    refusal = event if event["event"] == "video_refused" else None

    def is_reason_true(self, refusal: Event, end_time: float, is_slow: bool) -> bool:
        viewer, reason, time = refusal["device"], refusal["reason"], refusal["t"]
        if reason == "slow_client":
            running_s = self.timeline.get_running_time(viewer, time - REASON_LAG_S, time)
            return is_slow or not math.isclose(running_s, REASON_LAG_S)
        false_intervals: list[Interval]
        if reason == "waiting_for_keyframe":
            # It is true after any lost base frame, but a keyframe or another reason must follow.
            running_intervals = self.timeline.intervals[viewer, viewer]
            false_intervals = [(max(start, time), end) for start, end in running_intervals]
        elif reason in ("not_publishing", "unreachable"):
            false_intervals = self.timeline.intervals[viewer, refusal["source"]]
        elif reason == "no_airtime":
            false_intervals = []
            for start, end in self.timeline.intervals[viewer, viewer]:
                false_intervals.append((start, min(end, self.shortage["start_time"])))
                false_intervals.append((max(start, self.shortage["t"]), end))
        else:
            return False
        # A slow client's timestamps do not show when the node sent the reason.
        return is_slow or not any(
            max(start + REASON_LAG_S, time) < min(end, end_time) for start, end in false_intervals
        )
