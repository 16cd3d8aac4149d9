#!/usr/bin/python3
"""A reference client of a node's API (docs/reference/api.md). It needs Linux and websocket-client.
LINK is the output of 'guardmesh status --link'. Every command reconnects if the node restarts.

  client.py LINK alert TEXT      sends an alert, and prints its ID once it is saved
  client.py LINK watch DEVICE    prints each video frame: number, layer, reference, base64 payload
  client.py LINK talk TALKGROUP  speaks standard input: one base64 20 ms Opus packet on each line
"""

import base64
import json
import math
import re
import secrets
import select
import signal
import struct
import sys
import time
from collections.abc import Iterator
from typing import Any, BinaryIO

import websocket

VIDEO, VOICE, NO_REFERENCE, CLOCK_DRIFT = 1, 2, -1, 200e-6
VIDEO_HEADER, VOICE_HEADER = struct.Struct(">BBHqqqq"), struct.Struct(">BBHqqq")
MAX_VOICE_WAIT_US, STALL_US, RETRY_INTERVAL_S, INPUT_POLL_INTERVAL_S = 300_000, 800_000, 0.3, 0.005
CLOCK_INTERVAL_US, NODE_TIMEOUT_US, VOICE_INTERVAL_US, PROBE_US = 1_000_000, 5_000_000, 20_000, 5000


def read_clock_us() -> int:
    """Unlike time.monotonic, this clock counts suspend, as the age check requires."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


def print_line(text: str) -> None:
    try:
        print(text, flush=True)
    except OSError as error:  # This is no reason to reconnect.
        sys.exit(f"standard output: {error}")


class Connection:
    """One WebSocket, with bounds on the device clock. The node forgets a closed one's requests."""

    def __init__(self, socket: websocket.WebSocket) -> None:
        self.socket, self.clock_received_us, self.window_us = socket, -CLOCK_INTERVAL_US, 0.0
        self.upper_us, self.lower_us = math.inf, -math.inf  # Offsets from this process's clock.
        self.clock_sent_us: int | None = None
        while self.upper_us == math.inf:
            self.receive_message()

    def get_time_bounds_us(self) -> tuple[int, int]:
        now_us = read_clock_us()
        lower_us = now_us * (1 - CLOCK_DRIFT) + self.lower_us
        return math.floor(lower_us), math.ceil(now_us * (1 + CLOCK_DRIFT) + self.upper_us)

    def send_request(self, operation: str, **fields: object) -> None:
        self.socket.send(json.dumps({"op": operation, **fields}))

    def call_operation(self, operation: str, **fields: object) -> Any:
        self.send_request(operation, call=1, **fields)
        while (reply := self.receive_message()).get("call") != 1:
            pass
        return reply["result"]

    def receive_message(self, timeout_s: float = 0.1, interval_us: int = CLOCK_INTERVAL_US) -> Any:
        """Returns a media frame's bytes or a JSON object, which is empty after a timeout."""
        now_us = read_clock_us()
        if self.clock_sent_us is None and now_us - self.clock_received_us >= interval_us:
            self.clock_sent_us = now_us
            self.send_request("get_clock", call=0)
        self.socket.settimeout(timeout_s)
        try:
            data = self.socket.recv()
        except websocket.WebSocketTimeoutException:
            if self.clock_sent_us is not None and now_us - self.clock_sent_us > NODE_TIMEOUT_US:
                raise TimeoutError("the node does not answer get_clock") from None
            return {}
        if not data:
            raise ConnectionError("the node closed the connection")
        if isinstance(data, bytes):
            return data
        if "error" in (message := json.loads(data)) and message["error"]["reason"] != "not_talking":
            sys.exit(f"{message['error']['reason']}: {message['error']['message']}")
        if message.get("call") == 0 and self.clock_sent_us is not None:
            self.clock_received_us, time_us = read_clock_us(), message["result"]["time_us"]
            self.upper_us = min(self.upper_us, time_us - self.clock_sent_us * (1 + CLOCK_DRIFT))
            self.lower_us = max(self.lower_us, time_us - self.clock_received_us * (1 - CLOCK_DRIFT))
            rtt_us = min(self.clock_received_us - self.clock_sent_us, MAX_VOICE_WAIT_US / 2)
            self.clock_sent_us, self.window_us = None, max(2 * rtt_us, 0.9 * self.window_us)
        if "reason" in message:
            print(f"{message['event']}: {message['reason']}", file=sys.stderr)
        return message


def send_alert(node: Connection, text: str, request_id: int, created_us: int) -> None:
    """Repeating `request_id` makes no second alert, and returns the first one's status."""
    while True:
        age_ms = (read_clock_us() - created_us) // 1000
        alert = node.call_operation("submit_alert", text=text, request_id=request_id, age_ms=age_ms)
        if alert["status"] != "sending":
            return print_line(alert["id"])
        time.sleep(RETRY_INTERVAL_S)


