"""A minimal RFC 6455 client for the node's WebSocket API, with the documented clock mapping."""

import asyncio
import base64
import json
import math
import os
import socket
import struct
from typing import Any

from record import Record

API_ADDRESS = ("127.0.0.1", 8700)
API_TOKEN = "independent-check-token"
CONTINUATION, TEXT, BINARY, CLOSE, PING, PONG = 0, 1, 2, 8, 9, 10
MAX_DRIFT = 200e-6
RETRY_INTERVAL_S = 0.2

Message = dict[str, Any]


class RefusedError(RuntimeError):
    def __init__(self, reply: Message) -> None:
        super().__init__(f"the node refused a valid request: {reply}")
        self.reason: str = reply["error"]["reason"]


async def open_stream(tcp: socket.socket) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    tcp.setblocking(False)
    tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    await asyncio.get_running_loop().sock_connect(tcp, API_ADDRESS)
    return await asyncio.open_connection(sock=tcp)


async def send_http_get(tcp: socket.socket, path: str, headers: list[str]) -> tuple[int, Message]:
    """Returns the status code and the JSON body."""
    reader, writer = await open_stream(tcp)
    lines = [f"GET /api/v1/{path} HTTP/1.1", "Host: localhost:8700", "Connection: close", *headers]
    writer.write("\r\n".join([*lines, "", ""]).encode())
    head, _, body = (await reader.read()).partition(b"\r\n\r\n")
    writer.close()
    return int(head.split()[1]), json.loads(body)


class Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader = reader
        self.writer = writer
        self.requests: dict[int, Message] = {}
        self.call_count = 0

    @classmethod
    async def open(cls, tcp: socket.socket) -> "Connection":
        reader, writer = await open_stream(tcp)
        writer.write(
            f"GET /api/v1/socket?token={API_TOKEN} HTTP/1.1\r\nHost: localhost:8700\r\n"
            "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
            f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n\r\n".encode()
        )
        head = await reader.readuntil(b"\r\n\r\n")
        if not head.startswith(b"HTTP/1.1 101"):
            raise ConnectionError(f"the WebSocket handshake failed: {head!r}")
        return cls(reader, writer)

    def send_request(self, operation: str, context: Any = None, **fields: Any) -> None:
        """The reply will carry the request, with its context, under "request"."""
        self.call_count += 1
        request = {"op": operation, "call": self.call_count, **fields}
        self.requests[self.call_count] = {**request, "context": context}
        self.send_message(TEXT, json.dumps(request).encode())

    async def call_operation(self, operation: str, **fields: Any) -> Message:
        """Returns the result, on a connection that has no other reader. Discards events."""
        self.send_request(operation, **fields)
        while True:
            message = await self.receive_message()
            if isinstance(message, dict) and message.get("call") == self.call_count:
                if "error" in message:
                    raise RefusedError(message)
                return dict(message["result"])

    def send_message(self, opcode: int, payload: bytes) -> None:
        if self.writer.is_closing():
            return
        size = len(payload)
        if size < 126:
            header = struct.pack(">BB", 0x80 | opcode, 0x80 | size)
        elif size < 65536:
            header = struct.pack(">BBH", 0x80 | opcode, 0xFE, size)
        else:
            header = struct.pack(">BBQ", 0x80 | opcode, 0xFF, size)
        mask = os.urandom(4)
        masked = int.from_bytes(payload) ^ int.from_bytes((mask * (size // 4 + 1))[:size])
        self.writer.write(header + mask + masked.to_bytes(size))

    async def receive_message(self) -> Message | bytes:
        data, message_opcode = b"", CONTINUATION
        while True:
            flags, size = await self.reader.readexactly(2)
            if size >= 126:
                size = int.from_bytes(await self.reader.readexactly(2 if size == 126 else 8))
            payload, opcode = await self.reader.readexactly(size), flags & 15
            if opcode == CLOSE:
                raise ConnectionError(f"the node closed the WebSocket: {payload!r}")
            if opcode == PING:
                self.send_message(PONG, payload)
            elif opcode != PONG:
                data, message_opcode = data + payload, message_opcode or opcode
                if flags & 0x80:
                    break
        if message_opcode == BINARY:
            return data
        message: Message = json.loads(data)
        if "call" in message:
            message["request"] = self.requests.pop(message["call"])
        return message


class ClockMapping:
    """Bounds on the device clock minus the record's clock, in seconds."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.lower, self.upper = -math.inf, math.inf
        self.update_time = 0.0

    def get_bounds(self) -> tuple[float, float]:
        drift = (self.record.get_time() - self.update_time) * MAX_DRIFT
        return self.lower - drift, self.upper + drift

    def add_sample(self, sent_time: float, device_time_us: int) -> float:
        """Returns by how much the bounds contradict each other, if the device clock stepped."""
        lower, upper = self.get_bounds()
        self.update_time = self.record.get_time()
        self.lower = max(lower, device_time_us / 1e6 - self.update_time)
        self.upper = min(upper, device_time_us / 1e6 - sent_time)
        return self.lower - self.upper
