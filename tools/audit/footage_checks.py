"""The promises on exported speech, photos, missing footage and signatures."""

from collections import Counter
from collections.abc import Iterator

from evidence_checks import SYNC_MARGIN_S, EvidenceChecks
from media_client import VOICE
from record import Event, Record
from roster import RECORDER_ID, is_private
from timeline import Timeline


class FootageChecks:
    def __init__(self, record: Record, timeline: Timeline) -> None:
        self.record = record
        self.timeline = timeline
        self.speech_counts = Counter(
            (file["device"], payload_hash)
            for file in record.select_events("export_voice")
            for payload_hash in file["hashes"]
        )

    def list_due_speech(self) -> list[Event]:
        """Leaves out frames that a refusal may have overtaken, which the node discards."""
        refusals = list(self.record.select_events("talk_refused"))
        return [
            capture
            for capture in EvidenceChecks(self.record, self.timeline).list_due_captures(VOICE)
            if not is_private(capture["talkgroup"])
            and not any(
                e["session"] == capture["session"] and 0 < e["t"] - capture["t"] < SYNC_MARGIN_S
                for e in refusals
            )
        ]

    def check_speech_lost(self) -> Iterator[str]:
        due = self.list_due_speech()
        return (str(e) for e in due if not self.speech_counts[e["device"], e["payload_hash"]])

    def check_speech_corrupt(self) -> Iterator[str]:
        """The export has only captured frames, once each, and no private ones of other devices."""
        allowed = Counter(
            (e["device"], e["payload_hash"])
            for e in self.record.select_events("capture")
            if e["type"] == VOICE
            and (not is_private(e["talkgroup"]) or e["talkgroup"] == f"call-{RECORDER_ID}")
        )
        for source, payload_hash in self.speech_counts - allowed:
            yield f"exported frame {payload_hash} of {source} is altered, repeated or private"

    def check_photo_lost(self) -> Iterator[str]:
        exported = {(e["device"], e["hash"]) for e in self.record.select_events("export_photo")}
        fetched = {(e["subject"], e["hash"]) for e in self.record.select_events("photo_fetch")}
        for photo in self.record.select_events("photo"):
            if (photo["device"], photo["hash"]) not in exported:
                yield f"not in the export: {photo}"
            if (photo["subject"], photo["hash"]) not in fetched:
                yield f"not returned by get_photo: {photo}"

    def check_export_pending(self) -> Iterator[str]:
        events = self.record.select_events("early_export")
        return (str(event) for event in events if "pending" not in event["kinds"])

    def check_export_signature(self) -> Iterator[str]:
        events = self.record.select_events("changed_export")
        return (str(event) for event in events if event["is_verified"])
