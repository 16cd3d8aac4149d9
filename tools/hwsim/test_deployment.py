"""Runs the pilot of docs/operating/deployment.md on mac80211. Devices 1 and 3 hear only 2."""

import re
import shlex
import socket
import subprocess
import time
import unittest
from pathlib import Path
from typing import Any

import websocket

from media import Client, create_payload, stream_media
from medium import BROADCAST_ID, BSSID, BusyMedium, Capture, build_header
from radios import create_radios, enter_device, pause_processes, run_command, wait_until

DEVICE_IDS = (1, 2, 3)
STREAM_DURATION_S = 10
MIN_DELIVERED_SHARE = 0.9
# The user and capability that guardmesh.service gives a node.
SERVICE_PREFIX = (
    "setpriv --reuid 65534 --regid 65534 --clear-groups --inh-caps +net_raw --ambient-caps +net_raw"
)


def read_pilot_scripts() -> list[str]:
    guide = Path("/opt/guardmesh/docs/operating/deployment.md").read_text()
    section = guide.split("## A pilot with three devices")[1].split("\n## ")[0]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def get_bundle(device_id: int) -> Path:
    return Path(f"/tmp/venue/bundles/{device_id}")


def format_device_command(device_id: int, script: str) -> str:
    shell = f"ip netns exec device{device_id} bash -ec {shlex.quote(script)}"
    return f"cd {get_bundle(device_id)}; exec {shell}"


def run_on_device(device_id: int, script: str, is_checked: bool = True) -> str:
    output = run_command(format_device_command(device_id, script), is_checked)
    print(f"\n[{time.monotonic():.0f} s] device {device_id}:\n{output}", end="")
    return output


def connect_client(device_id: int) -> Client:
    with enter_device(device_id):
        tcp_socket = socket.create_connection(("127.0.0.1", 8700), timeout=60)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    token = (get_bundle(device_id) / "data/api-token").read_text().strip()
    url = f"ws://127.0.0.1:8700/api/v1/socket?token={token}"
    return Client(websocket.create_connection(url, socket=tcp_socket))


def is_warm_up_finished() -> bool:
    logs = [get_bundle(device_id) / "log" for device_id in DEVICE_IDS]
    return all(log.exists() and "the warm-up has ended" in log.read_text() for log in logs)


