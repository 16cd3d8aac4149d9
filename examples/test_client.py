"""Runs the reference client's `talk` against a mock node, on a simulated clock."""

import io
import json
import unittest
from unittest import mock

import websocket

import client

PACKET_COUNT = 200
PAUSE_START_US = 2_000_000
VOICE_DEADLINE_US = 400_000
CLAIM_DURATION_US = 320_000

# A claim lapses 1.6 s after its last refresh, which is at most 0.7 s before a pause.
MIN_LAPSE_US, MAX_LAPSE_US = 900_000, 1_600_000


class MockNode:
    """The socket of a node that pauses once, and reclaims the floor if `pause_us` > `lapse_us`."""

    def __init__(self, pause_us: int, lapse_us: int = MIN_LAPSE_US, rtt_us: int = 0) -> None:
        self.rtt_us, self.claim_count = rtt_us, 0
        self.now_us, self.timeout_us = 1_000_000, 0
        self.pause_end_us = PAUSE_START_US + pause_us
        self.is_pause_pending = pause_us > lapse_us
        self.grant_us: int | None = None
        self.has_floor = False
        self.requests: list[str | bytes] = []
        self.replies: list[tuple[int, dict[str, object]]] = []
        self.transmitted_numbers: list[int] = []

    def settimeout(self, timeout_s: float) -> None:
        self.timeout_us = round(timeout_s * 1e6)

    def send(self, request: str | bytes) -> None:
        self.requests.append(request)
        self.process_requests()

    send_binary = send

    def recv(self) -> str:
        deadline_us = self.now_us + self.timeout_us
        while not self.replies or self.now_us < self.replies[0][0] + self.rtt_us:
            if self.now_us >= deadline_us:
                raise websocket.WebSocketTimeoutException()
            self.now_us += 1000
            self.process_requests()
        return json.dumps(self.replies.pop(0)[1])

    def process_requests(self) -> None:
        if PAUSE_START_US <= self.now_us < self.pause_end_us:
            return
        if self.is_pause_pending and self.now_us >= self.pause_end_us:
            self.is_pause_pending = False
            self.claim_floor()
        while self.requests:
            self.handle_request(self.requests.pop(0))
        if self.grant_us is not None and self.now_us >= self.grant_us:
            self.has_floor, self.grant_us = True, None
            self.replies.append((self.now_us, {"event": "talk_granted"}))

    def claim_floor(self) -> None:
        self.claim_count += 1
        self.has_floor, self.grant_us = False, self.now_us + CLAIM_DURATION_US

    def handle_request(self, request: str | bytes) -> None:
        if isinstance(request, bytes):
            number, capture_us = client.VOICE_HEADER.unpack_from(request)[3:5]
            if self.has_floor and self.now_us - capture_us <= VOICE_DEADLINE_US:
                self.transmitted_numbers.append(number)
            return
        fields = json.loads(request)
        if fields["op"] == "end_talk":
            self.has_floor, self.grant_us = False, None
        elif fields["op"] == "talk" and not self.has_floor:
            self.claim_floor()
        if "call" in fields:
            reply = {"call": fields["call"], "result": {"time_us": self.now_us}}
            self.replies.append((self.now_us, reply))


class PausedHostNode(MockNode):
    """A node whose host pauses, so that the client does not run during the pause either."""

    def process_requests(self) -> None:
        if PAUSE_START_US <= self.now_us < self.pause_end_us:
            self.now_us = self.pause_end_us
        super().process_requests()


def run_talk(node: MockNode, is_file: bool) -> None:
    stdin = io.BytesIO(b"AAAA\n" * PACKET_COUNT)
    with (
        mock.patch.object(client, "read_clock_us", lambda: node.now_us),
        mock.patch("select.select", return_value=([stdin], [], [])),
        mock.patch.object(stdin, "seekable", return_value=is_file),
        mock.patch("sys.stdin", stdin),
    ):
        connection = client.Connection(node)
        client.send_speech(connection, "north", client.read_packets(stdin, node.now_us))


class TalkTest(unittest.TestCase):
    def test_file_waits_for_a_paused_node(self) -> None:
        for pause_us in (0, 500_000, MIN_LAPSE_US + 1000, 2_000_000):
            with self.subTest(pause_us=pause_us):
                node = MockNode(pause_us)
                run_talk(node, is_file=True)
                self.assertEqual(node.transmitted_numbers, list(range(PACKET_COUNT)))

    @unittest.expectedFailure  # Known issue commands-16.
    def test_file_waits_after_a_pause_of_the_host(self) -> None:
        node = PausedHostNode(2_000_000)
        run_talk(node, is_file=True)
        self.assertEqual(node.transmitted_numbers, list(range(PACKET_COUNT)))

    def test_keeps_a_floor_that_has_not_lapsed(self) -> None:
        for pause_us in (350_000, MAX_LAPSE_US):
            with self.subTest(pause_us=pause_us):
                node = MockNode(pause_us, MAX_LAPSE_US)
                run_talk(node, is_file=True)
                self.assertEqual(node.claim_count, 1)
                self.assertEqual(node.transmitted_numbers, list(range(PACKET_COUNT)))

    def test_slow_replies_do_not_slow_a_file(self) -> None:
        for rtt_us in (10_000, 30_000, 60_000, 100_000):
            with self.subTest(rtt_us=rtt_us):
                node = MockNode(0, rtt_us=rtt_us)
                first_packet_us = node.now_us + 2 * rtt_us + CLAIM_DURATION_US
                run_talk(node, is_file=True)
                self.assertEqual(node.transmitted_numbers, list(range(PACKET_COUNT)))
                duration_us = node.now_us - first_packet_us
                self.assertLessEqual(duration_us, PACKET_COUNT * client.VOICE_INTERVAL_US)

    def test_pipe_counts_the_packets_that_a_paused_node_loses(self) -> None:
        node = MockNode(2_000_000)
        with self.assertRaises(SystemExit) as failure:
            run_talk(node, is_file=False)
        dropped_count = PACKET_COUNT - len(node.transmitted_numbers)
        self.assertIn(f"dropped {dropped_count} late packets", str(failure.exception))
