"""A client that publishes, watches, talks and listens as docs/reference/api.md describes."""

import asyncio
import hashlib
import itertools
import math
import random
import struct
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from connection import BINARY, RETRY_INTERVAL_S, ClockMapping, Connection, Message
from record import Event
from roster import EMERGENCY_CHANNELS, SCREEN_IDS, choose_talkgroup, get_talkgroups
from venue import Node

HEADER = struct.Struct(">BBHqqq")
VIDEO, VOICE, PREVIEW = 1, 2, 3
LAYER_PATTERN = (0, 2, 1, 2)
# About 300 kbps of base and 1.2 Mbps in all, at 30 frames a second.
LAYER_BYTES = (5000, 5500, 4700)
KEYFRAME_BYTES = 25_000
PREVIEW_BYTES_RANGE = (1200, 3600)
SPEECH_BYTES = 80


@dataclass
class MediaRole:
    sources: list[int]
    is_publisher: bool = False
    is_talker: bool = False
    is_slow: bool = False
    frame_numbers: Iterator[int] = field(default_factory=lambda: itertools.count(1))
    has_previews: bool = False
    preview_numbers: Iterator[int] = field(default_factory=lambda: itertools.count(1))


def hash_payload(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()[:16]


def get_speech_marker(talkgroup: str) -> bytes:
    return f"<speech {talkgroup}>".encode()


def get_session_start(session_id: str) -> float:
    return float(session_id.partition("/")[2])


class MediaSession:
    """One connection's media. Each of its events carries the session's ID."""

    def __init__(self, node: Node, role: MediaRole, connection: Connection, seed: int) -> None:
        self.node = node
        self.record = node.record
        self.role = role
        self.connection = connection
        self.id = f"{node.id}/{self.record.get_time():.6f}"
        self.generator = random.Random(seed)
        self.clock = ClockMapping(self.record)
        self.clock_signal = asyncio.Event()
        self.is_keyframe_due = True
        self.has_floor = False
        self.watched_sources: set[int] = set()
        self.shown_frames: set[tuple[int, int]] = set()
        self.restarting_sources: set[int] = set()
        self.preview_fields = {"previews": True} if role.has_previews else {}

    def add_event(self, kind: str, **fields: Any) -> Event:
        return self.record.add_event(kind, device=self.node.id, session=self.id, **fields)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.read_messages())
            tasks.create_task(self.sample_clock())
            await self.clock_signal.wait()
            self.connection.send_request("listen")
            if self.node.id in SCREEN_IDS:
                talkgroups = get_talkgroups(self.node.id, is_changed=False) + EMERGENCY_CHANNELS
                self.connection.send_request("set_talkgroups", talkgroups=talkgroups)
            for source in self.role.sources:
                tasks.create_task(self.run_viewer(source))
            if self.role.is_publisher:
                tasks.create_task(self.run_camera())
            if self.role.is_talker:
                tasks.create_task(self.run_talker())

    async def sample_clock(self) -> None:
        for interval_s in itertools.chain([0.05] * 5, itertools.repeat(1)):
            self.connection.send_request("get_clock", context=self.record.get_time())
            await asyncio.sleep(interval_s)

    def send_watch(self, source: int) -> None:
        self.add_event("watch", source=source, slow=self.role.is_slow, **self.preview_fields)
        self.connection.send_request("watch", source=source, **self.preview_fields)

    async def run_viewer(self, source: int) -> None:
        while True:
            self.watched_sources.add(source)
            self.send_watch(source)
            await asyncio.sleep(self.generator.uniform(8, 40))
            self.watched_sources.remove(source)
            self.add_event("unwatch", source=source)
            self.connection.send_request("unwatch", source=source)
            await asyncio.sleep(self.generator.uniform(1, 4))

    def send_frame(self, kind: int, layer: int, number: int, body: bytes, **fields: Any) -> None:
        """The recorded checksum covers the layer, the reference or talkgroup, and the payload."""
        checksum = zlib.crc32(body, layer)
        event = self.add_event(
            "preview_capture" if kind == PREVIEW else "capture",
            type=kind,
            layer=layer,
            frame=number,
            checksum=checksum,
            **fields,
        )
        capture_us = math.floor((event["t"] + self.clock.get_bounds()[0]) * 1e6)
        header = HEADER.pack(kind, layer, 0, number, capture_us, 0)
        self.connection.send_message(BINARY, header + body)

    async def wait_for_tick(self, period_s: float) -> None:
        await asyncio.sleep(period_s - self.record.get_time() % period_s)

    async def run_camera(self) -> None:
        self.add_event("publish", **self.preview_fields)
        self.connection.send_request("publish", codec="audit", **self.preview_fields)
        index = previous_base = previous_frame = 0
        while True:
            number = next(self.role.frame_numbers)
            if self.is_keyframe_due:
                self.is_keyframe_due = False
                index, layer, reference, size = 0, 0, -1, KEYFRAME_BYTES
            else:
                layer = LAYER_PATTERN[index % 4]
                reference = previous_frame if layer == 2 else previous_base
                size = LAYER_BYTES[layer]
            payload = random.randbytes(int(size * random.uniform(0.3, 1.7)))
            body = struct.pack(">q", reference) + payload
            fields = {"payload_hash": hash_payload(payload), "is_keyframe": reference == -1}
            self.send_frame(VIDEO, layer, number, body, **fields)
            index, previous_frame = index + 1, number
            if layer == 0:
                previous_base = number
            await self.wait_for_tick(1 / 30)

    async def run_talker(self) -> None:
        while True:
            await asyncio.sleep(self.generator.uniform(0.5, 5))
            talkgroup = choose_talkgroup(self.node.id, self.generator)
            emergency = self.generator.random() < 0.15 or talkgroup in EMERGENCY_CHANNELS
            release_time = self.record.get_time() + self.generator.uniform(1.5, 4)
            self.has_floor = False
            self.add_event("talk", talkgroup=talkgroup, emergency=emergency)
            self.connection.send_request("talk", talkgroup=talkgroup, emergency=emergency)
            while self.record.get_time() < release_time:
                if self.has_floor:
                    marker = get_speech_marker(talkgroup)
                    payload = marker + random.randbytes(SPEECH_BYTES - len(marker))
                    body, number = talkgroup.encode() + payload, next(self.role.frame_numbers)
                    fields = {"talkgroup": talkgroup, "payload_hash": hash_payload(payload)}
                    self.send_frame(VOICE, len(talkgroup), number, body, **fields)
                await self.wait_for_tick(0.02)
            self.add_event("end_talk")
            self.connection.send_request("end_talk", talkgroup=talkgroup)

    async def read_messages(self) -> None:
        stall_time = self.record.get_time() + 3
        while True:
            if self.role.is_slow and self.record.get_time() > stall_time:
                await asyncio.sleep(random.uniform(0.3, 4))
                stall_time = self.record.get_time() + 3
            message = await self.connection.receive_message()
            if isinstance(message, bytes):
                self.handle_frame(message)
            else:
                self.handle_message(message)

    def handle_message(self, message: Message) -> None:
        kind = message.get("event") or message.get("request", {}).get("op")
        if "error" in message and self.node.may_be_suspended:
            self.handle_suspended_error(message)
        elif "error" in message:
            self.add_event("error", detail=str(message))
        elif kind == "get_clock":
            sent_time, time_us = message["request"]["context"], message["result"]["time_us"]
            self.add_event("clock", step_s=self.clock.add_sample(sent_time, time_us))
            self.clock_signal.set()
        elif kind in ("watch", "unwatch"):
            self.add_event(f"{kind}_reply", source=message["request"]["source"])
        elif kind == "keyframe_request":
            self.is_keyframe_due = True
        elif kind == "preview_request":
            self.add_event(kind, has_previews=self.role.has_previews)
            image = random.randbytes(random.randint(*PREVIEW_BYTES_RANGE))
            self.send_frame(PREVIEW, 0, next(self.role.preview_numbers), image)
        elif kind == "video_refused":
            self.add_event(kind, source=message["source"], reason=message["reason"])
        elif kind in ("talk_granted", "talk_refused"):
            self.has_floor = kind == "talk_granted"
            self.add_event(kind, talkgroup=message["talkgroup"], reason=message.get("reason"))

    def handle_suspended_error(self, message: Message) -> None:
        """Repeats a refused subscription, as a client that waits for its reinstatement does."""
        request, loop = message.get("request", {}), asyncio.get_running_loop()
        if message["error"]["reason"] not in ("suspended", "not_talking"):
            self.add_event("error", detail=str(message))
        elif request.get("op") == "listen":
            loop.call_later(RETRY_INTERVAL_S, self.connection.send_request, "listen")
        elif request.get("op") == "watch":
            self.add_event("watch_reply", source=request["source"])
            loop.call_later(RETRY_INTERVAL_S, self.repeat_watch, request["source"])
        elif request.get("op") == "talk":
            self.add_event("talk_refused", talkgroup=request["talkgroup"], reason="suspended")

    def repeat_watch(self, source: int) -> None:
        if source in self.watched_sources and not self.connection.writer.is_closing():
            self.send_watch(source)

    def handle_frame(self, data: bytes) -> None:
        """Records the deadline as the last instant at which a documented client plays the frame."""
        kind, layer, source, number, _, deadline_us = HEADER.unpack_from(data)
        body = data[HEADER.size :]
        event = self.add_event(
            "preview" if kind == PREVIEW else "frame",
            type=kind,
            source=source,
            frame=number,
            layer=layer,
            checksum=zlib.crc32(body, layer),
            deadline=deadline_us / 1e6 - self.clock.get_bounds()[1],
        )
        event["shown"] = event["t"] <= event["deadline"]
        if kind == VOICE:
            event["talkgroup"] = body[:layer].decode()
        if kind != VIDEO:
            return
        reference = event["reference"] = int.from_bytes(body[:8], signed=True)
        if reference == -1:
            self.restarting_sources.discard(source)
        elif (source, reference) not in self.shown_frames:
            event["shown"] = False
        if event["shown"]:
            self.shown_frames.add((source, number))
        elif layer == 0 and source in self.watched_sources - self.restarting_sources:
            self.restarting_sources.add(source)
            self.send_watch(source)
