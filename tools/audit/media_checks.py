"""The video and voice promises. Each check yields one description for each violation."""

import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from media_client import VIDEO, VOICE, get_session_start
from record import Event, Record
from roster import PRIVATE_TALKGROUP, ZONES
from timeline import Timeline

MAX_AGE_S = {VIDEO: 1.5, VOICE: 0.4}
VIEWER_DEADLINE_S = 2
TALKER_DEADLINE_S = 1
UNWATCH_TRAIL_S = 0.1
LONG_OUTAGE_S = 5
MIN_SHOWN_SHARE = 0.5
# About 10 s of base video, or 1.5 s of voice.
MIN_DUE_COUNT = 75
# The loss order may be inverted for this long after the load changes.
SHED_DELAY_S = 2
SHED_TOLERANCE = 0.05

Watch = tuple[str, int]
# A class of frames, the device at which they are due, and their source.
Flow = tuple[str, int, int]


def get_watch(event: Event) -> Watch:
    return event["session"], event["source"]


def compute_device_shares(outcomes: dict[Flow, list[bool]]) -> dict[tuple[str, int], float]:
    """Returns the shown share for each class and device with at least MIN_DUE_COUNT frames."""
    totals: dict[tuple[str, int], list[bool]] = defaultdict(list)
    for (name, device, _), values in outcomes.items():
        totals[name, device] += values
    return {key: sum(x) / len(x) for key, x in totals.items() if len(x) >= MIN_DUE_COUNT}


