"""The promises on footage and exports, for each camera."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from media_client import VIDEO
from record import Event, Record
from roster import RECORDER_ID
from timeline import Timeline

# Twice the documented interval between syncs of a clip.
SYNC_MARGIN_S = 1


class EvidenceChecks:
    def __init__(self, record: Record, timeline: Timeline) -> None:
        self.record = record
        self.timeline = timeline
        export_time = next(record.select_events("export_row"))["t"]
        self.earlier_captures = [e for e in record.select_events("capture") if e["t"] < export_time]
        self.captures = [e for e in self.earlier_captures if e["type"] == VIDEO]
        self.export_counts = Counter(
            (video["device"], payload_hash)
            for video in record.select_events("export_video")
            for payload_hash in video["hashes"]
        )

    def list_due_captures(self, media_type: int = VIDEO) -> list[Event]:
        """Lists the frames that a running source's node could sync, to a disk that was kept."""
        timeline, captures = self.timeline, []
        keyframe_times: dict[int, float] = defaultdict(float)
        for capture in (e for e in self.earlier_captures if e["type"] == media_type):
            source, start, end = capture["device"], capture["t"], capture["t"] + SYNC_MARGIN_S
            if capture.get("is_keyframe") or media_type != VIDEO:
                keyframe_times[source] = start
            # A picture needs its keyframe, which the node must request at its first sync.
            decodable_time = max(keyframe_times[source], start - SYNC_MARGIN_S)
            if (
                timeline.is_connected(source, source, start, end)
                and not timeline.is_disk_full(source, decodable_time, end)
                and timeline.get_disk(source, start) == timeline.get_final_disk(source)
            ):
                captures.append(capture)
        return captures

    def check_footage_lost(self) -> Iterator[str]:
        runs: dict[int, list[list[Event]]] = defaultdict(list)
        for capture in self.list_due_captures():
            if not self.export_counts[capture["device"], capture["payload_hash"]]:
                source_runs = runs[capture["device"]]
                if not source_runs or source_runs[-1][-1]["t"] < capture["t"] - 1:
                    source_runs.append([])
                source_runs[-1].append(capture)
        for source, source_runs in runs.items():
            for run in source_runs:
                period = f"{run[0]['t']:.2f} to {run[-1]['t']:.2f} s"
                yield f"the export lacks {len(run)} frames of device {source} from {period}"

    def check_footage_corrupt(self) -> Iterator[str]:
        captured = Counter((e["device"], e["payload_hash"]) for e in self.captures)
        for source, payload_hash in self.export_counts - captured:
            yield f"exported frame {payload_hash} of device {source} is altered or repeated"

    def check_export_incomplete(self) -> Iterator[str]:
        rows = self.record.select_events("export_row")
        counts = Counter(row["subject"] for row in rows if row["kind"] == "alert")
        log = next(e for e in self.record.select_events("final_log") if e["device"] == RECORDER_ID)
        for entry in log["entries"]:
            if counts[entry["id"]] != 1:
                yield f"the export has {counts[entry['id']]} rows for alert {entry['key']}"
