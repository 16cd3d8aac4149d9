"""Builds, observes and holds the frames that mac80211 passes to the simulated driver."""

import ctypes
import socket
import struct
from collections.abc import Iterator
from dataclasses import dataclass

BROADCAST_ID = 0xFFFF
BSSID = b"\x02gm\0\0\x01"
QUEUE_NAMES = ("VO", "VI", "BE", "BK")
SO_ATTACH_FILTER, SO_RCVBUFFORCE, NETLINK_GENERIC, ETH_P_ALL = 26, 33, 16, 3
SKF_AD_QUEUE = 0xFFFFF000 + 24
GENL_ID_CTRL, CTRL_CMD_GETFAMILY, CTRL_ATTR_FAMILY_ID, CTRL_ATTR_FAMILY_NAME = 16, 3, 1, 2
CMD_REGISTER, CMD_TX_INFO_FRAME = 1, 3
ATTR_TRANSMITTER, ATTR_FRAME, ATTR_FLAGS, ATTR_SIGNAL, ATTR_TX_INFO, ATTR_COOKIE = 2, 3, 4, 6, 7, 8


def get_mac_address(device_id: int) -> bytes:
    return b"\xff" * 6 if device_id == BROADCAST_ID else b"\x02gm\x01" + device_id.to_bytes(2)


def build_header(frame_type: int, sender_id: int, receiver_id: int, rate_mbps: int) -> bytes:
    tx_flags, retry_count = (0x08, 0) if receiver_id == BROADCAST_ID else (0, 6)
    radiotap = struct.pack("<HHIBxHB", 0, 13, 0x28004, 2 * rate_mbps, tx_flags, retry_count)
    addresses = get_mac_address(receiver_id) + get_mac_address(sender_id) + BSSID
    return radiotap + bytes([frame_type, 0, 0, 0]) + addresses + bytes(2)


def read_messages(source: socket.socket) -> Iterator[bytes]:
    while True:
        try:
            yield source.recv(8192, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return


@dataclass(frozen=True)
class Frame:
    """An 802.11 frame, without a radiotap header."""

    data: bytes

    @property
    def kind(self) -> str:
        if self.data[0] & 0x0C == 0x08:
            return "broadcast" if self.data[4] & 1 else "unicast"
        return {0x80: "beacon", 0xD4: "ack"}.get(self.data[0], "management")

    @property
    def sender(self) -> str:
        return self.data[10:16].hex(":")


@dataclass(frozen=True)
class CapturedFrame(Frame):
    queue_name: str
    rate_mbps: float
    frequency_mhz: int


@dataclass(frozen=True)
class HeldFrame(Frame):
    max_attempt_count: int


class Capture:
    """Records every radio's frames on hwsim0, with one socket for each driver queue."""

    def __init__(self) -> None:
        self.sockets = {name: self.open_socket(index) for index, name in enumerate(QUEUE_NAMES)}

    @staticmethod
    def open_socket(queue_index: int) -> socket.socket:
        # Classic BPF: accept a frame if skb->queue_mapping equals queue_index.
        code = [
            (0x20, 0, 0, SKF_AD_QUEUE),
            (0x15, 0, 1, queue_index),
            (6, 0, 0, 4096),
            (6, 0, 0, 0),
        ]
        program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in code))
        descriptor = struct.pack("HP", len(code), ctypes.addressof(program))
        packet_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        packet_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, descriptor)
        packet_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
        packet_socket.bind(("hwsim0", ETH_P_ALL))
        return packet_socket

    def stop_capture(self) -> list[CapturedFrame]:
        frames = []
        for name, packet_socket in self.sockets.items():
            with packet_socket:
                for packet in read_messages(packet_socket):
                    # hwsim0's radiotap header ends with these fields. An ACK has no rate.
                    rate, frequency_mhz, _ = struct.unpack_from("<BHH", packet, packet[2] - 5)
                    frames.append(CapturedFrame(packet[packet[2] :], name, rate / 2, frequency_mhz))
        return frames


class BusyMedium:
    """Keeps every frame in its driver's queue, as a saturated channel would."""

    def __init__(self) -> None:
        self.socket = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_GENERIC)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
        self.family_id = GENL_ID_CTRL
        self.send_command(CTRL_CMD_GETFAMILY, {CTRL_ATTR_FAMILY_NAME: b"MAC80211_HWSIM\0"})
        reply = self.parse_attributes(self.socket.recv(8192))
        self.family_id = int.from_bytes(reply[CTRL_ATTR_FAMILY_ID], "little")
        self.messages: list[dict[int, bytes]] = []
        self.send_command(CMD_REGISTER, {})

    def send_command(self, command: int, attributes: dict[int, bytes]) -> None:
        body = b"".join(
            struct.pack("HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)
            for kind, value in attributes.items()
        )
        header = struct.pack("IHHIIBBH", 20 + len(body), self.family_id, 1, 0, 0, command, 1, 0)
        self.socket.send(header + body)

    @staticmethod
    def parse_attributes(message: bytes) -> dict[int, bytes]:
        attributes, offset = {}, 20
        while offset < len(message):
            length, kind = struct.unpack_from("HH", message, offset)
            attributes[kind] = message[offset + 4 : offset + length]
            offset += length + -length % 4
        return attributes

    def list_held_frames(self) -> list[HeldFrame]:
        self.messages += map(self.parse_attributes, read_messages(self.socket))
        return [
            # ATTR_TX_INFO has pairs of a rate index and an attempt count.
            HeldFrame(
                message[ATTR_FRAME],
                sum(n for rate, n in struct.iter_unpack("bB", message[ATTR_TX_INFO]) if rate >= 0),
            )
            for message in self.messages
        ]

    def drop_held_frames(self) -> None:
        """Completes the held frames without delivering them, and frees the medium.

        No radio may send during this call: its frame would stay in the driver's queue.
        """
        self.list_held_frames()
        for message in self.messages:
            kinds = (ATTR_TRANSMITTER, ATTR_FLAGS, ATTR_TX_INFO, ATTR_COOKIE)
            status = {kind: message[kind] for kind in kinds}
            self.send_command(CMD_TX_INFO_FRAME, {**status, ATTR_SIGNAL: bytes(4)})
        self.socket.close()
