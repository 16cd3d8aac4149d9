"""For each check, a corruption of a record that the check must detect."""

from collections.abc import Callable
from typing import Any

from media_client import PREVIEW, VIDEO, VOICE
from record import Event
from roster import ADDED_MEMBER_ID, PRIVATE_TALKGROUP, RECORDER_ID, SCREEN_IDS

Corruption = Callable[[list[Event]], list[Event]]


def find_indexes(events: list[Event], kind: str, fields: Event) -> list[int]:
    return [
        index
        for index, event in enumerate(events)
        if event["event"] == kind and fields.items() <= event.items()
    ]


def change_event(kind: str, change: Callable[[Event], Event], **fields: Any) -> Corruption:
    """Changes the last event that has these fields."""

    def corrupt(events: list[Event]) -> list[Event]:
        index = find_indexes(events, kind, fields)[-1]
        return [*events[:index], events[index] | change(events[index]), *events[index + 1 :]]

    return corrupt


def repeat_event(kind: str, **fields: Any) -> Corruption:
    def corrupt(events: list[Event]) -> list[Event]:
        index = find_indexes(events, kind, fields)[-1]
        copy = events[index] | {"t": events[index]["t"] + 1e-9}
        return [*events[: index + 1], copy, *events[index + 1 :]]

    return corrupt


def remove_events(*kinds: str, **fields: Any) -> Corruption:
    return lambda events: [
        e for e in events if not (e["event"] in kinds and fields.items() <= e.items())
    ]


def delay_last_alert(kind: str) -> Corruption:
    """Delays by 7 s the last alert's events of this kind, except its first show."""

    def corrupt(events: list[Event]) -> list[Event]:
        key = max(events[index]["key"] for index in find_indexes(events, "alert_saved", {}))
        indexes = find_indexes(events, kind, {"key": key})[kind == "alert_show" :]
        delayed = [e | {"t": e["t"] + 7} if i in indexes else e for i, e in enumerate(events)]
        return sorted(delayed, key=lambda event: event["t"])

    return corrupt


def swap_alerts(events: list[Event]) -> list[Event]:
    last = events[find_indexes(events, "alert_show", {"late": False})[-1]]
    fields = {name: last[name] for name in ("device", "sender")}
    indexes = find_indexes(events, "alert_show", fields)
    swapped = list(events)
    swapped[indexes[-2]], swapped[indexes[-1]] = events[indexes[-1]], events[indexes[-2]]
    return swapped


def mark_shows_late(events: list[Event]) -> list[Event]:
    indexes = set(find_indexes(events, "alert_show", {})[-20:])
    return [e | {"late": True} if index in indexes else e for index, e in enumerate(events)]


def report_current_at_start(events: list[Event]) -> list[Event]:
    return [e | {"event": "alerts_current"} if e["event"] == "up" else e for e in events]


def lose_voice_in_shortage(events: list[Event]) -> list[Event]:
    """Extends the shortage to the start of the run, so that it contains some video."""
    extended = change_event("shortage_end", lambda e: {"start_time": 0})(events)
    return remove_events("frame", type=VOICE)(extended)


def add_unexported_frame(events: list[Event]) -> list[Event]:
    """Attributes a frame from about 3 s before the final logs to a device without a camera."""
    end_index = find_indexes(events, "final_log", {})[0]
    index = find_indexes(events[:end_index], "capture", {"type": VIDEO})[-270]
    return [*events[:index], events[index] | {"device": SCREEN_IDS[0]}, *events[index:]]


def report_no_airtime(events: list[Event]) -> list[Event]:
    """Replaces every video frame of one screen."""
    indexes = set(find_indexes(events, "frame", {"device": RECORDER_ID, "type": VIDEO}))
    refusal = {"event": "video_refused", "reason": "no_airtime"}
    return [e | refusal if index in indexes else e for index, e in enumerate(events)]


def freeze_screen(events: list[Event]) -> list[Event]:
    """Removes one screen's video for 7 s of every 20 s, which leaves it over half of the frames."""
    indexes = set(find_indexes(events, "frame", {"device": RECORDER_ID, "type": VIDEO}))
    return [e for index, e in enumerate(events) if index not in indexes or e["t"] % 20 > 7]


def remove_first_entry(log: Event) -> Event:
    return {"entries": log["entries"][1:]}


def restore_earlier_table(operation: str) -> Corruption:
    """Gives a restarted device the table from before its request."""

    def corrupt(events: list[Event]) -> list[Event]:
        restart_indexes = find_indexes(events, "staff_restored", {"damage": "keep"})
        for index in restart_indexes:
            request = events[find_indexes(events[:index], "staff_request", {})[-1]]
            if request["operation"] == operation:
                table = events[find_indexes(events[:index], "staff_read", {})[-1]]["table"]
                return [*events[:index], events[index] | {"table": table}, *events[index + 1 :]]
        return events

    return corrupt


def deliver_in_suspension(kind: str, role: str, **fields: Any) -> Corruption:
    """Moves an event into the last suspension, with the suspended device in that role."""

    def corrupt(events: list[Event]) -> list[Event]:
        index = find_indexes(events, "staff_request", {"suspended": False})[-1]
        change = {"t": events[index]["t"] - 0.01, role: events[index]["target"]}
        event = events[find_indexes(events, kind, fields)[-1]] | change
        capture = event | {"event": "capture", "device": event.get("source")}
        return [*events[:index], capture, event, *events[index:], capture]

    return corrupt