def watch_feed(connection: Connection, source: int) -> None:
    connection.send_request("watch", source=source)
    shown_numbers: set[int] = set()
    while True:
        if not isinstance(frame := connection.receive_message(), bytes):
            continue
        _, layer, _, number, _, deadline_us, reference = VIDEO_HEADER.unpack_from(frame)
        is_decodable = reference == NO_REFERENCE or reference in shown_numbers
        # The age check belongs at playout, because a frame can wait in any buffer before it.
        if is_decodable and connection.get_time_bounds_us()[1] <= deadline_us:
            shown_numbers = {number} if layer == 0 else shown_numbers | {number}
            payload = base64.b64encode(frame[VIDEO_HEADER.size :]).decode()
            print_line(f"{number} {layer} {reference} {payload}")
        elif is_decodable and layer == 0:
            connection.send_request("watch", source=source)  # Restarts at a keyframe.


def read_packets(stdin: BinaryIO, capture_us: int) -> Iterator[tuple[int, bytes]]:
    """Yields each packet with its capture time: 20 ms after the last, unless the input paused."""
    while True:
        start_us = read_clock_us()
        is_ready = select.select([stdin], [], [], INPUT_POLL_INTERVAL_S)[0]
        if stdin.seekable() or not is_ready:  # A slow read may be this process's own pause.
            capture_us = max(capture_us, start_us)
        if is_ready:
            if not (line := stdin.readline()):
                return
            yield capture_us, base64.b64decode(line.strip(), validate=True)
            capture_us += VOICE_INTERVAL_US


def send_speech(node: Connection, group: str, packets: Iterator[tuple[int, bytes]]) -> None:
    """A file waits for the floor and for a paused node. A pipe is live: its backlog is dropped."""
    node.call_operation("talk", talkgroup=group)
    name, has_floor, is_live, dropped_count = group.encode(), False, not sys.stdin.seekable(), 0
    limit_us, resume_us = MAX_VOICE_WAIT_US if is_live else math.inf, 0
    for number, (capture_us, packet) in enumerate(packets):
        wait_us = 1.0
        while wait_us > 0 or read_clock_us() - node.clock_received_us > PROBE_US + node.window_us:
            message = node.receive_message(min(0.1, max(0.001, wait_us / 1e6)), PROBE_US)
            if message.get("event") in ("talk_granted", "talk_refused"):
                has_floor, resume_us = message["event"] == "talk_granted", 0
            if read_clock_us() - (node.clock_sent_us or math.inf) > STALL_US:
                resume_us = read_clock_us() + STALL_US  # The node may have to reclaim the floor.
            if message.get("reason") == "time_limit":
                node.send_request("talk", talkgroup=group)
            elif message.get("reason") == "forbidden" and not is_live:
                sys.exit(f"this device may not talk on {group!r}")
            wait_us = max(resume_us, capture_us + (0 if has_floor else limit_us)) - read_clock_us()
        age_us = read_clock_us() - capture_us if is_live else 0
        if not has_floor or age_us > MAX_VOICE_WAIT_US:
            dropped_count += 1
            continue
        device_capture_us = max(0, node.get_time_bounds_us()[0] - age_us)
        header = VOICE_HEADER.pack(VOICE, len(name), 0, number, device_capture_us, 0)
        node.socket.send_binary(header + name + packet)
    if dropped_count > 0:
        sys.exit(f"dropped {dropped_count} late packets of a pipe; only a file waits for the floor")


def run_command(url: str, command: str, subject: str) -> None:
    request_id, created_us = 1 + secrets.randbelow(2**53 - 1), read_clock_us()
    packets = read_packets(open(0, "rb", buffering=0), created_us)
    while True:
        socket = websocket.WebSocket()
        try:
            socket.connect(url, timeout=NODE_TIMEOUT_US / 1e6, http_no_proxy=["*"])
            if command == "alert":
                return send_alert(Connection(socket), subject, request_id, created_us)
            if command == "watch":
                return watch_feed(Connection(socket), int(subject))
            return send_speech(Connection(socket), subject, packets)
        except websocket.WebSocketBadStatusException as error:
            sys.exit(f"the node refused LINK with HTTP status {error.status_code}")
        except (OSError, websocket.WebSocketException) as error:
            print(f"reconnecting: {error}", file=sys.stderr, flush=True)
            time.sleep(RETRY_INTERVAL_S)
        except ValueError as error:
            sys.exit(f"standard input: expected one base64 packet on each line: {error}")
        finally:
            socket.close(timeout=1)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    if len(sys.argv) != 4 or sys.argv[2] not in ("alert", "watch", "talk"):
        sys.exit(__doc__)
    link = re.fullmatch(r"http://(127\.0\.0\.1:\d{1,5})/#token=([\w.~-]+)", sys.argv[1].strip())
    if link is None:
        sys.exit("LINK: expected http://127.0.0.1:PORT/#token=TOKEN")
    if sys.argv[2] == "watch" and not sys.argv[3].isdecimal():
        sys.exit(f"DEVICE: expected a device ID, found {sys.argv[3]!r}")
    run_command(f"ws://{link[1]}/api/v1/socket?token={link[2]}", *sys.argv[2:])