class MediaChecks:
    def __init__(self, record: Record, timeline: Timeline) -> None:
        self.record = record
        self.timeline = timeline
        self.captures = {(e["device"], e["frame"]): e for e in record.select_events("capture")}
        self.frames = list(record.select_events("frame"))
        self.kills = list(record.select_events("kill"))
        # The events of each viewer and source, ending with the viewer's kill.
        self.watches: dict[Watch, list[Event]] = defaultdict(list)
        kinds = ("watch", "watch_reply", "unwatch", "unwatch_reply", "video_refused", "frame")
        for event in record.select_events(*kinds):
            if event.get("type") != VOICE:
                self.watches[get_watch(event)].append(event)
        for events in self.watches.values():
            events.append(self.find_next_kill(events[0]))

    @functools.cached_property
    def shown_frames(self) -> set[tuple[int, int, int]]:
        return {(f["device"], f["source"], f["frame"]) for f in self.frames if f["shown"]}

    def find_next_kill(self, event: Event) -> Event:
        """Finds the kill that ended the event's session, whose last events can trail it."""
        start_time = get_session_start(event["session"])
        return next(k for k in self.kills if k["device"] == event["device"] and k["t"] > start_time)

    def get_ages(self, media_type: int, field: str) -> Iterator[tuple[float, Event]]:
        for frame in self.frames:
            capture = self.captures.get((frame["source"], frame["frame"]))
            if capture and frame["type"] == media_type:
                yield frame[field] - capture["t"], frame

    def find_stale_frames(self, media_type: int) -> Iterator[str]:
        """Checks every frame's deadline, so a frame that is played later cannot be stale either."""
        for age_s, frame in self.get_ages(media_type, "deadline"):
            if age_s > MAX_AGE_S[media_type]:
                yield f"may be played {age_s * 1000:.1f} ms after its capture: {frame}"

    def check_video_stale(self) -> Iterator[str]:
        return self.find_stale_frames(VIDEO)

    def check_voice_stale(self) -> Iterator[str]:
        return self.find_stale_frames(VOICE)

    def check_media_corrupt(self) -> Iterator[str]:
        for frame in self.frames:
            capture = self.captures.get((frame["source"], frame["frame"]), {})
            if any(frame[name] != capture.get(name) for name in ("type", "layer", "checksum")):
                yield f"{frame} differs from {capture}"

    def check_video_undecodable(self) -> Iterator[str]:
        for events in self.watches.values():
            numbers = {-1}
            for event in events:
                if event["event"] == "unwatch_reply":
                    numbers = {-1}
                elif event["event"] == "frame":
                    if event["reference"] not in numbers:
                        yield f"the reference was not delivered: {event}"
                    numbers.add(event["frame"])

    def check_media_order(self) -> Iterator[str]:
        """A watch may restart at an earlier keyframe, up to the first frame after its reply."""
        for events in self.watches.values():
            last_number, pending_count, may_restart = 0, 0, False
            for event in events:
                if event["event"] in ("watch", "watch_reply"):
                    pending_count += 1 if event["event"] == "watch" else -1
                    may_restart = True
                elif event["event"] == "frame":
                    if event["frame"] <= last_number and not (
                        may_restart and event["reference"] < 0
                    ):
                        yield f"follows frame {last_number}: {event}"
                    last_number, may_restart = event["frame"], pending_count > 0
        last_numbers: dict[Watch, int] = {}
        for frame in (frame for frame in self.frames if frame["type"] == VOICE):
            if frame["frame"] <= last_numbers.get(get_watch(frame), 0):
                yield f"follows frame {last_numbers[get_watch(frame)]}: {frame}"
            last_numbers[get_watch(frame)] = frame["frame"]

    def check_media_leak(self) -> Iterator[str]:
        for events in self.watches.values():
            end_time, pending_count = -math.inf, 0
            for event in events:
                if event["event"] in ("watch", "watch_reply"):
                    pending_count += 1 if event["event"] == "watch" else -1
                    end_time = math.inf
                elif event["event"] == "unwatch_reply" and pending_count == 0:
                    end_time = event["t"] + UNWATCH_TRAIL_S
                elif event["event"] == "frame" and event["t"] > end_time:
                    yield f"not watched: {event}"
        for frame in (frame for frame in self.frames if frame["type"] == VOICE):
            device, talkgroup = frame["device"], frame["talkgroup"]
            capture_time = frame["deadline"] - MAX_AGE_S[VOICE]
            if not any(self.timeline.get_memberships(device, talkgroup, capture_time)):
                yield f"not in the talkgroup: {frame}"

    def find_waits(self, is_refusal_sufficient: bool) -> Iterator[tuple[Event, Event]]:
        """Yields the first and last event of each wait of a viewer that reads promptly."""
        for events in self.watches.values():
            if any(event.get("slow") for event in events):
                continue
            start: Event | None = None
            is_watching = False
            for event in events:
                kind = event["event"]
                is_refusal = is_refusal_sufficient and kind == "video_refused"
                if kind == "watch" and not is_watching:
                    start, is_watching = event, True
                elif is_watching and (
                    is_refusal or event.get("shown") or kind in ("unwatch", "kill")
                ):
                    if start:
                        yield start, event
                    start = event if kind == "frame" else None
                    is_watching = kind not in ("unwatch", "kill")

    def check_video_silent_refusal(self) -> Iterator[str]:
        for start, end in self.find_waits(is_refusal_sufficient=True):
            wait_s = self.timeline.get_running_time(start["device"], start["t"], end["t"])
            if wait_s > VIEWER_DEADLINE_S:
                yield f"no frame or refusal for {wait_s:.2f} s after {start}"

    def check_media_progress(self) -> Iterator[str]:
        """Media must flow, because refusing everything would pass the other checks."""
        shares = self.get_shown_shares(0, math.inf)
        for name in ("base", "voice"):
            if shares.get(name, 0) < MIN_SHOWN_SHARE:
                yield f"only {shares.get(name, 0):.3f} of {name} frames were shown while connected"

    def check_viewer_progress(self) -> Iterator[str]:
        """Each viewer counts by itself, because the total hides one that is starved."""
        for (name, device, source), share in self.get_viewer_shares().items():
            if share < MIN_SHOWN_SHARE:
                yield f"device {device} was shown only {share:.3f} of {source}'s {name} frames"

    def get_viewer_shares(self) -> dict[Flow, float]:
        """Leaves out the shortage, in which a feed may be refused, and flows with few frames."""
        shortage = next(self.record.select_events("shortage_end"))
        outcomes = self.get_outcomes(0, shortage["start_time"])
        for flow, values in self.get_outcomes(shortage["t"], math.inf).items():
            outcomes[flow] += values
        return {
            flow: sum(values) / len(values)
            for flow, values in sorted(outcomes.items())
            if flow[0] != "enhancement" and len(values) >= MIN_DUE_COUNT
        }

    def find_long_outages(self) -> Iterator[bool]:
        """For each wait of LONG_OUTAGE_S while connected, yields whether it met the shortage."""
        shortage = next(self.record.select_events("shortage_end"))
        for start, end in self.find_waits(is_refusal_sufficient=False):
            viewer, source = start["device"], start["source"]
            times = self.timeline.find_window_ends(viewer, source, start["t"], LONG_OUTAGE_S)
            if times and times[0] < end["t"]:
                yield start["t"] < shortage["t"] and end["t"] > shortage["start_time"]

    def check_video_outage(self) -> Iterator[str]:
        """Outside the shortage, no refusal excuses a connected viewer's wait of LONG_OUTAGE_S."""
        shortage = next(self.record.select_events("shortage_end"))
        for start, end in self.find_waits(is_refusal_sufficient=False):
            for first, last in (
                (start["t"], min(end["t"], shortage["start_time"])),
                (max(start["t"], shortage["t"]), end["t"]),
            ):
                pair = start["device"], start["source"]
                if any(
                    t < last for t in self.timeline.find_window_ends(*pair, first, LONG_OUTAGE_S)
                ):
                    yield f"no frame from {first:.2f} to {last:.2f} s after {start}"

    def check_talk_silent_refusal(self) -> Iterator[str]:
        presses: dict[str, Event] = {}
        waits = []
        for event in self.record.select_events("talk", "end_talk", "talk_granted", "talk_refused"):
            if press := presses.pop(event["session"], None):
                waits.append((press, event))
            if event["event"] == "talk":
                presses[event["session"]] = event
        waits += [(press, self.find_next_kill(press)) for press in presses.values()]
        for press, end in waits:
            wait_s = self.timeline.get_running_time(press["device"], press["t"], end["t"])
            if wait_s > TALKER_DEADLINE_S:
                yield f"no grant or refusal for {wait_s:.2f} s after {press}"

    def check_shed_order(self) -> Iterator[str]:
        shares = self.get_shortage_shares()
        for lower, higher in itertools.combinations(shares, 2):
            if shares[lower] > shares[higher] + SHED_TOLERANCE:
                yield f"{lower} got {shares[lower]:.3f}, but {higher} only {shares[higher]:.3f}"

    def check_viewer_shed_order(self) -> Iterator[str]:
        """The loss order holds at each device, over all that is due there."""
        shortage = next(self.record.select_events("shortage_end"))
        outcomes = self.get_outcomes(shortage["start_time"] + SHED_DELAY_S, shortage["t"])
        shares = compute_device_shares(outcomes)
        for device in self.timeline.devices:
            for lower, higher in itertools.combinations(("enhancement", "base", "voice"), 2):
                low, high = shares.get((lower, device), 0), shares.get((higher, device), 1)
                if low > high + SHED_TOLERANCE:
                    yield f"device {device} got {low:.3f} of {lower}, but {high:.3f} of {higher}"

    def check_listener_progress(self) -> Iterator[str]:
        """Each listener hears each kind of talkgroup, which its total for a talker could hide."""
        shortage = next(self.record.select_events("shortage_end"))
        change_time = next(self.record.select_events("roster_published"))["t"]
        periods = [("emergency-", shortage["start_time"], shortage["t"])]
        periods += [(prefix, 0, math.inf) for prefix in ("emergency-", "call-", PRIVATE_TALKGROUP)]
        periods += [(name, change_time, math.inf) for name in (*ZONES, PRIVATE_TALKGROUP)]
        for prefix, start, end in periods:
            shares = compute_device_shares(self.get_outcomes(start, end, prefix))
            for (_, device), share in shares.items():
                if share < MIN_SHOWN_SHARE:
                    yield f"device {device} played {share:.3f} of {prefix} from {start:.1f} s"

    def get_shortage_shares(self) -> dict[str, float]:
        event = next(self.record.select_events("shortage_end"))
        return self.get_shown_shares(event["start_time"] + SHED_DELAY_S, event["t"])

    def get_shown_shares(self, start_time: float, end_time: float) -> dict[str, float]:
        """For each class from the lowest, frames shown over frames due at connected devices."""
        totals: dict[str, list[bool]] = {"enhancement": [], "base": [], "voice": []}
        for (name, _, _), values in self.get_outcomes(start_time, end_time).items():
            totals[name] += values
        return {name: sum(values) / len(values) for name, values in totals.items() if values}

    def get_outcomes(
        self, start_time: float, end_time: float, talkgroup_prefix: str = ""
    ) -> dict[Flow, list[bool]]:
        """For each flow, whether each frame that was due at the connected device was shown."""
        shown, watches = self.shown_frames, self.find_watch_intervals()
        outcomes: dict[Flow, list[bool]] = defaultdict(list)
        for (source, number), capture in self.captures.items():
            start, end = capture["t"] - 1, capture["t"] + 1
            if not start_time <= capture["t"] <= end_time:
                continue
            if not capture.get("talkgroup", "").startswith(talkgroup_prefix):
                continue
            if capture["type"] == VOICE:
                name, talkgroup = "voice", capture["talkgroup"]
                devices = [
                    device
                    for device in self.timeline.devices
                    if all(self.timeline.get_memberships(device, talkgroup, capture["t"]))
                ]
            else:
                name = "enhancement" if capture["layer"] else "base"
                devices = [d for d, first, last in watches[source] if first < start and end < last]
            for device in devices:
                if device != source and self.timeline.is_connected(device, source, start, end):
                    outcomes[name, device, source].append((device, source, number) in shown)
        return outcomes

    def find_watch_intervals(self) -> dict[int, list[tuple[int, float, float]]]:
        """For each source, its prompt viewers' devices with the start and end of each watch."""
        intervals = defaultdict(list)
        for (_, source), events in self.watches.items():
            start_time = math.inf
            for event in events:
                if event["event"] == "watch" and not event["slow"]:
                    start_time = min(start_time, event["t"])
                elif event["event"] in ("unwatch", "kill"):
                    intervals[source].append((event["device"], start_time, event["t"]))
                    start_time = math.inf
        return intervals
