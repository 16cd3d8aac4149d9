"""Sends video and voice through one node's API, and receives them through another's."""

import json
import random
import select
import struct
import time
from typing import Any

import websocket

VIDEO, VOICE = 1, 2
FRAME_HEADER = struct.Struct(">BBHqqq")
TALKGROUP = b"all"
VOICE_INTERVAL_S = 0.02
VOICE_FRAMES_PER_VIDEO_FRAME = 7
PAYLOAD_BYTES = {VIDEO: 5000, VOICE: 80}


def create_payload(kind: int, number: int) -> bytes:
    return random.Random(number).randbytes(PAYLOAD_BYTES[kind])


class Client:
    def __init__(self, connection: websocket.WebSocket) -> None:
        self.connection = connection
        self.event_names: set[str] = set()
        self.payloads: dict[int, dict[int, bytes]] = {VIDEO: {}, VOICE: {}}
        self.clock_offset_us = max(
            self.call("get_clock")["time_us"] - time.monotonic_ns() // 1000 for _ in range(5)
        )

    def call(self, operation: str, **fields: Any) -> Any:
        self.connection.send(json.dumps({"op": operation, "call": 1, **fields}))
        while "call" not in (message := self.receive_message()):
            pass
        if "result" not in message:
            raise RuntimeError(f"{operation} failed: {message}")
        return message["result"]

    def receive_message(self) -> Any:
        data = self.connection.recv()
        if isinstance(data, str):
            message = json.loads(data)
            self.event_names.add(message.get("event"))
            return message
        kind, _, _, number, _, _ = FRAME_HEADER.unpack_from(data)
        prefix_bytes = 8 if kind == VIDEO else len(TALKGROUP)
        self.payloads[kind][number] = data[FRAME_HEADER.size + prefix_bytes :]
        return {}

    def receive_waiting_messages(self) -> None:
        while select.select([self.connection], [], [], 0)[0]:
            self.receive_message()

    def send_frame(self, kind: int, number: int) -> None:
        capture_us = time.monotonic_ns() // 1000 + self.clock_offset_us
        if kind == VIDEO:
            reference = -1 if "keyframe_request" in self.event_names else number - 1
            self.event_names.discard("keyframe_request")
            header = FRAME_HEADER.pack(kind, 0, 0, number, capture_us, 0)
            header += struct.pack(">q", reference)
        else:
            header = FRAME_HEADER.pack(kind, len(TALKGROUP), 0, number, capture_us, 0) + TALKGROUP
        self.connection.send_binary(header + create_payload(kind, number))


def stream_media(source: Client, viewer: Client, duration_s: int) -> dict[int, int]:
    """Sends a 300 kbps base layer and 32 kbps of voice, and returns the frame count of each."""
    source.call("publish", codec="vp8")
    viewer.call("watch", source=source.call("get_status")["id"])
    viewer.call("listen")
    source.call("talk", talkgroup=TALKGROUP.decode())
    while "talk_granted" not in source.event_names:
        source.receive_message()
    sent_counts = {VIDEO: 0, VOICE: 0}
    start_time = time.monotonic()
    for tick in range(round(duration_s / VOICE_INTERVAL_S)):
        time.sleep(max(0, start_time + tick * VOICE_INTERVAL_S - time.monotonic()))
        source.receive_waiting_messages()
        viewer.receive_waiting_messages()
        for kind in (VOICE,) if tick % VOICE_FRAMES_PER_VIDEO_FRAME else (VOICE, VIDEO):
            source.send_frame(kind, sent_counts[kind])
            sent_counts[kind] += 1
    time.sleep(1)
    viewer.receive_waiting_messages()
    return sent_counts
