"""Compares IBSS, 802.11s and injection on mac80211, without guardmesh.

See journal/design/link-mode.md.
"""

import re
import socket
import struct
import time
from collections import Counter
from pathlib import Path

from medium import (
    BROADCAST_ID,
    ETH_P_ALL,
    SO_RCVBUFFORCE,
    BusyMedium,
    Capture,
    build_header,
    get_mac_address,
    read_messages,
)
from radios import create_radios, enter_device, run_command

PORT = 8701
PAYLOAD = b"link mode probe"
SENDER_COUNT = 400
MESH_RADIO_COUNT = 40
TRAFFIC_IDENTIFIERS = {"VO": 6, "VI": 5, "BE": 0, "BK": 1}
TRACING = Path("/sys/kernel/tracing")
MESH_JOIN = "mesh join guardmesh freq 5180 NOHT mcast-rate 24 mesh_fwding=0"
IW_COMMANDS = {
    "ibss": (
        "set type ibss",
        "ibss join guardmesh 5180 fixed-freq 02:67:6d:00:00:01 mcast-rate 24",
    ),
    "802.11s": ("set type mesh", MESH_JOIN),
    "802.11s, 255 peers": ("set type mesh", f"{MESH_JOIN} mesh_max_peer_links=255"),
    "injection": ("set monitor active", "set freq 5180"),
    "injection, active monitor only": ("set monitor active", "set freq 5180"),
    "injection, passive monitor only": ("set monitor none", "set freq 5180"),
}


def get_ip_address(device_id: int) -> str:
    return f"10.44.{device_id >> 8}.{device_id & 0xFF}"


def set_up_radios(mode_by_id: dict[int, str]) -> None:
    for device_id, mode in mode_by_id.items():
        type_command, join_command = IW_COMMANDS[mode]
        with enter_device(device_id):
            if mode == "injection":
                run_command("iw dev wlan0 interface add mon0 type monitor; ip link set mon0 up")
                run_command("iw dev mon0 set freq 5180; ip link set mon0 down; ip link set mon0 up")
            run_command(
                f"iw dev wlan0 {type_command}\n"
                f"ip link set wlan0 address {get_mac_address(device_id).hex(':')} up\n"
                f"iw dev wlan0 {join_command}\n"
                f"ip address add {get_ip_address(device_id)}/16 dev wlan0"
            )
    time.sleep(10)


def reset_radios(radio_count: int) -> None:
    create_radios([1] * radio_count)
    run_command("iw reg set US; sleep 1")
    (TRACING / "trace").write_text("")


def build_udp_body(sender_id: int, class_name: str) -> bytes:
    """Returns a QoS field and a UDP broadcast, which an IBSS interface accepts too."""
    udp = struct.pack("!4H", PORT, PORT, 8 + len(PAYLOAD), 0) + PAYLOAD
    ip = bytearray(struct.pack("!BBHIBBH", 0x45, 0, 20 + len(udp), 0, 64, socket.IPPROTO_UDP, 0))
    for device_id in (sender_id, BROADCAST_ID):
        ip += socket.inet_aton(get_ip_address(device_id))
    ip[10:12] = (0xFFFF - sum(struct.unpack("!10H", ip)) % 0xFFFF).to_bytes(2)
    return bytes([TRAFFIC_IDENTIFIERS[class_name], 0]) + b"\xaa\xaa\x03\0\0\0\x08\0" + ip + udp


def open_socket(device_id: int, mode: str) -> socket.socket:
    with enter_device(device_id):
        if mode.startswith("injection"):
            new_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
            new_socket.bind(("wlan0", ETH_P_ALL))
        else:
            new_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            new_socket.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
            new_socket.bind(("", PORT))
    new_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
    return new_socket


def send_probe(sender: socket.socket, receiver_id: int, class_name: str = "BE") -> None:
    if sender.family == socket.AF_PACKET:
        sender.send(build_header(0x88, 1, receiver_id, 24) + build_udp_body(1, class_name))
    else:
        sender.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, TRAFFIC_IDENTIFIERS[class_name] << 5)
        sender.sendto(PAYLOAD, (get_ip_address(receiver_id), PORT))
    time.sleep(0.2)