def deliver_restricted_preview(events: list[Event]) -> list[Event]:
    return [*events, events[-1] | {"event": "preview", "device": 1, "source": 2, "type": PREVIEW}]


CORRUPTIONS: dict[str, Corruption] = {
    "alert_saved_early": change_event("alert_saved", lambda e: {"disks": [e["device"], 1]}),
    "alert_not_saved": delay_last_alert("alert_saved"),
    "alert_missed": delay_last_alert("alert_show"),
    "alert_lost": change_event("final_log", remove_first_entry),
    "alert_duplicate": repeat_event("alert_show"),
    "alert_id": change_event("alert_show", lambda e: {"id": e["id"] + "0"}),
    "alert_content": change_event("alert_show", lambda e: {"text": e["text"][1:]}),
    "alert_order": swap_alerts,
    "alert_true_order": mark_shows_late,
    "alert_current": report_current_at_start,
    "video_stale": change_event("frame", lambda e: {"deadline": e["t"] + 1.5}, type=VIDEO),
    "voice_stale": change_event("frame", lambda e: {"deadline": e["t"] + 0.4}, type=VOICE),
    "media_corrupt": change_event("frame", lambda e: {"checksum": e["checksum"] ^ 1}),
    "video_undecodable": change_event("frame", lambda e: {"reference": e["frame"] + 1}, type=VIDEO),
    "media_order": repeat_event("frame", type=VIDEO),
    "media_leak": change_event("frame", lambda e: {"source": 99}, type=VIDEO),
    "video_silent_refusal": remove_events("video_refused"),
    "media_progress": remove_events("frame"),
    "viewer_progress": remove_events("frame", device=SCREEN_IDS[1], type=VIDEO),
    "video_outage": freeze_screen,
    "talk_silent_refusal": remove_events("talk_granted"),
    "shed_order": lose_voice_in_shortage,
    "alert_durable": change_event("alert_show", lambda e: {"stored": False}, durable=True),
    "alert_holder": change_event("alert_show", lambda e: {"sender_name": "Another holder"}),
    "urgent_missed": remove_events("alert_urgent", device=SCREEN_IDS[0]),
    "urgent_late": remove_events("alert_urgent", device=SCREEN_IDS[0]),
    "urgent_duplicate": repeat_event("alert_urgent"),
    "urgent_backlog": change_event("fault", lambda e: {"event": "backlog_urgent", "delay_s": 1.1}),
    "viewer_shed_order": lose_voice_in_shortage,
    "listener_progress": remove_events(
        "frame", talkgroup=PRIVATE_TALKGROUP, device=ADDED_MEMBER_ID
    ),
    "request_refusal": change_event(
        "refusal", lambda e: {"reason": None}, reason="request_id_reused"
    ),
    "refusal_reason": report_no_airtime,
    "emergency_refused": change_event(
        "talk_granted", lambda e: {"event": "talk_refused", "talkgroup": "emergency-1"}
    ),
    "pin_durable": change_event("pins_restored", lambda e: {"sources": e["sources"][1:] or [1]}),
    "pin_merge": change_event("pins_merged", lambda e: {"sources": e["sources"][1:] or [1]}),
    "roster_event": remove_events("roster_changed"),
    "private_stored": change_event(
        "stored_speech", lambda e: {"talkgroups": [PRIVATE_TALKGROUP]}, device=RECORDER_ID
    ),
    "revocation_leak": change_event(
        "revocation_alert", lambda e: {"readers": [e["revoked"], RECORDER_ID]}
    ),
    "revocation_recovery": change_event(
        "revocation_recovery", lambda e: {"missing": [1]}, missing=[]
    ),
    "footage_lost": add_unexported_frame,
    "footage_corrupt": change_event("export_video", lambda e: {"hashes": [*e["hashes"], "0"]}),
    "export_incomplete": remove_events("export_row", kind="alert"),
    "node_error": change_event("fault", lambda e: {"event": "error"}),
    "clock_step": change_event("clock", lambda e: {"step_s": 0.01, "session": ""}),
    "api_access": change_event("access", lambda e: {"status": 200}),
    "assignment_durable": change_event("staff_request", lambda e: {"durable": True}, durable=False),
    "assignment_undone": restore_earlier_table("sign_out"),
    "assignment_awaited": change_event(
        "staff_restored", lambda e: {"awaiting": False}, damage="both_corrupt"
    ),
    "assignment_diverged": change_event(
        "staff_read", lambda e: {"table": [[row[0], "", *row[2:]] for row in e["table"]]}
    ),
    "holder_attribution": change_event("export_video", lambda e: {"staff_id": "another"}),
    "suspension_leak": deliver_in_suspension("alert_show", "device"),
    "suspension_speech": deliver_in_suspension("frame", "source", type=VOICE),
    "suspension_resumed": remove_events("frame", type=VIDEO),
    "speech_lost": remove_events("export_voice"),
    "speech_corrupt": repeat_event("export_voice"),
    "photo_lost": change_event("export_photo", lambda e: {"hash": "0"}),
    "export_pending": change_event("early_export", lambda e: {"kinds": ["video"]}),
    "export_signature": change_event("changed_export", lambda e: {"is_verified": True}),
    "preview_stale": change_event("preview", lambda e: {"deadline": e["t"] + 1.5}),
    "preview_corrupt": change_event("preview", lambda e: {"checksum": e["checksum"] ^ 1}),
    "preview_order": repeat_event("preview"),
    "preview_leak": change_event("preview", lambda e: {"source": 99}),
    "preview_progress": remove_events("preview"),
    "restricted_leak": deliver_restricted_preview,
}
