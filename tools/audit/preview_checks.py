"""The promises on previews and restricted video."""

import math
from collections import defaultdict
from collections.abc import Iterator

from media_checks import MAX_AGE_S, UNWATCH_TRAIL_S, MediaChecks, Watch, get_watch
from media_client import VIDEO
from record import Event, Record
from timeline import Timeline

# No rate is documented.
PREVIEW_TIMEOUT_S = 5


class PreviewChecks:
    def __init__(self, record: Record, timeline: Timeline) -> None:
        self.record = record
        self.timeline = timeline
        captures = record.select_events("preview_capture")
        self.captures = {(e["device"], e["frame"]): e for e in captures}
        self.previews = list(record.select_events("preview"))

    def get_capture(self, preview: Event) -> Event:
        return self.captures.get((preview["source"], preview["frame"]), {})

    def check_preview_stale(self) -> Iterator[str]:
        for preview in self.previews:
            age_s = preview["deadline"] - self.get_capture(preview).get("t", math.inf)
            if age_s > MAX_AGE_S[VIDEO]:
                yield f"may be shown {age_s * 1000:.1f} ms after its capture: {preview}"

    def check_preview_corrupt(self) -> Iterator[str]:
        return (
            str(p) for p in self.previews if p["checksum"] != self.get_capture(p).get("checksum")
        )

    def check_preview_order(self) -> Iterator[str]:
        """The order starts again at each watch."""
        last_numbers: dict[Watch, int] = {}
        for event in self.record.select_events("watch_reply", "preview"):
            number = event.get("frame", 0)
            if number and number <= last_numbers.get(get_watch(event), 0):
                yield f"follows preview {last_numbers[get_watch(event)]}: {event}"
            last_numbers[get_watch(event)] = number

    def check_preview_leak(self) -> Iterator[str]:
        """Only a client that opted in gets a request, or a preview of a feed that it watches."""
        requests = self.record.select_events("preview_request")
        yield from (str(event) for event in requests if not event["has_previews"])
        end_times: dict[Watch, float] = defaultdict(float)
        pending_counts: dict[Watch, int] = defaultdict(int)
        for event in self.record.select_events("watch", "watch_reply", "unwatch_reply", "preview"):
            watch, kind = get_watch(event), event["event"]
            if kind == "watch":
                pending_counts[watch] += 1
                end_times[watch] = math.inf if event.get("previews") else 0
            elif kind == "watch_reply":
                pending_counts[watch] -= 1
            elif kind == "unwatch_reply" and not pending_counts[watch]:
                end_times[watch] = min(end_times[watch], event["t"] + UNWATCH_TRAIL_S)
            elif kind == "preview" and event["t"] > end_times[watch]:
                yield f"not requested: {event}"

    def list_refused_periods(self) -> list[tuple[Event, bool]]:
        """Lists each long refusal between two ends that opted in, and whether it had a preview."""
        publishers = self.record.select_events("publish")
        source_ids = {event["device"] for event in publishers if event.get("previews")}
        show_times: dict[Watch, list[float]] = defaultdict(list)
        for preview in (preview for preview in self.previews if preview["shown"]):
            show_times[get_watch(preview)].append(preview["t"])
        periods = []
        for watch, events in MediaChecks(self.record, self.timeline).watches.items():
            if watch[1] not in source_ids or events[0].get("slow") or not events[0].get("previews"):
                continue
            start: Event | None = None
            for event in events:
                if event.get("reason") == "no_airtime":
                    start = start or event
                elif start and event["event"] in ("video_refused", "frame", "unwatch", "kill"):
                    ends = self.timeline.find_window_ends(
                        start["device"], start["source"], start["t"], PREVIEW_TIMEOUT_S
                    )
                    if ends and ends[0] < event["t"]:
                        times = show_times[watch]
                        periods.append((start, any(start["t"] < t < event["t"] for t in times)))
                    start = None
        return periods

    def check_preview_progress(self) -> Iterator[str]:
        """Previews must flow, because sending none would pass the other checks."""
        if not any(preview["shown"] for preview in self.previews):
            yield "no preview was shown"
        for refusal, has_preview in self.list_refused_periods():
            if not has_preview:
                yield f"no preview during a refusal of over {PREVIEW_TIMEOUT_S} s: {refusal}"

    def check_restricted_leak(self) -> Iterator[str]:
        """Once every node has the restriction, no guard gets a frame or a preview."""
        start_time = next(self.record.select_events("video_restricted"))["t"] + UNWATCH_TRAIL_S
        for event in self.record.select_events("frame", "preview"):
            is_guard = event["device"] not in self.timeline.screens
            if is_guard and event["t"] > start_time and "talkgroup" not in event:
                yield str(event)