def count_probes(receiver: socket.socket) -> int:
    with receiver:
        return sum(PAYLOAD in message for message in read_messages(receiver))


def measure_transmission(mode: str) -> None:
    reset_radios(2)
    set_up_radios({1: mode, 2: mode})
    sender, receiver = open_socket(1, mode), open_socket(2, mode)
    parameters = re.findall(r"aifs=(\d+) cw_min=(\d+)", (TRACING / "trace").read_text())[-4:]
    print("  AIFSN/CWmin passed to the driver:", ["/".join(pair) for pair in parameters])
    for receiver_id in (BROADCAST_ID, 2):
        capture = Capture()
        for class_name in TRAFFIC_IDENTIFIERS:
            send_probe(sender, receiver_id, class_name)
        frames = capture.stop_capture()
        probes = [(frame.queue_name, frame.rate_mbps) for frame in frames if PAYLOAD in frame.data]
        print(f"  to {get_ip_address(receiver_id)}, queue and Mbps: {probes}")
        print("    frames in 0.8 s:", dict(Counter(frame.kind for frame in frames)))
    print("  MHz:", {frame.frequency_mhz for frame in frames})
    print(f"  received {count_probes(receiver)} of 8")
    medium = BusyMedium()
    send_probe(sender, 2)
    held_frames = [frame for frame in medium.list_held_frames() if PAYLOAD in frame.data]
    print("  unicast attempts:", [frame.max_attempt_count for frame in held_frames])
    medium.drop_held_frames()
    sender.close()


def measure_sender_limit(mode: str) -> None:
    """Device 2 transmits for SENDER_COUNT devices, because hwsim starts at most 100 radios."""
    reset_radios(2)
    set_up_radios({1: mode, 2: "injection"})
    receiver = open_socket(1, mode)
    beacon_body = struct.pack("<QHH", 0, 100, 2) + b"\0\x09guardmesh"
    beacon_body += bytes.fromhex("01088c129824b048606c 06020000")  # Rates and IBSS parameters.
    with open_socket(2, "injection") as sender:
        for sender_id in range(10, 10 + SENDER_COUNT):
            sender.send(build_header(0x80, sender_id, BROADCAST_ID, 6) + beacon_body)
            time.sleep(0.02)
            body = build_udp_body(sender_id, "BE")
            sender.send(build_header(0x88, sender_id, BROADCAST_ID, 6) + body)
    time.sleep(1)
    print(f"  heard {count_probes(receiver)} of {SENDER_COUNT} senders")


def measure_peer_limit(mode: str) -> None:
    reset_radios(MESH_RADIO_COUNT)
    capture = Capture()
    set_up_radios(dict.fromkeys(range(1, MESH_RADIO_COUNT + 1), mode))
    management_count = sum(frame.kind == "management" for frame in capture.stop_capture())
    receivers = [open_socket(device_id, mode) for device_id in range(2, MESH_RADIO_COUNT + 1)]
    with open_socket(1, mode) as sender:
        send_probe(sender, BROADCAST_ID)
    print(f"  {sum(map(count_probes, receivers))} of {len(receivers)} radios heard a broadcast")
    print(f"  peering took {management_count} management frames")


def main() -> None:
    # The fourth argument of drv_conf_tx is a struct ieee80211_tx_queue_params.
    probe = "p:edca mac80211:drv_conf_tx aifs=+6($arg4):u8 cw_min=+2($arg4):u16"
    run_command(f"cd {TRACING}; echo '{probe}' >kprobe_events; echo 1 >events/kprobes/edca/enable")
    for mode in IW_COMMANDS:
        print(mode)
        measure_transmission(mode)
        if mode.startswith("802.11s"):
            measure_peer_limit(mode)
        else:
            measure_sender_limit(mode)


if __name__ == "__main__":
    main()