class DeploymentTest(unittest.TestCase):
    """The tests share three running nodes, and run in the order of their numbers."""

    nodes: dict[int, subprocess.Popen[bytes]] = {}
    clients: dict[int, Client] = {}
    usage_script = ""

    @classmethod
    def setUpClass(cls) -> None:
        cls.addClassCleanup(cls.stop_nodes)
        create_radios([0b01, 0b11, 0b10])
        enrollment_script, device_script, cls.usage_script = read_pilot_scripts()
        run_command(enrollment_script)
        run_command("chown -R 65534 /tmp/venue")
        run_on_device(3, "ip link add eth0 up type dummy; ip address add 10.45.0.3/24 dev eth0")
        setup_command, doctor_command, node_command = device_script.splitlines()
        for device_id in DEVICE_IDS:
            run_on_device(device_id, setup_command)
        run_on_device(3, doctor_command)
        for device_id in DEVICE_IDS:
            script = f"exec &>log {SERVICE_PREFIX} {node_command}"
            cls.nodes[device_id] = subprocess.Popen(
                ["bash", "-ec", format_device_command(device_id, script)]
            )
        wait_until("the nodes have warmed up", is_warm_up_finished)
        cls.clients = {device_id: connect_client(device_id) for device_id in DEVICE_IDS}

    @classmethod
    def stop_nodes(cls) -> None:
        for device_id, node in cls.nodes.items():
            node.terminate()
            node.wait()
            run_on_device(device_id, "cat log")

    def get_signals(self, device_id: int) -> Any:
        return self.clients[device_id].call("get_status")["radio_signals"]

    def assert_alert_and_media_cross_two_hops(self, alert_text: str) -> None:
        self.assertEqual(self.clients[1].call("ping", target=3)["hop_count"], 2)
        wait_until(
            "the alert arrives", lambda: alert_text in str(self.clients[3].call("read_alerts"))
        )
        source, viewer = connect_client(1), connect_client(3)
        for kind, sent_count in stream_media(source, viewer, STREAM_DURATION_S).items():
            payloads = viewer.payloads[kind]
            print(f"media type {kind}: {len(payloads)} of {sent_count} frames arrived")
            self.assertGreaterEqual(len(payloads), MIN_DELIVERED_SHARE * sent_count)
            for number, payload in payloads.items():
                self.assertEqual(payload, create_payload(kind, number))
        source.connection.close()
        viewer.connection.close()

    def test_1_injection_carries_alert_video_and_voice(self) -> None:
        capture = Capture()
        run_on_device(1, self.usage_script)
        self.assert_alert_and_media_cross_two_hops("Pilot test")

        frames = capture.stop_capture()
        self.assertEqual({frame.kind for frame in frames}, {"broadcast", "unicast", "ack"})
        self.assertEqual({frame.rate_mbps for frame in frames if frame.kind != "ack"}, {24})
        self.assertEqual({frame.frequency_mhz for frame in frames}, {5180})
        queue_names = {frame.queue_name for frame in frames if frame.kind == "broadcast"}
        self.assertGreater(len(queue_names), 1, "broadcasts must keep their access classes")

    def test_2_node_reads_signal_strength_of_each_frame(self) -> None:
        phy_name = run_on_device(2, "cat /sys/class/net/wlan0/phy80211/name").strip()
        for signal_dbm in (-83, -41):
            # Despite its name, rx_rssi sets the power at which this radio's frames arrive.
            Path(f"/sys/kernel/debug/ieee80211/{phy_name}/hwsim/rx_rssi").write_text(
                str(signal_dbm % 2**32)
            )
            self.assertTrue(self.clients[1].call("ping", target=2)["replied"])
            self.assertEqual(self.get_signals(1)["signal_dbm"], signal_dbm)

    def test_3_node_filters_foreign_and_repeated_frames(self) -> None:
        body = bytes.fromhex("0000 aaaa0300000088b5 00")  # The datagram has no valid version.
        retry = bytearray(build_header(0x88, 9, 1, 24) + body)
        retry[retry[2] + 1] = 0x08
        foreign = build_header(0x88, 9, BROADCAST_ID, 6).replace(BSSID, b"\x02other") + body
        frames = [bytes(retry)] * 3 + [foreign, build_header(0x88, 9, 7, 6) + body]
        frames += [build_header(0x88, 10 + n, BROADCAST_ID, 6) + body for n in range(400)]
        before = self.clients[1].call("get_counters")["counters"]
        with enter_device(2), socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
            for frame in frames:
                sender.sendto(frame, ("wlan0", 0))
                time.sleep(0.005)
        self.assertTrue(self.clients[1].call("ping", target=2)["replied"])

        after = self.clients[1].call("get_counters")["counters"]
        expected = {
            "receive_dropped_retry": 2,
            "radio_frames_below_rate": 400,
            "datagram_format_drops": 401,
        }
        self.assertEqual({name: after[name] - before[name] for name in expected}, expected)

    def test_4_node_reads_queue_length(self) -> None:
        address = self.clients[1].call("get_status")["interfaces"][0]["address"]
        self.assertEqual(self.get_signals(1)["queue_length"], 0)
        medium = BusyMedium()

        def count_held_frames() -> int:
            return sum(frame.sender == address for frame in medium.list_held_frames())

        try:
            self.clients[1].call("ping", target=2)
            min_count = count_held_frames()
            queue_length = self.get_signals(1)["queue_length"]
            self.assertGreater(min_count, 1)
            self.assertIn(queue_length, range(min_count, count_held_frames() + 1))
            self.assertEqual(
                {(frame.kind, frame.max_attempt_count) for frame in medium.list_held_frames()},
                {("broadcast", 1), ("unicast", 7)},
            )
        finally:
            with pause_processes([node.pid for node in self.nodes.values()]):
                medium.drop_held_frames()
        wait_until("the queue is empty", lambda: self.get_signals(1)["queue_length"] == 0)

    def test_5_doctor_fails_a_channel_on_which_linux_drops_injected_frames(self) -> None:
        run_on_device(1, "guardmesh radio setup --country US")
        self.assertEqual(self.count_injected_frames(5180), 1)
        self.assertEqual(self.count_injected_frames(5865), 0)
        report = run_on_device(1, "guardmesh doctor", is_checked=False)
        self.assertRegex(report, r"fail +channel .* 5865 MHz .*NO_IR")
        self.assertRegex(report, r"ok +rate .* driver mac80211_hwsim")

        report = run_on_device(1, "guardmesh radio setup --country JP --channel 149", False)
        self.assertRegex(report, r"may not transmit on channel 149 in country JP: .* disabled")

    def count_injected_frames(self, frequency_mhz: int) -> int:
        """Injects one frame on device 1, and returns how many copies reach the driver."""
        run_on_device(1, f"iw dev guardmesh-mon set freq {frequency_mhz}")
        capture = Capture()
        with enter_device(1), socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
            sender.sendto(build_header(0x88, 9, 8, 24) + b"\0\0marker", ("wlan0", 0))
        time.sleep(1)
        return sum(frame.data.endswith(b"marker") for frame in capture.stop_capture())

    def test_5_doctor_reports_a_radio_that_is_not_set_up(self) -> None:
        report = run_on_device(
            1,
            """ip link set wlan0 down; iw dev wlan0 set type managed; ip link set wlan0 up
            iw dev wlan0 set power_save on
            guardmesh doctor""",
            is_checked=False,
        )
        self.assertRegex(report, r"warn +mode +wlan0 .* access point")
        self.assertRegex(report, r"warn +power_save +on")
        self.assertRegex(report, r"fail +node +cannot use wlan0")

    def test_6_running_nodes_follow_a_change_to_ibss(self) -> None:
        for device_id in DEVICE_IDS:
            run_on_device(device_id, "guardmesh radio setup --country us --mode ibss --channel 149")
        wait_until("a route exists", lambda: self.clients[1].call("ping", target=3)["replied"])
        report = run_on_device(2, "guardmesh doctor")
        self.assertRegex(report, r"ok +stations +2 of 128")
        self.assertRegex(report, r"ok +rate +every neighbor sends at 24")
        self.assertRegex(report, r"ok +power_save +off")
        self.assertRegex(report, r"ok +channel +5745 MHz in country US")

        self.clients[1].call("submit_alert", text="Over IBSS")
        self.assert_alert_and_media_cross_two_hops("Over IBSS")
        self.assertEqual(self.get_signals(1)["queue_length"], 0)
        self.assertLess(self.get_signals(1)["signal_dbm"], 0)

    def test_7_node_reads_busy_time(self) -> None:
        """hwsim's survey has only the last scan, so a longer scan makes its counters advance."""
        run_on_device(1, "iw dev wlan0 scan freq 5180 5745 5200 >/dev/null; sleep 2")
        self.assertIsNone(self.get_signals(1)["busy_us"])
        run_on_device(1, "iw dev wlan0 scan trigger freq 5180 5745 5200 passive")
        wait_until("the node reports busy time", lambda: self.get_signals(1)["busy_us"])


if __name__ == "__main__":
    unittest.main(verbosity=2)
