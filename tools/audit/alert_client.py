"""A client that submits alerts with request IDs, and reads them with a cursor that it stores."""

import asyncio
import itertools
import random
from collections.abc import Iterator
from typing import Any

from connection import API_TOKEN, RETRY_INTERVAL_S, Connection, Message, send_http_get
from roster import get_staff_name
from venue import LOG_PATTERN, Node

ENTRY_FIELDS = (
    "id",
    "sender",
    "sender_name",
    "sender_staff_id",
    "text",
    "emergency",
    "late",
    "durable",
)


def get_marker(key: int) -> str:
    return f"<alert {key}>"


def summarize_entry(entry: Message) -> Message:
    """The key of an alert is its request ID."""
    fields = {name: entry[name] for name in ENTRY_FIELDS}
    return {"key": entry["request_id"], **fields}


def is_subscription(reply: Message) -> bool:
    return bool(reply["request"]["op"] == "subscribe_alerts")


class AlertClient:
    def __init__(self, node: Node, keys: Iterator[int], generator: random.Random) -> None:
        self.node = node
        self.record = node.record
        self.keys = keys
        self.generator = generator
        self.connection: Connection | None = None
        self.cursor = ""
        self.newest_shown_key = 0
        self.unsaved: dict[int, Message] = {}
        self.last_saved: Message | None = None
        self.keys_by_id: dict[str, int] = {}
        self.saved_signal = asyncio.Event()
        # None while the client cannot know who is signed in.
        self.holder_name: str | None = None

    def submit_alerts(self, count: int, **fields: Any) -> None:
        if not self.connection or self.node.may_be_suspended:
            return
        for key in itertools.islice(self.keys, count):
            text = get_marker(key) + ' "Tor" é 門' * self.generator.choice([0, 1, 1, 3, 45])
            emergency = self.generator.random() < 0.2
            self.unsaved[key] = {"text": text, "emergency": emergency, "request_id": key, **fields}
            self.send_alert(self.unsaved[key])

    def send_alert(self, alert: Message) -> None:
        assert self.connection
        key, holder = alert["request_id"], self.holder_name
        self.record.add_event("alert_submit", device=self.node.id, key=key, holder=holder, **alert)
        self.connection.send_request("submit_alert", **alert)

    def sign_in(self, code: str) -> None:
        if self.connection:
            self.holder_name = get_staff_name(code)
            self.connection.send_request("sign_in", code=code)

    def send_invalid_request(self, expected_reason: str, operation: str, **fields: Any) -> None:
        if self.connection:
            self.connection.send_request(operation, context=expected_reason, **fields)

    def press_forbidden_talkgroup(self, talkgroup: str) -> None:
        if self.connection:
            self.connection.send_request("talk", talkgroup=talkgroup)

    def reuse_request_id(self) -> None:
        if alert := self.last_saved:
            changes: list[Message] = [{"text": "other"}, {"emergency": not alert["emergency"]}]
            fields = alert | self.generator.choice(changes)
            self.send_invalid_request("request_id_reused", "submit_alert", **fields)

    def handle_lost_writes(self) -> None:
        """A retry could now make a second alert, and the last sign-in may be lost."""
        self.unsaved.clear()
        self.last_saved = None
        self.holder_name = None

    def handle_disk_loss(self, is_cursor_lost: bool) -> None:
        """Keeps a cursor from the lost part of the log, which must then read from the start."""
        self.handle_lost_writes()
        self.newest_shown_key = 0
        if not is_cursor_lost:
            self.cursor = ""

    def subscribe(self, connection: Connection) -> None:
        self.record.add_event("subscribe", device=self.node.id)
        connection.send_request("subscribe_alerts", cursor=self.cursor)

    def repeat_alerts(self) -> None:
        """Repeating a saved alert must return its first ID."""
        for alert in filter(None, [self.last_saved, *self.unsaved.values()]):
            self.send_alert(alert)
        self.reuse_request_id()

    async def run_session(self, connection: Connection) -> None:
        self.connection = connection
        try:
            self.subscribe(connection)
            if not self.node.may_be_suspended:
                self.repeat_alerts()
            while True:
                message = await connection.receive_message()
                assert isinstance(message, dict), "media arrived on the alert connection"
                self.handle_message(message)
        finally:
            self.connection = None
            if any(request["op"] == "sign_in" for request in connection.requests.values()):
                self.holder_name = None

    def handle_message(self, message: Message) -> None:
        device_id = self.node.id
        if expected_reason := message.get("request", {}).get("context"):
            self.add_refusal(expected_reason, message.get("error", {}))
        elif "error" in message and self.node.may_be_suspended and is_subscription(message):
            assert self.connection
            asyncio.get_running_loop().call_later(RETRY_INTERVAL_S, self.subscribe, self.connection)
        elif "error" in message:
            self.record.add_event("error", device=device_id, detail=str(message))
        elif message.get("event") == "urgent_alerts":
            for entry in map(summarize_entry, message["alerts"]):
                self.record.add_event("alert_urgent", device=device_id, **entry)
        elif message.get("event") in ("talk_granted", "talk_refused"):
            assert self.connection
            self.connection.send_request("end_talk", talkgroup=message["talkgroup"])
            self.add_refusal("forbidden", message)
        elif message.get("event") == "roster_changed":
            version = message["roster_version"]
            self.record.add_event("roster_changed", device=device_id, version=version)
        elif message.get("event") == "alerts":
            self.handle_entries(message["alerts"])
            self.cursor = message["cursor"]
            if message["current"]:
                self.record.add_event("alerts_current", device=device_id)
        elif message.get("event") == "alert_status":
            self.handle_status(message)
        elif message["request"]["op"] == "submit_alert":
            self.keys_by_id[message["result"]["id"]] = message["request"]["request_id"]
            self.handle_status(message["result"])

    def add_refusal(self, expected_reason: str, answer: Message) -> None:
        reasons = {"expected_reason": expected_reason, "reason": answer.get("reason")}
        self.record.add_event("refusal", device=self.node.id, **reasons)

    def handle_entries(self, entries: list[Message]) -> None:
        log_bytes = self.node.read_files(LOG_PATTERN)
        for entry in map(summarize_entry, entries):
            is_stored = get_marker(entry["key"]).encode() in log_bytes
            self.record.add_event("alert_show", device=self.node.id, stored=is_stored, **entry)
            self.newest_shown_key = max(self.newest_shown_key, entry["key"])

    def handle_status(self, status: Message) -> None:
        key = self.keys_by_id.get(status["id"])
        if key is None or status["status"] == "sending":
            return
        event = self.record.add_event(
            "alert_saved", device=self.node.id, key=key, id=status["id"], status=status["status"]
        )
        marker = get_marker(key).encode()
        nodes = self.node.venue.nodes.values()
        event["disks"] = [node.id for node in nodes if marker in node.read_log_bytes()]
        self.last_saved = self.unsaved.pop(key, self.last_saved)
        self.saved_signal.set()

    async def read_final_log(self) -> None:
        entries: list[Message] = []
        cursor = ""
        while True:
            _, page = await send_http_get(
                self.node.create_socket(),
                f"alerts?limit=97&cursor={cursor}",
                [f"Authorization: Bearer {API_TOKEN}"],
            )
            if not page["alerts"]:
                break
            entries += map(summarize_entry, page["alerts"])
            cursor = page["cursor"]
        self.record.add_event("final_log", device=self.node.id, entries=entries)
